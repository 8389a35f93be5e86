//! Follow-ups that know only their addresses, as an upgrade leaves old ones, and whose contexts change owner.

use loom_pages::{Cells, Write};
use loom_protocol::backup::Restore;
use loom_protocol::{Encoding, Path, Payload};

use super::forwarding::Receiver;
use super::forwarding::succession::key_of_succession;
use crate::addressee::{Addressee, Journey, Place, Postmark};
use crate::records::{
    Arrival, Damage, Ending, FollowUp, Forwarding, KnownIncarnations, Pending, Record, Succession, Ties, earlier_key,
};
use crate::replay::Replay;
use crate::state::layout::{END, EXISTS, FORWARDING, INCARNATIONS};

fn stored_without_ties(to: &Path) -> Pending {
    let follow_up = FollowUp { to: to.clone(), method: "pay".into(), args: Payload::empty_object(Encoding::Binary) };
    Pending::new(follow_up, true).tied(Ties { leg: Some(0), addressee: Addressee::of(None), ..Ties::default() })
}

fn receiver(cells: &Cells, path: &Path, addressee: &Addressee, now_ms: u64) -> Receiver {
    Damage::unless_found(cells, |page| Receiver::of(page, path, addressee, now_ms)).unwrap()
}

fn record(cells: &mut Cells, succession: Succession) {
    let key = Damage::unless_found(cells, |page| key_of_succession(page, &succession)).unwrap();
    cells.apply(Write::Put(&key, &succession.to_cell()));
}

fn key_of_departure(id: u64) -> crate::state::layout::Key {
    earlier_key(Journey { id, leg: 1 })
}

#[test]
fn an_old_follow_up_and_its_report_are_not_for_a_later_namesake() {
    let path: Path = "/room:x".parse().unwrap();
    let pending = stored_without_ties(&path);
    for addressee in [pending.addressee(), Addressee::of(pending.ties.sender)] {
        let mut cells = Cells::default();
        cells.apply(Write::Put(EXISTS, &[7]));
        assert!(matches!(receiver(&cells, &path, &addressee, 9), Receiver::Here));
        let at = Postmark { event: 1, shard: 2, clock: 3, unix_ms: 4, ..Postmark::default() };
        record(&mut cells, Succession { at, former: None, newcomer: 7 });
        assert!(matches!(receiver(&cells, &path, &addressee, 9), Receiver::Unknown));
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

fn departure(id: u64) -> Forwarding {
    Forwarding { to: format!("/room:{id}/room:x").parse().unwrap(), since_ms: 1, journey: Some(Journey { id, leg: 1 }) }
}

/// Has the context 7 go to another owner, and the context 8 take its place.
fn replace(cells: &mut Cells) {
    let at = Postmark { event: 1, shard: 2, clock: 3, unix_ms: 4, ..Postmark::default() };
    record(cells, Succession { at, former: Some(7), newcomer: 8 });
    cells.apply(Write::Put(&key_of_departure(7), &departure(7).to_cell()));
    cells.apply(Write::Put(EXISTS, &[8]));
}

#[test]
fn old_work_is_for_none_of_the_contexts_that_had_one_address_under_an_earlier_release() {
    let path: Path = "/room:x".parse().unwrap();
    let pending = stored_without_ties(&path);
    let (left, deleted) =
        (departure(6).to_cell(), Ending { unix_ms: 1, shard_clock: 1, ..Ending::default() }.to_cell());
    for trace in [(&key_of_departure(6)[..], &left[..]), (END, &deleted)] {
        let (resident, mut departed, mut replaced) = (inhabited(&[trace]), inhabited(&[trace]), inhabited(&[trace]));
        departed.apply(Write::Remove(EXISTS));
        departed.apply(Write::Put(FORWARDING, &departure(7).to_cell()));
        replace(&mut replaced);
        for cells in [resident, departed, replaced] {
            for addressee in [pending.addressee(), Addressee::of(pending.ties.sender)] {
                assert!(matches!(receiver(&cells, &path, &addressee, 9), Receiver::Unknown));
            }
        }
    }
}

#[test]
fn old_work_goes_after_the_only_context_that_had_its_address_under_an_earlier_release() {
    let (path, mut cells): (Path, _) = ("/room:x".parse().unwrap(), inhabited(&[]));
    replace(&mut cells);
    let receiver = receiver(&cells, &path, &stored_without_ties(&path).addressee(), 9);
    assert!(matches!(receiver, Receiver::Moved(redirect) if redirect.journey.id == 7));
}

#[test]
fn old_work_is_not_for_a_context_that_has_come_to_an_address_which_may_have_forgotten_another() {
    let path: Path = "/room:x".parse().unwrap();
    let after_forgotten = Some(Arrival { unix_ms: 700_000, memory_ms: 600_000 });
    let known = KnownIncarnations { current: 1, oldest: 1, forgotten_before: 0, after_forgotten };
    let cells = inhabited(&[(INCARNATIONS, &known.to_cell())]);
    assert!(matches!(receiver(&cells, &path, &stored_without_ties(&path).addressee(), 800_000), Receiver::Unknown));
}

#[test]
fn a_follow_up_whose_receiver_may_be_forgotten_is_for_no_context_at_its_address() {
    let path: Path = "/room:x".parse().unwrap();
    let sent = Box::new(Postmark { event: 1, shard: 1, clock: 10, unix_ms: 900, ..Postmark::default() });
    let reaches = |change: &dyn Fn(Pending) -> Pending| {
        let ties = Ties { addressee: Addressee::AsOf(sent.clone()), ..Ties::default() };
        let stored = change(stored_without_ties(&path).tied(ties));
        // Its receiver was deleted before the backup, so the address shows no trace of that.
        matches!(receiver(&inhabited(&[]), &path, &stored.addressee(), 2000), Receiver::Here)
    };
    let restore = Restore { id: 5, ..Restore::default() };
    let forgotten = Ties { addressee: Addressee::Forgotten(sent.clone()), ..Ties::default() };
    assert!(
        !reaches(&|pending| pending.tied(forgotten.clone()).restored_by(&restore).loaded_at(1000)),
        "it has reached a namesake"
    );
    assert!(reaches(&|pending| pending.restored_by(&restore).loaded_at(1000)));
    assert!(reaches(&|pending| pending.sent_again(&Replay::new(&path, 0, 1000).unwrap())));
}

#[test]
fn a_fast_clock_does_not_hide_a_succession_of_the_senders_own_event_or_shard() {
    let (path, mut place): (Path, _) = ("/room:x".parse().unwrap(), Place::default());
    place.reset(None);
    let sent = Postmark { event: 1, place: place.advance().clone(), shard: 1, clock: 10, unix_ms: 900, commit: None };
    for (event, shard) in [(1, 2), (2, 1)] {
        let mut cells = inhabited(&[(&key_of_departure(5), &departure(5).to_cell())]);
        let near = Postmark { event, place: place.advance().clone(), shard, clock: 11, unix_ms: 600, commit: None };
        let far = Postmark { event: 3, shard: 3, clock: 12, unix_ms: 700, ..near.clone() };
        for (at, former, newcomer) in [(near, Some(5), 6), (far, None, 7)] {
            record(&mut cells, Succession { at, former, newcomer });
        }
        let receiver = receiver(&cells, &path, &Addressee::AsOf(Box::new(sent.clone())), 1000);
        assert!(matches!(receiver, Receiver::Moved(redirect) if redirect.journey.id == 5));
    }
}

#[test]
fn a_garbled_trace_of_an_earlier_context_is_damage_and_not_its_absence() {
    let (path, succession) = ("/room:x".parse().unwrap(), crate::state::layout::SUCCESSION);
    for key in [succession, END, INCARNATIONS, FORWARDING, &key_of_departure(6)] {
        let look = |page: crate::records::Records<'_>| drop(Receiver::of(page, &path, &Addressee::of(None), 9));
        assert!(Damage::unless_found(&inhabited(&[(key, &[9])]), look).is_err(), "{key:?}");
    }
}

/// It carries only a date, which a fast clock has put after the change.
#[test]
#[should_panic(expected = "K218")]
fn a_follow_up_of_an_earlier_release_passes_a_namesake_though_its_date_is_ahead() {
    let (mut cells, path) = (inhabited(&[]), "/room:x".parse().unwrap());
    replace(&mut cells);
    let is_sent_on = |unix_ms| {
        let sent = Postmark { event: 2, shard: 1, clock: 1, unix_ms, ..Postmark::default() };
        matches!(receiver(&cells, &path, &Addressee::AsOf(Box::new(sent)), 1000), Receiver::Moved(_))
    };
    assert!(is_sent_on(3));
    assert!(is_sent_on(5), "K218");
}
