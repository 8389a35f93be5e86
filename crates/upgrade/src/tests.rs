//! The old cells here are tuples, as postcard has no names. `testing/system/tests/old_data` has files that the releases wrote.

use std::collections::BTreeMap;

use loom_engine::stored::{Decision, Kind};
use loom_engine::{Committed, Survey};
use loom_layout::addressee::{Addressee, Journey, Postmark};
use loom_layout::fragment::{CHUNK_BYTES, Fragment};
use loom_layout::layout::*;
use loom_layout::message::{AttemptId, Chunk, IntentId, Priority};
use loom_layout::records::*;
use loom_layout::replay::Replay;
use loom_pages::{Batch, Cells, Write, runs};
use loom_protocol::backup::{Extent, Part};
use loom_protocol::{Encoding, Path, Payload, Rejection, Stamp, facts};
use loom_units::{ShardId, Term, stable_hash};
use serde::Serialize;

use crate::cells::{self, Origin};
use crate::tables::{self, Intent};
use crate::{BackupUpgrade, Upgrade, Upgraded};

type Pages = BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>>;

#[derive(Clone, Debug, Default, PartialEq)]
struct Store(Pages);

impl Store {
    fn put(&mut self, page: &[u8], key: &[u8], value: &[u8]) {
        self.0.entry(page.into()).or_default().insert(key.into(), value.into());
    }

    fn get(&self, page: &[u8], key: &[u8]) -> &[u8] {
        &self.0[page][key]
    }

    fn commit(&mut self, batch: &[u8]) {
        for (page, run) in runs(batch).map(Result::unwrap) {
            let cells = cells_of(&[&self.read(page).unwrap(), run].concat());
            self.0.insert(page.into(), cells);
        }
    }

    fn upgraded(mut self) -> Self {
        let mut upgrade = Upgrade::of(Term(1), &self).unwrap().unwrap();
        while !upgrade.is_finished() {
            let batch = upgrade.next_batch(&self, usize::MAX).unwrap();
            self.commit(&batch);
        }
        self
    }
}

fn cells_of(run: &[u8]) -> BTreeMap<Vec<u8>, Vec<u8>> {
    Cells::from_run(run).unwrap().scan(&[]).map(|(key, value)| (key.into(), value.into())).collect()
}

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        let mut run = Vec::new();
        self.0.get(page).into_iter().flatten().for_each(|(key, value)| Write::Put(key, value).encode(&mut run));
        Ok(run)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        let later = self.0.keys().filter(|key| key.starts_with(prefix) && Some(&key[..]) > after);
        Ok(later.take(limit).cloned().collect())
    }
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn bytes(value: impl Serialize) -> Vec<u8> {
    encode(&value).into_vec()
}

fn numbered(prefix: &[u8], number: u8, length: usize) -> Key {
    join(&[prefix, &vec![number; length]])
}

fn call(to: &str, method: &str) -> FollowUp {
    FollowUp { to: path(to), method: method.into(), args: Payload::empty_object(Encoding::Binary) }
}

const SENT_MS: u64 = 900;
const AS_OF: u8 = 1;
const REMEMBERED: u8 = 3;
const NONE: Option<u8> = None;
const OLD_TIMER: &[u8] = &[7, 1, 8, 1, b'm', 1, 1, 0x80];
const OLD_TASK: &[u8] = &[1, b'k', 1, 2, 4, 1, 1, 3, 1, 1, b'w'];

fn sent() -> Postmark {
    Postmark { event: 1, shard: 1, clock: 10, unix_ms: SENT_MS, ..Postmark::default() }
}

/// As 7a0581c4 wrote it. `restore` is the id of one that it has come through, or 0 if its event was run again.
fn old_follow_up(restore: Option<u64>, addressee: u8) -> Vec<u8> {
    let restored = restore.map(|id| (id, Extent::default(), false));
    let ties = (Some(7_u64), Some(0_u64), (addressee, sent()), NONE);
    bytes((call("/room:x", "pay"), true, NONE, SENT_MS, 5_u64, (0_u32, 0_u64), restored, ties))
}

fn old_letter(to: &str, method: &str) -> Vec<u8> {
    bytes((call(to, method), false, NONE, Rejection::new("closed", ""), "", 6000_u64))
}

fn converted(key: &[u8], old: &[u8], backup_ms: Option<u64>) -> Stored {
    cells::convert(Origin { address: &Path::root(), backup_ms }, key, old).unwrap().remove(0).1
}

const ATTEMPT: AttemptId = AttemptId { shard: ShardId(1), term: Term(1), number: 1 };
const ROOM: &[u8] = b"/room:a/";

/// It has a cell of each kind that changes, and others that must not.
fn old_shard() -> Store {
    let (mut store, left) = (Store::default(), |id, to| (path(to), 1_u64, Journey { id, leg: 1 }));
    let timer_key = join(&[TIMER, b"t"]);
    let manifest = bytes((7_u64, vec![[0_u8, 0x80, 1, 2]]));
    let pristine = digest_of_cell(&timer_key, OLD_TIMER).wrapping_add(digest_of_cell(&MANIFEST.prefix(), &manifest));
    let source = (Extent::default(), NONE, Stamp::default());
    let root = [
        (timer_key.clone(), OLD_TIMER.to_vec()),
        (MANIFEST.cell(&[]), manifest),
        (RESTORING.into(), bytes(("b", 1_u64, Extent::default(), 0_u32, 2_u8))),
        (join(&[RESTORED_FROM, b"/"]), bytes(source)),
        (PRISTINE.into(), pristine.to_le_bytes().into()),
    ];
    root.iter().for_each(|(key, value)| store.put(b"/", key, value));
    let room = [
        (EXISTS.into(), vec![7]),
        (timer_key.clone(), OLD_TIMER.to_vec()),
        (JOURNEY.into(), bytes(Journey { id: 7, leg: 1 })),
        (REPEATED_UPGRADE.into(), bytes(Replay::new(&Path::root(), 0, 6).unwrap())),
        (numbered(TASK, 1, 16), OLD_TASK.to_vec()),
        (MANIFEST.cell(&[]), b"a field of another context".to_vec()),
        (numbered(FOLLOW_UP, 1, 16), bytes(call("/room:x", "pay"))),
        (numbered(FOLLOW_UP, 2, 16), old_follow_up(None, AS_OF)),
        (FORWARDING.into(), bytes((path("/room:b"), 1_u64))),
        (INCARNATIONS.into(), bytes([1_u64, 0, 0])),
        (numbered(END, 0, 8), bytes((0_u64, NONE, 1_u64, 1_u64))),
        (EARLIER_FORWARDINGS.into(), bytes(vec![left(5, "/new:5"), left(6, "/old:6"), left(5, "/old:5")])),
        (earlier_key(Journey { id: 6, leg: 1 }), bytes(vec![left(6, "/new:6")])),
        (numbered(DEAD_LETTER, 1, 8), old_letter("/bag:b", "pay")),
        (numbered(DEAD_LETTER, 2, 8), [old_letter("/bag:b", "pay"), vec![5]].concat()),
        (DEAD_LETTER_TALLY.into(), bytes((2_u64, 1_u64))),
        (numbered(SUCCESSION, 0xff, 8), bytes((sent(), NONE, 7_u64))),
        (numbered(ORPHANED_TASK, 2, 16), OLD_TASK.to_vec()),
        (ORPHANED_TASK_BYTES.into(), write_counter(28).bytes().into()),
    ];
    room.iter().for_each(|(key, value)| store.put(ROOM, key, value));
    // An output's key is one byte of its number.
    store.put(&chunk_key(&path("/room:a"), 0), FOLLOW_UP, b"an output");

    let mut fill = Vec::new();
    Write::Put(&timer_key, OLD_TIMER).encode(&mut fill);
    let effects = [
        (Kind::Put, timer_key, OLD_TIMER.to_vec()),
        (Kind::Fill, STATE.into(), fill.clone()),
        (Kind::Send, queue_key(&path("/room:x")), old_follow_up(None, AS_OF)),
    ];
    let intent = Intent {
        head: (ATTEMPT, IntentId(1), decode::<Priority>(&[0; 16]).unwrap()),
        pages: vec![path("/room:a")],
        locks: vec![(0, STATE.into(), 4)],
        effects: effects.map(|(kind, key, value)| (0, kind, key, value.into())).into(),
        called: Vec::new(),
    };
    let mut batch = Batch::default();
    batch.extend(b"/room:b/", &fill);
    let remainder = (ATTEMPT, 1_u64, 2_u64, serde_bytes::ByteBuf::from(batch.take()), NONE, Vec::<u8>::new(), NONE);
    let tables = [
        (SHARD_PAGE, vec![], bytes((9_u64, 1_u64))),
        (DEAD_LETTER_PAGES, vec![], bytes(2_u64)),
        (SWEEP_PAGE, vec![], bytes((60_u64, 0_u32))),
        (
            DECISIONS_PAGE,
            bytes(ATTEMPT),
            bytes((Stamp::default(), BTreeMap::from([(ShardId(2), Vec::<IntentId>::new())]))),
        ),
        (REMAINDERS_PAGE, bytes(ATTEMPT), bytes(remainder)),
        (INTENTS_PAGE, vec![1], bytes(intent)),
    ];
    tables.iter().for_each(|(page, key, value)| store.put(page, key, value));
    store
}

#[test]
fn the_conversions_are_in_the_order_of_the_cursor() {
    assert!(cells::CONVERSIONS.is_sorted_by_key(|(prefix, _)| *prefix));
    assert!(tables::CONVERSIONS.is_sorted_by_key(|(page, _)| *page));
}

#[test]
fn every_cell_of_an_old_shard_gets_todays_form() {
    let (old, new) = (old_shard(), old_shard().upgraded());
    assert!(Upgrade::of(Term(2), &new).unwrap().is_none());
    for (key, value) in [&b"/"[..], ROOM].iter().flat_map(|page| &new.0[*page]) {
        assert!(is_sound_cell(key, value), "{key:?}");
    }
    for (page, key) in [(ROOM, &MANIFEST.prefix()[..]), (&chunk_key(&path("/room:a"), 0), FOLLOW_UP)] {
        assert_eq!(new.get(page, key), old.get(page, key));
    }
    let went_to = |id| Forwarding::from_cell(new.get(ROOM, &earlier_key(Journey { id, leg: 0 }))).unwrap().to;
    assert_eq!([5, 6].map(went_to), ["/new:5", "/new:6"].map(path));
    assert_eq!(Forwarding::from_cell(new.get(ROOM, FORWARDING)).unwrap().journey, None);

    let size = |key: Key| key.len() + new.get(ROOM, &key).len();
    let letters = [1, 2].map(|number| size(numbered(DEAD_LETTER, number, 8)));
    assert_eq!(DeadLetterTally::from_cell(new.get(ROOM, DEAD_LETTER_TALLY)).unwrap().bytes, letters[0] + letters[1]);
    assert_eq!(decode(new.get(ROOM, &share_key(5))), Ok(letters[1]));
    assert_eq!(
        read_counter(Some(new.get(ROOM, ORPHANED_TASK_BYTES))),
        Some(size(numbered(ORPHANED_TASK, 2, 16)) as i128)
    );
    let state = new.0[&b"/"[..]].iter().filter(|(key, _)| key.starts_with(STATE));
    let digest = state.map(|(key, value)| digest_of_cell(key, value)).fold(0, u64::wrapping_add);
    assert_eq!(new.get(b"/", PRISTINE), digest.to_le_bytes());

    assert!(!LetterCount::from_cell(new.get(DEAD_LETTER_PAGES, &[])).unwrap().is_exact);
    assert_eq!(
        ReviewedSubtrees::from_cell(new.get(REVIEW_PAGE, REVIEWED_SUBTREES)).unwrap().waiting,
        [Path::root()].into()
    );
    assert_eq!(decode(new.get(SWEEP_PAGE, UNSWEPT)), Ok(Some(std::time::Duration::from_secs(60))));
}

#[test]
fn so_do_the_cells_within_intents_and_remainders() {
    let (new, timer) = (old_shard().upgraded(), converted(TIMER, OLD_TIMER, None));
    let intent: loom_engine::stored::Intent = decode(new.get(INTENTS_PAGE, &[1])).unwrap();
    let [(.., put), (.., fill), (.., send)] = &intent.effects[..] else { panic!() };
    assert_eq!([&put[..], puts(fill).next().unwrap().1], [&timer[..]; 2]);
    assert_eq!(Pending::from_cell(send).unwrap().ties.sender, Some(7));
    let decision = Decision::load_all(&new).unwrap().remove(&ATTEMPT).unwrap();
    let Chunk { batch, first_incarnation: 0, .. } = &*decision.remainder.unwrap() else { panic!() };
    assert_eq!(puts(runs(batch).next().unwrap().unwrap().1).next().unwrap().1, &timer[..]);
}

/// Once this release is out, a change here needs a new version of that record, and a conversion.
#[test]
fn todays_forms_are_pinned() {
    assert_eq!(stable_hash(&encode(&old_shard().upgraded().0)), 2_385_540_084_050_957_410);
}

#[test]
fn an_upgrade_ends_alike_whenever_its_leaders_fail_and_a_rescue_reads_that_at_any_time() {
    let expected = old_shard().upgraded();
    for (room, commits_per_term) in [(1, 1), (1, 2), (1, 100), (60, 1), (200, 3)] {
        let (mut store, mut batches) = (old_shard(), 0);
        while let Some(mut upgrade) = Upgrade::of(Term(1), &store).unwrap() {
            // A leader runs ahead of its commits, and its last batch is lost.
            let mut next = || (!upgrade.is_finished()).then(|| upgrade.next_batch(&store, room).unwrap());
            let proposed = Vec::from_iter(std::iter::from_fn(&mut next).take(commits_per_term + 1));
            for batch in proposed.iter().take(commits_per_term) {
                store.commit(batch);
                batches += 1;
                let rescued = Upgraded::new(store.clone()).unwrap();
                for page in [b"/", ROOM, INTENTS_PAGE, DECISIONS_PAGE, REMAINDERS_PAGE] {
                    assert_eq!(cells_of(&rescued.read(page).unwrap()), expected.0[page], "after {batches} batches");
                }
            }
        }
        assert_eq!(store, expected);
        assert!(room > 1 || batches > 20, "pages were not divided");
    }
}

#[test]
fn a_new_shard_needs_none_and_one_whose_salvage_was_never_finished_gets_none() {
    assert!(Upgrade::of(Term(1), &Store::default()).unwrap().is_none());
    for (era, surveyed, is_taken) in [(0, None, true), (1, None, false), (1, Some(1), true), (2, Some(1), false)] {
        let (mut store, term) = (old_shard(), Term((era << 28) + 1));
        surveyed.inspect(|era: &u64| store.put(SHARD_PAGE, b"surveyed", &encode(era)));
        assert_eq!(Upgrade::of(term, &store).is_ok(), is_taken, "{era} and {surveyed:?}");
        assert!(!is_taken || Upgrade::of(term, &store.upgraded()).unwrap().is_none());
    }
}

#[test]
fn a_cell_that_cannot_be_read_stops_the_upgrade_unless_it_is_work_that_can_be_kept() {
    let mut store = old_shard();
    store.put(ROOM, FORWARDING, &[9]);
    assert_eq!(Upgrade::of(Term(1), &store).unwrap().unwrap().next_batch(&store, usize::MAX), Err(Damaged));
    assert!(StoredTask::from_cell(&converted(TASK, &[9], None)).unwrap().is_parked());
    assert!(Pending::from_cell(&converted(FOLLOW_UP, &[9], None)).unwrap().is_unreadable());
    assert!(StoredLetter::from_cell(&converted(DEAD_LETTER, &[9], None)).unwrap().pending.is_unreadable());
    assert_eq!(Timer::from_cell(&converted(TIMER, &[9], None)).unwrap().args.bytes, [9]);
}

#[test]
fn a_timer_and_a_task_keep_whichever_tails_they_had() {
    let timer = Timer::from_cell(&converted(TIMER, OLD_TIMER, None)).unwrap();
    assert_eq!(timer.missed_periods(7 + 2 * 8, 7 + 2 * 8), 2);
    assert_eq!((timer.due, timer.every, timer.method.as_str(), timer.by_later_clock), (7, Some(8), "m", None));
    let timer =
        Timer::from_cell(&converted(TIMER, &[OLD_TIMER, &[0, 1, 3, 1, 2, 1, 1, b'/', 6]].concat(), None)).unwrap();
    assert_eq!((timer.never_skips, timer.failed_periods, timer.most_told), (true, 3, Some(2)));
    assert_eq!(timer.replay, Replay::new(&Path::root(), 0, 6));

    let marked = [5, 1, 1, 1, b'/', 6, 1];
    for (tail, expected) in [
        (&[][..], (None, false, 0, None, None)),
        (&[5], (Some(5), false, 0, None, None)),
        (&marked, (Some(5), true, 0, None, None)),
        (&[0, 0, 0, 0, 0, 0, 1, 128, 128, 1], (None, false, 0, None, Some(1 << 14))),
        (&[&marked[..], &[7, 1, 8, 9, 0]].concat(), (Some(5), true, 7, Some((8, 9)), None)),
    ] {
        let cell = converted(TASK, &[OLD_TASK, tail].concat(), None);
        let task = StoredTask::from_cell(&cell).unwrap();
        let pause = task.pause.map(|pause| (pause.until_ms, pause.ms));
        assert_eq!((task.caller, task.may_be_applied, task.ordinal, pause, task.later_since_ms), expected);
        assert_eq!((task.arguments(), task.parked, task.replay.is_some()), (vec![0x92, 2, 3], Some("w"), expected.1));
    }
}

#[test]
fn a_follow_up_without_ties_is_older_than_all_successions_and_is_waited_for_unless_it_is_a_letter() {
    let ties = Pending::from_cell(&converted(FOLLOW_UP, &bytes(call("/room:x", "pay")), None)).unwrap().ties;
    assert_eq!(ties, Ties { leg: Some(0), addressee: Addressee::of(None), ..Ties::default() });
    let letter = StoredLetter::from_cell(&converted(DEAD_LETTER, &old_letter("/room:x", "pay"), None)).unwrap();
    assert_eq!(letter.pending.ties, Ties { leg: None, ..ties });
}

#[test]
fn a_follow_up_that_may_meet_a_namesake_of_which_nothing_is_recorded_is_for_no_context() {
    let [as_of, forgotten] = [Addressee::AsOf, Addressee::Forgotten].map(|kind| kind(Box::new(sent())));
    let (soon, late) = (Some(SENT_MS + 120_000), Some(SENT_MS + 120_001));
    for (restore, backup_ms, expected) in [
        (None, None, &as_of),
        (Some(0), None, &as_of),
        (Some(5), None, &forgotten),
        (None, soon, &as_of),
        (None, late, &forgotten),
        (Some(0), soon, &forgotten),
        (Some(5), soon, &forgotten),
    ] {
        for addressee in [AS_OF, REMEMBERED] {
            let pending =
                Pending::from_cell(&converted(FOLLOW_UP, &old_follow_up(restore, addressee), backup_ms)).unwrap();
            assert_eq!(pending.addressee(), *expected, "restored by {restore:?}, in a backup of {backup_ms:?}");
        }
    }
}

#[test]
fn a_letter_without_ties_knows_its_receiver_only_if_that_can_have_no_namesake() {
    let is_unknown = |(to, method)| {
        StoredLetter::from_cell(&converted(DEAD_LETTER, &old_letter(to, method), None))
            .unwrap()
            .pending
            .is_receiver_unknown()
    };
    assert_eq!(
        [("/bag:b", "pay"), ("/", "pay"), ("/loom.feed:f", facts::APPEND)].map(is_unknown),
        [true, false, false]
    );
}

#[test]
fn the_mark_that_a_retried_letter_has_left_at_the_border_is_back_on() {
    let mark = Replay::new(&path("/bag:a"), 0, 6000);
    let with_mark = |cell: Vec<u8>| [cell, bytes(mark.as_ref().unwrap())].concat();
    let letter = [old_letter("/bag:b", "pay"), bytes((0_u64, NONE, NONE, 0_u8, NONE))].concat();
    let kept = StoredLetter::from_cell(&converted(DEAD_LETTER, &with_mark(letter), None)).unwrap().pending;
    let sent = Pending::from_cell(&converted(FOLLOW_UP, &with_mark(old_follow_up(None, AS_OF)), None)).unwrap();
    assert_eq!([kept.ties.replay, sent.ties.replay], [mark.clone(), mark]);
}

#[test]
fn a_long_value_of_a_backup_is_converted_whole_and_divided_again() {
    let (key, args) = (join(&[TIMER, b"t"]), vec![0xc0; 3 * CHUNK_BYTES - 8]);
    let old = bytes((7_u64, NONE, "m", Payload { encoding: Encoding::Binary, bytes: args.clone() }));
    let mut fragments = vec![Fragment { key: EXISTS, value: &[7], is_last: true }];
    fragments.extend(old.chunks(CHUNK_BYTES).map(|value| Fragment { key: &key, value, is_last: false }));
    fragments.last_mut().unwrap().is_last = true;
    let part = |it: &Fragment<'_>| Part {
        context: path("/room:a"),
        exists: it.key == EXISTS,
        sleeps: true,
        cells: bytes(it).into(),
    };

    let (mut upgrade, mut survey, mut new) =
        (BackupUpgrade::new(6, 0).unwrap(), Survey::new(Extent::default()), Vec::new());
    for fragment in &fragments {
        for chunk in upgrade.convert(vec![part(fragment)]).unwrap() {
            assert!(chunk.iter().map(|part| part.cells.len()).sum::<usize>() < CHUNK_BYTES + 100);
            for part in chunk {
                survey.add(&part).unwrap();
                let fragment: Fragment<'_> = postcard::from_bytes(&part.cells).unwrap();
                new.extend(fragment.value.iter().filter(|_| fragment.key != EXISTS));
            }
        }
        assert_eq!(upgrade.finish().is_ok(), fragment.is_last);
    }
    survey.finish().unwrap();
    assert_eq!(Timer::from_cell(&new).unwrap().args.bytes, args);
}
