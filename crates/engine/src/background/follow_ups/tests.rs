//! Follow-ups that an earlier release stored, whose contexts change owner after the upgrade.

use loom_pages::{Cells, Write};
use loom_protocol::{Encoding, Path, Payload};

use super::forwarding::Receiver;
use super::forwarding::succession::Succession;
use super::pending::{FollowUp, Pending, Ties};
use crate::addressee::{Addressee, Journey, Postmark};
use crate::state::layout::{EXISTS, encode};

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
