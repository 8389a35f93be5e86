//! How much memory the system lets this process have. Only Linux tells.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// The least of the machine's memory and the limits of the process's control groups, in bytes.
pub(crate) fn find() -> Option<u64> {
    find_in(Path::new("/"))
}

/// The memory that the process has in use, without the files that it maps.
pub(crate) fn in_use() -> Option<u64> {
    let text = fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = text.split(' ').skip(1).map_while(|count| count.parse::<u64>().ok());
    Some(pages.next()?.saturating_sub(pages.next()?) * rustix::param::page_size() as u64)
}

/// Whether the process, which had `before` in use, has since taken more than it now has left, and is past its usual budget.
pub(crate) fn is_running_out(before: u64) -> Option<bool> {
    let used = in_use().filter(|&used| used > before)?;
    // Linux does not enforce this one, so it is a way to tell of a limit that can't be found otherwise.
    let limit = find()?.min(getrlimit(Resource::Rss).current.unwrap_or(u64::MAX));
    let available = bytes_of(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:").unwrap_or(u64::MAX);
    let left = limit.saturating_sub(used).min(available);
    Some(left < limit / 4 && left < used - before)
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
