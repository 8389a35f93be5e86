//! One node's process: signals, and what it costs.

use std::process::{Child, ExitStatus};
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, kill_process, setrlimit, waitid,
};

/// What a process has used. Zero on systems without `/proc`.
///
/// ```
/// let usage = loom_local::Usage::of(std::process::id());
/// println!("{:?} of CPU, and {} bytes of memory", usage.cpu, usage.memory_bytes);
/// ```
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time, over all threads.
    pub cpu: Duration,
    /// Resident memory now.
    pub memory_bytes: u64,
}

impl Usage {
    /// The usage of any process.
    pub fn of(pid: u32) -> Self {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        // Fields are numbered as in proc(5). The second is the program's name, which may hold spaces.
        let fields: Vec<&str> = stat.rsplit(") ").next().unwrap_or_default().split(' ').collect();
        let field = |number: usize| fields.get(number - 3).and_then(|text| text.parse::<u64>().ok()).unwrap_or(0);
        Self {
            cpu: Duration::from_millis((field(14) + field(15)) * 1000 / rustix::param::clock_ticks_per_second()),
            memory_bytes: field(24) * rustix::param::page_size() as u64,
        }
    }
}

/// Raises the limit on open files as far as it goes, for this process and those it starts. Returns the limit.
pub fn allow_many_sockets() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Where this is refused the old limit stays, and whatever reaches it says so.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The successive processes of one node.
#[derive(Default)]
pub(crate) struct Process {
    child: Option<Child>,
    paused: bool,
    cpu_of_earlier_lives: Duration,
}

impl Process {
    pub(crate) fn adopt(&mut self, child: Child) {
        self.kill();
        self.child = Some(child);
    }

    pub(crate) fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.paused
    }

    /// Whether it has ended by itself, which is told only once.
    pub(crate) fn take_exit(&mut self) -> Option<ExitStatus> {
        let cpu = self.usage().cpu;
        let status = self.child.as_mut()?.try_wait().ok()??;
        *self = Self { child: None, paused: false, cpu_of_earlier_lives: cpu };
        Some(status)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // A child that has not been waited for always exists.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    pub(crate) fn set_paused(&mut self, paused: bool) {
        self.signal(if paused { Signal::STOP } else { Signal::CONT });
        self.paused = paused && self.child.is_some();
        if let Some(child) = self.child.as_ref().filter(|_| paused) {
            // Its threads go on until one of them gets a core and sees the signal.
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), until));
        }
    }

    /// Whether every thread has come to rest after a pause. One that is inside a write finishes it first.
    pub(crate) fn is_still(&self) -> bool {
        let Some(Ok(threads)) = self.pid().map(|pid| std::fs::read_dir(format!("/proc/{pid}/task"))) else {
            return true;
        };
        threads.flatten().all(|thread| {
            let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            stat.rsplit_once(") ").is_none_or(|(_, rest)| rest.starts_with(['T', 't', 'Z']))
        })
    }

    pub(crate) fn kill(&mut self) {
        self.cpu_of_earlier_lives = self.usage().cpu;
        self.paused = false;
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub(crate) fn usage(&self) -> Usage {
        let now = self.pid().map(Usage::of).unwrap_or_default();
        Usage { cpu: self.cpu_of_earlier_lives + now.cpu, ..now }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_process_stands_still_once_it_has_been_paused() {
    let mut process = Process::default();
    process.adopt(std::process::Command::new("sleep").arg("600").spawn().unwrap());
    let stat = format!("/proc/{}/stat", process.pid().unwrap());
    let rounds = [true, true, false].repeat(100).into_iter().map(|paused| {
        process.set_paused(paused);
        paused == std::fs::read_to_string(&stat).unwrap().contains(") T ")
    });
    let mistakes = rounds.filter(|as_asked| !as_asked).count();
    process.kill();
    assert_eq!(mistakes, 0);
}
