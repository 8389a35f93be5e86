//! What the operating system says of the load machine itself. Where it says nothing, as outside Linux, the figures are zero.

use std::collections::BTreeMap;

use emberfall_check::Time;

use crate::clock::{self, SECOND};
use crate::measure::Traffic;

/// Counters that only rise.
#[derive(Default)]
struct Counters {
    /// Bytes received and sent by each interface, except the loopback.
    bytes: BTreeMap<String, [u64; 2]>,
    segments: u64,
    segments_repeated: u64,
}

/// The machine's traffic in each second of a run. `link_mbit` stands in for the speed that its interfaces report.
pub(crate) fn watch_network(start: Time, seconds: u32, link_mbit: Option<f64>) -> Vec<Traffic> {
    clock::sleep_until(start);
    let (mut earlier, mut since) = (Counters::read(), clock::now());
    let mut samples = Vec::new();
    for second in 1..=u64::from(seconds) {
        clock::sleep_until(Time(start.0 + second * SECOND));
        let (counters, now) = (Counters::read(), clock::now());
        samples.push(counters.since(&earlier, now.since(since).as_secs_f64(), link_mbit));
        earlier = counters;
        since = now;
    }
    samples
}

/// How much memory a new program could have.
pub(crate) fn available_bytes() -> Option<u64> {
    let info = read("/proc/meminfo");
    let free = numbers(info.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?).first()? * 1024;
    Some(read("/sys/fs/cgroup/memory.max").trim().parse().map_or(free, |limit: u64| limit.min(free)))
}

impl Counters {
    fn read() -> Self {
        let mut counters = Self::default();
        for (name, figures) in read("/proc/net/dev").lines().filter_map(|line| line.split_once(':')) {
            if let (false, [received, _, _, _, _, _, _, _, sent, ..]) = (name.trim() == "lo", &numbers(figures)[..]) {
                counters.bytes.insert(name.trim().to_owned(), [*received, *sent]);
            }
        }
        let snmp = read("/proc/net/snmp");
        let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
        for (name, count) in tcp.next().into_iter().flatten().zip(tcp.next().into_iter().flatten()) {
            match name {
                "OutSegs" => counters.segments = count.parse().unwrap_or(0),
                "RetransSegs" => counters.segments_repeated = count.parse().unwrap_or(0),
                _ => {}
            }
        }
        counters
    }

    fn since(&self, earlier: &Self, seconds: f64, link_mbit: Option<f64>) -> Traffic {
        let mut traffic = Traffic {
            segments: self.segments.saturating_sub(earlier.segments),
            segments_repeated: self.segments_repeated.saturating_sub(earlier.segments_repeated),
            ..Traffic::default()
        };
        for (name, now) in &self.bytes {
            let before = earlier.bytes.get(name).unwrap_or(now);
            let bytes = now[0].saturating_sub(before[0]).max(now[1].saturating_sub(before[1]));
            let mbit_per_s = bytes as f64 * 8e-6 / seconds.max(0.5);
            traffic.mbit_per_s = traffic.mbit_per_s.max(mbit_per_s);
            let reported = || read(&format!("/sys/class/net/{name}/speed")).trim().parse().ok();
            if let Some(speed) = link_mbit.or_else(reported).filter(|&speed| speed > 0.0) {
                traffic.share_of_link = traffic.share_of_link.max(mbit_per_s / speed);
            }
        }
        traffic
    }
}

fn read(file: &str) -> String {
    std::fs::read_to_string(file).unwrap_or_default()
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}
