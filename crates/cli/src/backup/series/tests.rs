//! Series in a directory that has been damaged, crowded or written to by a wrong clock.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use serde_json::json;

use super::*;
use crate::backup::file::Writer;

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

fn header(cluster: &str, clock: u64, at: SystemTime) -> Header {
    let (at, stamp) = (at.duration_since(day(0)).unwrap().as_millis() as u64, json!({"clock": clock, "shard": 0}));
    let header = json!({"root": "/", "stamp": stamp, "at": at, "layout": 1, "application": "a", "cluster": cluster});
    serde_json::from_value(header).unwrap()
}

/// Of a backup that is cut after all earlier ones.
fn next_header(at: SystemTime) -> Header {
    static CLOCK: AtomicU64 = AtomicU64::new(1000);
    header("a", CLOCK.fetch_add(1, Ordering::Relaxed), at)
}

async fn latest(place: &Place, now: SystemTime) -> Series<'_> {
    let mut series = Series::new(place, "a", None).await.unwrap();
    series.go_on(now).await;
    series
}

async fn join(series: Series<'_>, header: Header, parts: &[Part]) -> String {
    let (header, file) = (Header { needs: series.known.files.clone(), ..header }, series.place.partial().unwrap());
    let mut writer = Writer::new(&file, header.clone()).unwrap();
    parts.iter().for_each(|part| writer.changes(series.known.items_of(vec![part.clone()])).unwrap());
    writer.finish().unwrap();
    series.add(&header, file).await.unwrap().unwrap()
}

async fn take(directory: &Path, at: SystemTime, parts: &[Part]) -> PathBuf {
    directory.join(join(latest(&Place::at(directory).unwrap(), at).await, next_header(at), parts).await)
}

/// Adds a whole backup under the name that an earlier release would give it.
fn add_as_earlier_release(directory: &Path, header: Header, parts: Vec<Part>) {
    let date = name_of_date(header.taken());
    std::fs::create_dir(directory.join(&date)).unwrap();
    let file = File::create(directory.join(format!("{date}/{date}-5e1f09c2.backup"))).unwrap();
    let mut writer = Writer::new(file, header).unwrap();
    writer.chunk(parts).unwrap();
    writer.finish().unwrap();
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
    let (place, mut earlier_files) = (Place::at(directory.path()).unwrap(), Vec::new());
    for (number, kilobytes) in [(1, 100), (2, 1), (7, 1), (8, 100), (9, 60), (10, 60), (11, 100), (12, 1)] {
        let series = latest(&place, day(number)).await;
        earlier_files.push(series.known.files.len());
        join(series, next_header(day(number)), &[part(number, 0, kilobytes * 1000)]).await;
    }
    assert_eq!(earlier_files, [0, 1, 2, 0, 1, 2, 0, 1]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
}

#[tokio::test]
async fn a_restore_needs_no_more_files_than_a_process_may_open() {
    let directory = tempfile::tempdir().unwrap();
    let first = take(directory.path(), day(1), &world(&[])).await;
    for second in 1..256 {
        let name = Backup::name(0, &next_header(day(1) + Duration::from_secs(second)));
        File::create(first.with_file_name(name)).unwrap();
    }
    assert_ne!(take(directory.path(), day(2), &world(&[])).await.parent(), first.parent());
}

#[tokio::test]
async fn a_new_backup_relies_on_no_damaged_file() {
    let harms: [fn(&mut Vec<u8>); 4] = [|it| it.truncate(30), |it| it[30] ^= 1, |it| it.rotate_left(24), Vec::clear];
    for harm in harms {
        let directory = tempfile::tempdir().unwrap();
        edit(&take(directory.path(), day(1), &world(&[1, 2])).await, harm);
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
    let place = Place::at(directory.path()).unwrap();
    let (one, other) = (latest(&place, day(1)).await, latest(&place, day(1)).await);
    let one = join(one, next_header(day(1)), &world(&[1])).await;
    assert_ne!(one, join(other, next_header(day(1)), &world(&[2])).await);
    take(directory.path(), day(2), &world(&[2, 1])).await;
    assert!(read(directory.path(), None).await.unwrap() == world(&[2, 1]));
}

#[tokio::test]
async fn a_backup_that_is_dated_in_the_future_does_not_pass_for_the_newest() {
    let (directory, future) = (tempfile::tempdir().unwrap(), day(100_000));
    take(directory.path(), future, &world(&[1])).await;
    let first = take(directory.path(), day(1), &world(&[2])).await;
    let second = take(directory.path(), day(2), &world(&[3])).await;
    assert!(read(directory.path(), None).await.unwrap() == world(&[3]));
    assert_eq!(second.parent(), first.parent());
    assert!(read(directory.path(), Some(future)).await.unwrap() == world(&[1]));
}

async fn must_choose(directory: &Path, at: Option<SystemTime>) -> bool {
    read(directory, at).await.is_err_and(|error| error.to_string().contains("--at 1970"))
}

#[tokio::test]
async fn a_backup_that_is_dated_too_early_is_the_newest_and_passes_for_no_earlier_one() {
    let directory = tempfile::tempdir().unwrap();
    for (date, value) in [(1, 1), (5, 2), (2, 3)] {
        take(directory.path(), day(date), &world(&[value])).await;
    }
    assert!(read(directory.path(), None).await.unwrap() == world(&[3]));
    assert!(must_choose(directory.path(), Some(day(3))).await);
}

#[tokio::test]
async fn the_backup_that_was_cut_last_is_the_newest_whichever_began_or_ended_last() {
    let directory = tempfile::tempdir().unwrap();
    let place = Place::at(directory.path()).unwrap();
    let (began_first, ends_last, early_cut) =
        (latest(&place, day(1)).await, latest(&place, day(1)).await, next_header(day(4)));
    take(directory.path(), day(2), &world(&[1])).await;
    join(began_first, next_header(day(1)), &world(&[2])).await;
    join(ends_last, early_cut, &world(&[3])).await;
    assert!(read(directory.path(), None).await.unwrap() == world(&[2]));
}

#[tokio::test]
async fn a_cluster_that_was_put_back_on_old_disks_goes_on_after_its_later_stamps() {
    let directory = tempfile::tempdir().unwrap();
    take(directory.path(), day(1), &world(&[1])).await;
    join(latest(&Place::at(directory.path()).unwrap(), day(2)).await, header("a", 5, day(2)), &world(&[2])).await;
    assert!(read(directory.path(), None).await.unwrap() == world(&[2]));
}

#[tokio::test]
async fn backups_of_an_earlier_release_are_ordered_by_their_stamps_and_told_apart_by_their_clusters() {
    let directory = tempfile::tempdir().unwrap();
    let (path, place) = (directory.path(), Place::at(directory.path()).unwrap());
    add_as_earlier_release(path, header("a", 10, day(3)), world(&[1]));
    add_as_earlier_release(path, header("a", 20, day(2)), world(&[2]));
    assert!(read(path, None).await.unwrap() == world(&[2]));
    assert!(take(path, day(4), &world(&[3])).await.metadata().unwrap().len() < 1000, "it goes on with their series");

    add_as_earlier_release(path, header("b", 5, day(5)), world(&[4]));
    assert!(must_choose(path, None).await && Series::new(&place, "a", None).await.is_err());
    assert!(read(path, Some(day(5))).await.unwrap() == world(&[4]));
    join(Series::new(&place, "b", Some("a")).await.unwrap(), header("b", 6, day(6)), &world(&[5])).await;
    assert!(read(path, None).await.unwrap() == world(&[5]));
    add_as_earlier_release(path, header("b", 7, day(7)), world(&[6]));
    assert!(must_choose(path, None).await);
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
