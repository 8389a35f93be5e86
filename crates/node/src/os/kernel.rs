//! What the kernel knows of where a thread's and a machine's time went. Only Linux tells; elsewhere it is all zero.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use loom_lane::{Flush, MachineTimes, ThreadTimes};
use loom_units::Moment;

use crate::os::clock;

/// The kernel's account of one thread. Only Linux gives it.
pub(crate) struct ThreadProbe(File);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ThreadState {
    /// It waits for something of its own choosing, such as a lock: not for a core, for its memory or to be continued.
    pub(crate) is_asleep: bool,
    pub(crate) cpu_ticks: u64,
    /// How often it has touched memory that the process did not have yet.
    pub(crate) page_faults: u64,
}

impl ThreadProbe {
    pub(crate) fn of_this_thread() -> Option<Self> {
        File::open("/proc/thread-self/stat").ok().map(Self)
    }

    /// Its counts are the sums for the process.
    pub(crate) fn of_all_threads() -> Option<Self> {
        File::open("/proc/self/stat").ok().map(Self)
    }

    pub(crate) fn read(&self) -> Option<ThreadState> {
        let mut text = [0; 1024];
        let length = self.0.read_at(&mut text, 0).ok()?;
        // The thread's name comes in brackets. After it, the state is first, minor faults 8th, and user and system time 12th and 13th.
        let (_, fields) = str::from_utf8(&text[..length]).ok()?.rsplit_once(") ")?;
        let mut fields = fields.split(' ');
        let is_asleep = fields.next()? == "S";
        let page_faults = fields.nth(6)?.parse().ok()?;
        let user: u64 = fields.nth(3)?.parse().ok()?;
        let system: u64 = fields.next()?.parse().ok()?;
        Some(ThreadState { is_asleep, cpu_ticks: user + system, page_faults })
    }
}

/// The calling thread's times. This costs one cheap system call, and a dear one if the thread has been off its core since.
pub(crate) fn thread_times() -> ThreadTimes {
    /// Interrupts and the reading itself take about this long.
    const NO_WAIT: Duration = Duration::from_micros(50);
    thread_local! {
        /// When the run queue was last asked: the time for which the thread had not run, and the answer.
        static LAST: Cell<Option<(Duration, Duration)>> = const { Cell::new(None) };
    }
    let running = clock::thread_cpu();
    let off_core = (clock::moment() - Moment(0)).saturating_sub(running);
    let last = LAST.get().filter(|&(then, _)| off_core.abs_diff(then) < NO_WAIT);
    let last = last.unwrap_or_else(|| (off_core, waiting_for_core()));
    LAST.set(Some(last));
    ThreadTimes { running, waiting_for_core: last.1 }
}

/// How long the calling thread has stood in a core's run queue.
fn waiting_for_core() -> Duration {
    thread_local! {
        static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    }
    let read = |file: &Option<File>| {
        let mut text = [0; 64];
        let length = rustix::io::pread(file.as_ref()?, &mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
    };
    Duration::from_nanos(SCHEDSTAT.with(read).unwrap_or(0))
}

/// Times the flushes of the log, on the log's own thread.
#[derive(Default)]
pub(crate) struct FlushTimer {
    latest: Flush,
    waited_for_core: Duration,
}

impl FlushTimer {
    /// A flush that `took` so long has just ended.
    pub(crate) fn note(&mut self, took: Duration) {
        let (ended, waited) = (clock::moment(), waiting_for_core());
        let began = Moment(ended.0.saturating_sub(took.as_nanos() as u64));
        self.latest = Flush { began, ended, waited_for_core: waited.saturating_sub(self.waited_for_core) };
        self.waited_for_core = waited;
    }

    pub(crate) fn latest(&self) -> Flush {
        self.latest
    }
}

/// Sums up what the host and other processes take of the cores that this process may run on.
#[derive(Default)]
pub(crate) struct MachineMeter {
    /// The cores' times at the last sample, and this process's.
    previous: Option<(CoreTimes, Duration)>,
    /// The cores' busy time less this process's. The kernel counts the former in ticks, so it may fall a little.
    others_seconds: f64,
    totals: MachineTimes,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct CoreTimes {
    cores: Vec<usize>,
    /// In the kernel's ticks.
    all: u64,
    busy: u64,
    stolen: u64,
}

impl MachineMeter {
    pub(crate) fn totals(&self) -> MachineTimes {
        self.totals
    }

    pub(crate) fn add(&mut self, sample: MachineSample) {
        let MachineSample(Some((now, own_now))) = sample else { return };
        if let Some((before, own_before)) = self.previous.as_ref().filter(|(before, _)| before.cores == now.cores) {
            let seconds = |now: u64, before: u64| {
                now.saturating_sub(before) as f64 / rustix::param::clock_ticks_per_second() as f64
            };
            self.totals.all += Duration::from_secs_f64(seconds(now.all, before.all));
            self.totals.stolen += Duration::from_secs_f64(seconds(now.stolen, before.stolen));
            self.others_seconds += seconds(now.busy, before.busy) - own_now.saturating_sub(*own_before).as_secs_f64();
            self.totals.others = self.totals.others.max(Duration::from_secs_f64(self.others_seconds.max(0.0)));
        }
        self.previous = Some((now, own_now));
    }
}

/// One reading for a [`MachineMeter`]. It is made apart, so that no lane waits for the meter's lock meanwhile.
pub(crate) struct MachineSample(Option<(CoreTimes, Duration)>);

impl MachineSample {
    pub(crate) fn take() -> Self {
        let read = |file| std::fs::read_to_string(file).ok();
        let times = || core_times(&read("/proc/stat")?, allowed_cores(&read("/proc/self/status")?)?);
        Self(times().map(|times| (times, clock::process_cpu())))
    }
}

fn allowed_cores(status: &str) -> Option<Vec<usize>> {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let mut cores = Vec::new();
    for range in list.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>().ok()?..=last.parse().ok()?);
    }
    Some(cores)
}

fn core_times(stat: &str, cores: Vec<usize>) -> Option<CoreTimes> {
    let mut times = CoreTimes { cores, ..CoreTimes::default() };
    for line in stat.lines().filter_map(|line| line.strip_prefix("cpu")).filter(|line| !line.starts_with(' ')) {
        let numbers: Vec<u64> = line.split(' ').filter_map(|number| number.parse().ok()).collect();
        let &[core, user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen] = numbers.first_chunk()?;
        if times.cores.contains(&(core as usize)) {
            let busy = user + nice + system + interrupts + soft_interrupts;
            times.all += busy + idle + io_wait + stolen;
            times.busy += busy;
            times.stolen += stolen;
        }
    }
    Some(times)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_are_counted() {
        let cores = allowed_cores("Name:\tnode\nCpus_allowed_list:\t0,2-3\n").unwrap();
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 0 2 10 1 0 1 5 0 0\ncpu1 9 9 9 9 9 9 9 9 0 0\n\
                    cpu2 3 0 0 7 0 0 0 0 0 0\nintr 5\n";
        assert_eq!(core_times(stat, cores), Some(CoreTimes { cores: vec![0, 2, 3], all: 30, busy: 7, stolen: 5 }));
    }
}
