//! Series in a directory that has been damaged, crowded or written to by a wrong clock.

use std::path::{Path, PathBuf};

use serde_json::json;

use super::*;
use crate::backup::file::{Header, Writer};

fn day(day: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_hours(24 * day)
}

fn part(name: u64, value: u8, bytes: usize) -> Part {
    let context = format!("/a:{name}").parse().unwrap();
    Part { context, exists: true, sleeps: false, cells: vec![value; bytes].into() }
}

/// A large part that never changes, and small ones with these values.
fn world(values: &[u8]) -> Vec<Part> {
    [part(0, 0, 1 << 17)].into_iter().chain((1..).zip(values).map(|(name, &value)| part(name, value, 10))).collect()
}

async fn latest(directory: &Path, now: SystemTime) -> Series {
    Series::latest(Place::at(directory).unwrap(), now).await.unwrap()
}

async fn join(series: Series, at: SystemTime, parts: &[Part]) -> Result<String> {
    let header = json!({"root": "/", "stamp": {"clock": 0, "shard": 0}, "at": 1, "layout": 1, "application": "a"});
    let header = Header { needs: series.known.files.clone(), ..serde_json::from_value(header)? };
    let (file, mut digests) = (series.place.partial()?, Vec::new());
    let mut writer = Writer::new(&file, header)?;
    for part in parts {
        writer.changes(series.known.items_of(vec![part.clone()], &mut digests))?;
    }
    writer.finish()?;
    series.add(at, file, &digests).await
}

async fn take(directory: &Path, at: SystemTime, parts: &[Part]) -> PathBuf {
    directory.join(join(latest(directory, at).await, at, parts).await.unwrap())
}

async fn read(directory: &Path, at: Option<SystemTime>) -> Result<Vec<Part>> {
    let (mut reader, _) = Reader::new(open(&Place::at(directory)?, at, |_| true).await?)?;
    Ok(std::iter::from_fn(|| reader.chunk().transpose()).collect::<Result<Vec<_>>>()?.concat())
}

fn edit(file: &Path, change: impl Fn(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(file).unwrap();
    change(&mut bytes);
    std::fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a_series_ends_after_a_week_or_once_its_changes_outweigh_its_first_backup() {
    let directory = tempfile::tempdir().unwrap();
    let mut earlier_files = Vec::new();
    for (number, kilobytes) in [(1, 100), (2, 1), (7, 1), (8, 100), (9, 60), (10, 60), (11, 100), (12, 1)] {
        let series = latest(directory.path(), day(number)).await;
        earlier_files.push(series.known.files.len());
        join(series, day(number), &[part(number, 0, kilobytes * 1000)]).await.unwrap();
    }
    assert_eq!(earlier_files, [0, 1, 2, 0, 1, 2, 0, 1]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
}

#[tokio::test]
async fn a_restore_needs_no_more_files_than_a_process_may_open() {
    let directory = tempfile::tempdir().unwrap();
    let first = take(directory.path(), day(1), &world(&[])).await;
    for second in 1..256 {
        let time = humantime::format_rfc3339_millis(day(1) + Duration::from_secs(second));
        File::create(first.with_file_name(format!("{time}.backup").replace(':', "-"))).unwrap();
    }
    assert_ne!(take(directory.path(), day(2), &world(&[])).await.parent(), first.parent());
}

#[tokio::test]
async fn a_new_backup_relies_on_no_damaged_file() {
    let harms: [fn(&mut Vec<u8>); 4] = [|it| it.truncate(30), |it| it[30] ^= 1, |it| it.rotate_left(24), Vec::clear];
    for (extension, harm) in ["digests", "backup"].into_iter().flat_map(|it| harms.map(|harm| (it, harm))) {
        let directory = tempfile::tempdir().unwrap();
        edit(&take(directory.path(), day(1), &world(&[1, 2])).await.with_extension(extension), harm);
        take(directory.path(), day(2), &world(&[1, 3])).await;
        assert!(read(directory.path(), None).await.unwrap() == world(&[1, 3]), "other parts were restored");
    }
}

#[tokio::test]
async fn a_file_that_has_taken_the_place_of_another_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    take(directory.path(), day(1), &world(&[1])).await;
    let second = take(directory.path(), day(2), &world(&[2])).await;
    let third = take(directory.path(), day(3), &world(&[3])).await;
    take(directory.path(), day(4), &world(&[3])).await;
    std::fs::copy(second, third).unwrap();
    assert!(read(directory.path(), None).await.is_err(), "other parts were restored");
}

#[tokio::test]
async fn a_lost_file_spoils_only_the_backups_that_take_parts_from_it() {
    let directory = tempfile::tempdir().unwrap();
    take(directory.path(), day(1), &world(&[1])).await;
    let lost = take(directory.path(), day(2), &world(&[2])).await;
    take(directory.path(), day(3), &world(&[2])).await;
    take(directory.path(), day(4), &world(&[3])).await;
    std::fs::remove_file(lost).unwrap();
    assert!(read(directory.path(), None).await.unwrap() == world(&[3]));
    let error = read(directory.path(), Some(day(3))).await.unwrap_err();
    assert!(format!("{error:#}").contains("1970-01-03T"), "{error:#}");
}

#[tokio::test]
async fn two_backups_of_one_millisecond_are_both_kept() {
    let directory = tempfile::tempdir().unwrap();
    let (one, other) = (latest(directory.path(), day(1)).await, latest(directory.path(), day(1)).await);
    assert_ne!(join(one, day(1), &world(&[1])).await.unwrap(), join(other, day(1), &world(&[2])).await.unwrap());
    take(directory.path(), day(2), &world(&[2, 1])).await;
    assert!(read(directory.path(), None).await.unwrap() == world(&[2, 1]));
}

#[tokio::test]
async fn a_backup_that_is_dated_in_the_future_does_not_pass_for_the_newest() {
    let (directory, future) = (tempfile::tempdir().unwrap(), day(100_000));
    take(directory.path(), future, &world(&[1])).await;
    let first = take(directory.path(), day(1), &world(&[2])).await;
    let second = take(directory.path(), day(2), &world(&[3])).await;
    assert!(read(directory.path(), None).await.is_err_and(|error| error.to_string().contains("--at")));
    assert_eq!(second.parent(), first.parent());
    assert!(read(directory.path(), Some(future)).await.unwrap() == world(&[1]));
}

#[tokio::test]
async fn what_a_killed_backup_has_left_is_removed_and_a_running_ones_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let [killed, running] = [(); 2].map(|()| {
        let mut partial = Place::at(directory.path()).unwrap().partial().unwrap();
        partial.write_all(b"a player's data").unwrap();
        partial
    });
    let (file, left) = killed.keep().unwrap();
    // Another test's child process may have it open for a moment.
    file.unlock().unwrap();
    take(directory.path(), day(1), &world(&[])).await;
    assert_eq!((left.exists(), running.path().exists()), (false, true));
}

#[test]
fn a_time_is_read_with_its_offset_and_else_as_utc() {
    let same = ["T00:00:00Z", " 00:00:00", "T00:00:00.000", "T02:00:00.000+02:00", "T05:30:00+05:30"];
    for time in same.map(|time| format!("1970-01-02{time}")).into_iter().chain(["1970-01-01T19:00:00-05:00".into()]) {
        assert_eq!(parse_time(&time), Ok(day(1)), "{time}");
    }
    for time in ["", "yesterday", "1970-01-02", "1970-02-30T00:00:00Z", "1970-01-02T00:00:00.0+later"] {
        assert!(parse_time(time).is_err(), "{time}");
    }
}
