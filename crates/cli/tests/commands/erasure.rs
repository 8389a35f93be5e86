//! What has been erased is in no new backup, and in no file of any node, after the documented time.
//!
//! This test knows nothing of how that is done. It searches the files for markers.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use loom_local::{LocalCluster, Options};

use crate::shell::Shell;

/// No four bytes of these occur elsewhere, so LZ4 leaves each whole where it first occurs in a block. Each search first
/// finds its marker, and so would notice another kind of compression.
const OF_DELETED: &str = "QZJXKWVQHZPMXJRTBWKQ";
const OF_INSPECTED: &str = "VKQJWZHXMQTPZKRJXBNW";
const OF_LIVING: &str = "HXWQKZJVRMXTQBZPWJKG";

/// Whether the marker is in these bytes, or in a Zstandard frame among them.
fn has_marker(bytes: &[u8], marker: &[u8]) -> bool {
    let unpack = |rest: &[u8]| zstd::decode_all(&rest[..zstd::zstd_safe::find_frame_compressed_size(rest).ok()?]).ok();
    (0..bytes.len()).map(|at| &bytes[at..]).any(|rest| {
        let is_frame = rest.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
        rest.starts_with(marker) || is_frame && unpack(rest).is_some_and(|content| has_marker(&content, marker))
    })
}

fn files_with(marker: &str, path: &Path) -> Vec<PathBuf> {
    if let Ok(entries) = std::fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| files_with(marker, &entry.path())).collect();
    }
    let (bytes, middle) = (std::fs::read(path).unwrap_or_default(), &marker.as_bytes()[4..16]);
    has_marker(&bytes, middle).then(|| path.to_owned()).into_iter().collect()
}

fn eventually<T: std::fmt::Debug>(what: &str, mut failure: impl FnMut() -> Option<T>) {
    let began = Instant::now();
    while let Some(failure) = failure() {
        // The simulator's test has the bound. Without renewals this would wait for ever.
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting for {what}: {failure:?}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub(crate) fn erased_data_leaves_backups_and_the_files_of_idle_nodes() {
    let flags = vec!["--retry-window=5".into(), "--erase-within=16".into()];
    let mut cluster = LocalCluster::start(Options { nodes: 3, flags, ..Options::default() }).unwrap();
    let loom = Shell::of(&cluster);
    let directories: Vec<_> = cluster.all().map(|node| cluster.data_directory(node)).collect();
    let on_disks = |marker| directories.iter().flat_map(|data| files_with(marker, data)).collect::<Vec<_>>();
    let (folder, mut backups) = (cluster.folder().to_owned(), 0);
    let mut is_in_backup = |marker| {
        backups += 1;
        let file = folder.join(format!("{backups}.backup"));
        loom.says(&format!("backup {}", file.display()), "");
        !files_with(marker, &file).is_empty()
    };

    loom.open_room();
    let spawn = |player: &str, item: &str| {
        loom.says(
            &format!(r#"call /region:7/room:12 spawn {{"player":"{player}","gold":0,"items":{{"{item}":1}}}}"#),
            "{}",
        );
    };
    spawn("deleted", OF_DELETED);
    spawn("inspected", OF_INSPECTED);
    spawn("living", OF_LIVING);
    let in_segments = |marker| on_disks(marker).iter().filter(|file| file.extension() == Some("seg".as_ref())).count();
    eventually("segments", || (in_segments(OF_DELETED) < 3 || in_segments(OF_INSPECTED) < 3).then_some(()));
    assert!(is_in_backup(OF_DELETED) && is_in_backup(OF_INSPECTED));

    // The result is kept in a retry record.
    loom.says("call /region:7/room:12/player:inspected inspect", OF_INSPECTED);
    for player in ["deleted", "inspected"] {
        loom.says(&format!(r#"call /region:7/room:12 despawn {{"player":"{player}"}}"#), "gold");
    }
    assert!(!is_in_backup(OF_DELETED));
    cluster.kill(1);
    cluster.restart(1).unwrap();
    eventually("clean disks", || {
        Some([on_disks(OF_DELETED), on_disks(OF_INSPECTED)].concat()).filter(|it| !it.is_empty())
    });
    assert!(!is_in_backup(OF_INSPECTED) && is_in_backup(OF_LIVING));

    cluster.kill_all(&[0, 1, 2]);
    cluster.restart_all(&[0, 1, 2]).unwrap();
    loom.soon_says("call /region:7/room:12/player:living inspect", OF_LIVING);
}
