//! Follow-ups that an earlier release stored, whose contexts change owner after the upgrade.

use loom_pages::{Cells, Write};
use loom_protocol::backup::Restore;
use loom_protocol::{Encoding, Path, Payload};

use super::forwarding::succession::Succession;
use super::forwarding::{Forwarding, Receiver, earlier_key};
use super::pending::{FollowUp, Pending, Ties};
use crate::addressee::{Addressee, Journey, Place, Postmark};
use crate::replay::Replay;
use crate::state::layout::{END, EXISTS, FORWARDING, INCARNATIONS, encode};

fn stored_without_ties(to: &Path) -> Pending {
    let follow_up = FollowUp { to: to.clone(), method: "pay".into(), args: Payload::empty_object(Encoding::Binary) };
    let cell = Pending::new(follow_up, true).encode();
    let read = Pending::decode(cell.strip_suffix(&encode(&Ties::default())[..]).unwrap()).unwrap();
    // A new date or a restore has it written again.
    Pending::decode(&read.encode()).unwrap()
}

#[test]
fn an_old_follow_up_and_its_report_are_not_for_a_later_namesake() {
    let path: Path = "/room:x".parse().unwrap();
    let pending = stored_without_ties(&path);
    for addressee in [pending.addressee(), Addressee::of(pending.ties.sender)] {
        let mut cells = Cells::default();
        cells.apply(Write::Put(EXISTS, &[7]));
        assert!(matches!(Receiver::of(&cells, &path, &addressee, 9), Receiver::Here));
        let at = Postmark { event: 1, shard: 2, clock: 3, unix_ms: 4, ..Postmark::default() };
        let (key, cell) = Succession { at, former: None, newcomer: 7 }.into_cell(&cells);
        cells.apply(Write::Put(&key, &cell));
        assert!(matches!(Receiver::of(&cells, &path, &addressee, 9), Receiver::Unknown));
    }
}

#[test]
fn an_old_follow_up_is_waited_for_unless_it_has_been_a_dead_letter() {
    let (ties, journey) = (stored_without_ties(&Path::root()).ties, Journey { id: 7, leg: 3 });
    assert!(ties.may_be_from(journey));
    assert!(!Ties { leg: None, ..ties }.may_be_from(journey));
}

/// An address at which an earlier release has left these cells, and where the context 7 lives.
fn inhabited(more: &[(&[u8], &[u8])]) -> Cells {
    let mut cells = Cells::default();
    more.iter().chain(&[(EXISTS, &[7][..])]).for_each(|(key, value)| cells.apply(Write::Put(key, value)));
    cells
}

fn departure(id: u64) -> (Forwarding, Journey) {
    (Forwarding { to: format!("/room:{id}/room:x").parse().unwrap(), since_ms: 1 }, Journey { id, leg: 1 })
}

/// Has the context 7 go to another owner, and the context 8 take its place.
fn replace(cells: &mut Cells) {
    let at = Postmark { event: 1, shard: 2, clock: 3, unix_ms: 4, ..Postmark::default() };
    let (key, cell) = Succession { at, former: Some(7), newcomer: 8 }.into_cell(cells);
    cells.apply(Write::Put(&key, &cell));
    cells.apply(Write::Put(&earlier_key(departure(7).1), &encode(&vec![departure(7)])));
    cells.apply(Write::Put(EXISTS, &[8]));
}

#[test]
fn old_work_is_for_none_of_the_contexts_that_had_one_address_under_an_earlier_release() {
    let path: Path = "/room:x".parse().unwrap();
    let pending = stored_without_ties(&path);
    let (left, deleted) = (encode(&vec![departure(6)]), encode(&(0_u64, None::<Path>, 1_u64, 1_u64)));
    for trace in [(&earlier_key(departure(6).1)[..], &left[..]), (END, &deleted)] {
        let (resident, mut departed, mut replaced) = (inhabited(&[trace]), inhabited(&[trace]), inhabited(&[trace]));
        departed.apply(Write::Remove(EXISTS));
        departed.apply(Write::Put(FORWARDING, &encode(&departure(7))));
        replace(&mut replaced);
        for cells in [resident, departed, replaced] {
            for addressee in [pending.addressee(), Addressee::of(pending.ties.sender)] {
                assert!(matches!(Receiver::of(&cells, &path, &addressee, 9), Receiver::Unknown));
            }
        }
    }
}

#[test]
fn old_work_goes_after_the_only_context_that_had_its_address_under_an_earlier_release() {
    let (path, mut cells): (Path, _) = ("/room:x".parse().unwrap(), inhabited(&[]));
    replace(&mut cells);
    let receiver = Receiver::of(&cells, &path, &stored_without_ties(&path).addressee(), 9);
    assert!(matches!(receiver, Receiver::Moved(redirect) if redirect.journey.id == 7));
}

#[test]
fn old_work_is_not_for_a_context_that_has_come_to_an_address_which_may_have_forgotten_another() {
    let path: Path = "/room:x".parse().unwrap();
    let (counts, arrival) = ([1_u64, 1, 0], [700_000_u64, 600_000]);
    let cells = inhabited(&[(INCARNATIONS, &encode(&(counts, arrival)))]);
    assert!(matches!(Receiver::of(&cells, &path, &stored_without_ties(&path).addressee(), 800_000), Receiver::Unknown));
}

#[test]
fn a_follow_up_whose_restore_has_no_date_is_for_no_context_at_its_address() {
    let path: Path = "/room:x".parse().unwrap();
    let sent = Box::new(Postmark { event: 1, shard: 1, clock: 10, unix_ms: 900, ..Postmark::default() });
    let reaches = |change: &dyn Fn(Pending) -> Pending| {
        let ties = Ties { addressee: Addressee::AsOf(sent.clone()), ..Ties::default() };
        let stored = Pending::decode(&change(stored_without_ties(&path).tied(ties)).encode()).unwrap();
        // Its receiver was deleted before the backup, so the address shows no trace of that.
        matches!(Receiver::of(&inhabited(&[]), &path, &stored.addressee(), 2000), Receiver::Here)
    };
    let restore = Restore { id: 5, ..Restore::default() };
    assert!(!reaches(&|pending| pending.restored_by(&restore)), "it has reached a namesake");
    assert!(reaches(&|pending| pending.restored_by(&restore).loaded_at(1000)));
    assert!(reaches(&|pending| pending.sent_again(&Replay::new(&path, 0, 1000).unwrap())));
}

#[test]
fn a_fast_clock_does_not_hide_a_succession_of_the_senders_own_event_or_shard() {
    let (path, mut place): (Path, _) = ("/room:x".parse().unwrap(), Place::default());
    place.reset(None);
    let sent = Postmark { event: 1, place: place.advance().clone(), shard: 1, clock: 10, unix_ms: 900, commit: None };
    for (event, shard) in [(1, 2), (2, 1)] {
        let mut cells = inhabited(&[(&earlier_key(departure(5).1), &encode(&vec![departure(5)]))]);
        let near = Postmark { event, place: place.advance().clone(), shard, clock: 11, unix_ms: 600, commit: None };
        let far = Postmark { event: 3, shard: 3, clock: 12, unix_ms: 700, ..near.clone() };
        for (at, former, newcomer) in [(near, Some(5), 6), (far, None, 7)] {
            let (key, cell) = Succession { at, former, newcomer }.into_cell(&cells);
            cells.apply(Write::Put(&key, &cell));
        }
        let receiver = Receiver::of(&cells, &path, &Addressee::AsOf(Box::new(sent.clone())), 1000);
        assert!(matches!(receiver, Receiver::Moved(redirect) if redirect.journey.id == 5));
    }
}
