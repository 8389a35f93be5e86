//! How much memory the system lets this process have. Only Linux tells.

use std::fs;
use std::path::Path;

use loom_engine::limits::EVENT_BYTES;
use rustix::process::{Resource, getrlimit};

use crate::os::kernel::ThreadProbe;

/// The least of the machine's memory and the limits of the process's control groups, in bytes.
pub(crate) fn find() -> Option<u64> {
    find_in(Path::new("/"))
}

/// What the process has taken so far.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    /// Without the files that it maps.
    bytes: u64,
    /// Of all its threads.
    page_faults: u64,
}

impl Usage {
    pub(crate) fn now() -> Option<Self> {
        let text = fs::read_to_string("/proc/self/statm").ok()?;
        let mut pages = text.split(' ').skip(1).map_while(|count| count.parse::<u64>().ok());
        let bytes = pages.next()?.saturating_sub(pages.next()?) * rustix::param::page_size() as u64;
        Some(Self { bytes, page_faults: ThreadProbe::of_all_threads()?.read()?.page_faults })
    }

    /// What a thread with so many page faults has taken of the growth since `before`, unless that is too little to have caused a
    /// shortage. Pages differ in size, so it is an estimate.
    fn large_share(self, before: Self, page_faults: u64) -> Option<u64> {
        let all_faults = self.page_faults.saturating_sub(before.page_faults).max(page_faults);
        let growth = u128::from(self.bytes.saturating_sub(before.bytes));
        let share = (growth * u128::from(page_faults)).checked_div(all_faults.into())? as u64;
        // A process that starts from its usual budget has gained a seventh when half of the rest is gone.
        (share > (self.bytes / 8).max(EVENT_BYTES as u64)).then_some(share)
    }
}

/// What a thread with so many page faults has taken since `before`, if that is much, and more than the little that is left.
pub(crate) fn share_in_shortage(before: Usage, page_faults: u64) -> Option<u64> {
    let now = Usage::now()?;
    let share = now.large_share(before, page_faults)?;
    // Linux does not enforce this one, so it is a way to tell of a limit that can't be found otherwise.
    let limit = find()?.min(getrlimit(Resource::Rss).current.unwrap_or(u64::MAX));
    let available = bytes_of(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:").unwrap_or(u64::MAX);
    let left = limit.saturating_sub(now.bytes).min(available);
    (left < limit / 4 && left < share).then_some(share)
}

fn bytes_of(meminfo: &str, name: &str) -> Option<u64> {
    let amount = meminfo.lines().find_map(|line| line.strip_prefix(name))?;
    Some(amount.trim().strip_suffix(" kB")?.parse::<u64>().ok()?.saturating_mul(1024))
}

fn find_in(root: &Path) -> Option<u64> {
    let meminfo = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let mut least = bytes_of(&meminfo, "MemTotal:")?;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let Some((controllers, group)) = line.split_once(':').and_then(|(_, rest)| rest.split_once(':')) else {
            continue;
        };
        let (mount, files): (_, &[_]) = match controllers {
            "" => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"])
            }
            _ => continue,
        };
        // Every enclosing group's limit holds too. A container may see its own group at the top.
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            for file in files {
                let limit = fs::read_to_string(root.join(mount).join(group).join(file)).unwrap_or_default();
                least = least.min(limit.trim().parse().unwrap_or(u64::MAX));
            }
        }
    }
    Some(least)
}

#[test]
fn the_tightest_limit_counts_in_either_version_of_control_groups() {
    let root = tempfile::tempdir().unwrap();
    let limit_with = |file: &str, text: &str| {
        let path = root.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
        find_in(root.path())
    };
    assert_eq!(limit_with("proc/meminfo", "MemTotal:       1000 kB\nMemFree: 1 kB\n"), Some(1_024_000));
    assert_eq!(limit_with("proc/self/cgroup", "4:cpu,memory:/hidden/pod\n0::/slice/pod\n"), Some(1_024_000));
    assert_eq!(limit_with("sys/fs/cgroup/slice/pod/memory.max", "max\n"), Some(1_024_000));
    assert_eq!(limit_with("sys/fs/cgroup/slice/memory.max", "9000\n"), Some(9000));
    assert_eq!(limit_with("sys/fs/cgroup/memory/memory.limit_in_bytes", "8000\n"), Some(8000));
}

#[test]
fn a_thread_is_not_charged_with_what_others_have_taken_meanwhile_or_before() {
    let usage = |gib: u64, page_faults| Usage { bytes: gib << 30, page_faults };
    assert_eq!(usage(7, 1100).large_share(usage(6, 100), 1000), Some(1 << 30));
    assert_eq!(usage(7, 1100).large_share(usage(1, 100), 10), None);
    assert_eq!(usage(70, 1100).large_share(usage(69, 100), 1000), None);
    assert_eq!(usage(7, 100).large_share(usage(1, 100), 0), None);
}
