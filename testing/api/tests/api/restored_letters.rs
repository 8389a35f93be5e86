//! Dead letters and pending follow-ups that have come through a restore, which has left their addresses with no memory.

use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::{DeadLetter, Remedy, Standalone};
use loom_layout::addressee::{Era, Postmark, Unbound};
use loom_layout::layout::CellKind;
use loom_layout::records::{Pending, Record};
use loom_protocol::backup::{self, Extent, Import, Part, Restore};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role, Stamp};
use loom_upgrade::BackupUpgrade;

const A: &str = "/room:a";
const B: &str = "/room:b";
const C: &str = "/room:c";
const AX: &str = "/room:a/room:x";
const BX: &str = "/room:b/room:x";
const SECOND: Duration = Duration::from_secs(1);

#[loom::refusal]
enum Refusal {
    Closed,
}

#[loom::context]
struct World {
    rooms: Children<Room>,
}

#[loom::context(owner = [World, Self])]
struct Room {
    rooms: Children<Room>,
    coins: Counter,
    is_closed: Value<bool>,
}

#[loom::events]
impl World {
    #[event]
    fn create(&self, name: Name) {
        self.rooms.create(&name);
    }

    #[event]
    fn delete(&self, name: Name) {
        self.rooms.delete(&name);
    }

    /// Gives the `x` of one room to another.
    #[event]
    fn give(&self, cx: &Cx<Self>, from: Address<Room>, to: Address<Room>) {
        cx.owned(&to).unwrap().take(cx.owned(&from).unwrap().let_go(&to));
    }
}

#[loom::events]
impl Room {
    #[event]
    fn create(&self, name: Name) {
        self.rooms.create(&name);
    }

    #[event]
    fn delete(&self, name: Name) {
        self.rooms.delete(&name);
    }

    #[internal]
    fn let_go(&self, to: &Address<Self>) -> Parcel<Self> {
        self.rooms.detach(&loom::name!("x"), to).unwrap()
    }

    #[internal]
    fn take(&self, room: Parcel<Self>) {
        assert!(self.rooms.attach(room).is_ok());
    }

    #[event]
    fn close(&self, is_closed: bool) {
        self.is_closed.set(is_closed);
    }

    /// Sends a coin to the last of these rooms, by way of the others.
    #[event]
    fn pay(&self, cx: &Cx<Self>, way: Vec<Address<Self>>) {
        self.coins.add(-1);
        cx.send(&way[0]).receive(way[1..].to_vec());
    }

    #[event]
    fn pay_later(&self, cx: &Cx<Self>, way: Vec<Address<Self>>) {
        cx.timer("pay").after(SECOND).pay(way);
    }

    #[internal]
    fn receive(&self, cx: &Cx<Self>, way: Vec<Address<Self>>) {
        self.coins.add(1);
        if !way.is_empty() {
            self.pay(cx, way);
        }
    }

    #[event]
    fn order_later(&self, cx: &Cx<Self>) {
        cx.timer("order").after(SECOND).order();
    }

    #[internal]
    fn order(&self, cx: &Cx<Self>) {
        cx.send(&B.parse::<Address<Self>>().unwrap()).serve();
    }

    #[internal]
    fn is_spent(&self) -> bool {
        true
    }

    #[internal]
    fn serve(&self) -> Result<(), Refusal> {
        Err(Refusal::Closed)
    }

    /// Pays a third room for its trouble.
    #[on_rejected(Room::serve)]
    fn compensate(&self, cx: &Cx<Self>, _undelivered: &Undelivered) {
        assert!(!self.is_closed.get());
        self.pay(cx, vec![C.parse().unwrap()]);
    }

    #[query]
    fn coins(&self) -> i64 {
        self.coins.get()
    }
}

/// A build whose rooms send what only the other's can receive, so that it stays pending.
mod earlier {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct World {
        rooms: Children<Room>,
    }

    #[loom::context(owner = [World, Self])]
    pub(super) struct Room {
        rooms: Children<Room>,
    }

    #[loom::events]
    impl World {
        #[event]
        fn create(&self, name: Name) {
            self.rooms.create(&name);
        }

        #[event]
        fn give(&self, cx: &Cx<Self>, from: Address<Room>, to: Address<Room>) {
            cx.owned(&to).unwrap().take(cx.owned(&from).unwrap().let_go(&to));
        }
    }

    #[loom::events]
    impl Room {
        #[internal]
        fn let_go(&self, to: &Address<Self>) -> Parcel<Self> {
            self.rooms.detach(&loom::name!("x"), to).unwrap()
        }

        #[internal]
        fn take(&self, room: Parcel<Self>) {
            assert!(self.rooms.attach(room).is_ok());
        }

        #[event]
        fn retire(&self, cx: &Cx<Self>) {
            cx.delete_self_if().is_spent();
        }

        #[internal]
        fn is_spent(&self) -> bool {
            true
        }

        #[event]
        fn create(&self, name: Name) {
            self.rooms.create(&name);
        }

        #[event]
        fn delete(&self, name: Name) {
            self.rooms.delete(&name);
        }

        #[event]
        fn pay(&self, cx: &Cx<Self>, to: String) {
            cx.send(&to.parse::<Address<super::Room>>().unwrap()).receive(Vec::new());
        }
    }
}

struct Inn {
    world: Standalone,
    unix_ms: u64,
    /// A restore brings the records of the earlier worlds' calls, so each has a caller of its own.
    operator: Caller,
}

struct Backup {
    root: Path,
    stamp: Stamp,
    at: u64,
    parts: Vec<Part>,
}

impl Inn {
    fn new() -> Self {
        Self::empty::<World>(START_MS).with_rooms()
    }

    fn empty<R: loom::Root>(unix_ms: u64) -> Self {
        let operator = Caller::new(format!("since-{unix_ms}").as_str(), Role::Operator);
        Self { world: Standalone::new(loom::application::<R>(), unix_ms), unix_ms, operator }
    }

    fn with_rooms(mut self) -> Self {
        [A, B, C].into_iter().for_each(|room| self.create(room));
        self
    }

    fn call(&mut self, to: &str, event: &str, args: impl serde::Serialize) -> Json {
        let args = Payload::from_value(Encoding::Binary, &args).unwrap();
        match self.world.call(&self.operator, &to.parse().unwrap(), event, args) {
            Outcome::Ok(_, result) => result.to_json().unwrap(),
            other => panic!("{event}: {other:?}"),
        }
    }

    fn ask_owner(&mut self, room: &str, event: &str) {
        let room: Path = room.parse().unwrap();
        self.call(room.parent().unwrap().as_str(), event, json!({"name": room.last().unwrap().1}));
    }

    fn create(&mut self, room: &str) {
        self.ask_owner(room, "create");
    }

    fn delete(&mut self, room: &str) {
        self.ask_owner(room, "delete");
    }

    fn coins(&mut self, room: &str) -> Json {
        self.call(room, "coins", json!({}))
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.world.advance(SECOND));
        self.unix_ms += 1000 * seconds;
    }

    fn back_up(&mut self, root: &str) -> Backup {
        let root: Path = root.parse().unwrap();
        let (stamp, chunks) = self.world.back_up(&root).unwrap();
        let parts = chunks.concat().into_iter().map(|part| Part { sleeps: part.sleeps || part.exists, ..part });
        Backup { root, stamp, at: self.unix_ms, parts: parts.collect() }
    }

    fn import(&mut self, event: &str, Backup { root, stamp, at, parts }: &Backup) {
        let restore = Restore { id: self.unix_ms, extent: Extent::subtree(root.clone()), ..Restore::default() };
        self.call(
            root.as_str(),
            event,
            Import { stamp: *stamp, at: Some(*at), stopped_at: None, parts: parts.clone(), restore },
        );
    }

    fn wake(&mut self, backup: &Backup, but: Option<&str>) {
        let paths = backup.parts.iter().map(|part| part.context.as_str()).filter(|path| Some(*path) != but);
        self.call("/", backup::WAKE, Vec::from_iter(paths));
    }

    /// Deletes a room of the world, and restores it in place.
    fn bring_back(&mut self, backup: &Backup) {
        self.bring_back_by(backup::IMPORT_IN_PLACE, backup);
    }

    fn bring_back_by(&mut self, event: &str, backup: &Backup) {
        self.wait(1);
        self.delete(backup.root.as_str());
        self.import(event, backup);
        self.call("/", backup::ADOPT, &backup.root);
        self.wake(backup, None);
    }

    /// The whole world in a new cluster, where the follow-ups of `asleep` have yet to be woken.
    fn successor(&mut self, asleep: Option<&str>) -> Self {
        let (backup, mut inn) = (self.back_up("/"), Self::empty::<World>(self.unix_ms + 1000));
        inn.import(backup::IMPORT, &backup);
        inn.wake(&backup, asleep);
        inn.wait(1);
        inn
    }

    #[track_caller]
    fn letter(&mut self) -> DeadLetter {
        let letters = self.world.dead_letters();
        assert_eq!(letters.len(), 1, "{letters:?}");
        letters[0].clone()
    }

    /// Retries the only letter with these options. An error has the reason for a refusal.
    #[track_caller]
    fn retry(&mut self, options: &[&str]) -> Result<(), String> {
        let remedy = Remedy::Retry {
            to: options.iter().find_map(|option| option.parse().ok()),
            to_occupant: options.contains(&"--to-occupant"),
            even_if_applied: options.contains(&"--even-if-applied"),
            even_if_undone: options.contains(&"--even-if-undone"),
            drop_retired: false,
        };
        let letter = self.letter();
        match self.world.remedy(&letter.id, remedy) {
            Outcome::Ok(..) => Ok(()),
            Outcome::Rejected(_, rejection) => Err(rejection.message),
            Outcome::Error(error) => panic!("{error:?}"),
        }
    }
}

#[test]
fn a_letter_that_has_never_met_its_receiver_goes_only_where_the_operator_says() {
    for options in [["--to-occupant"], [BX]] {
        let mut inn = Inn::new();
        inn.call(A, "pay", json!({"way": [BX]}));
        inn.wait(1);
        // It was for this one, of which no backup has a trace.
        inn.create(BX);
        inn.delete(BX);
        let mut inn = inn.successor(None);
        inn.create(BX);
        assert!(inn.retry(&[]).is_err_and(|why| why.contains("--to-occupant")));
        assert_eq!((inn.coins(BX), inn.letter().to_json()["receiver_unknown"].take()), (json!(0), json!(true)));
        inn.retry(&options).unwrap();
        assert_eq!(inn.coins(BX), 1);
    }
}

#[test]
fn an_operators_word_holds_for_one_retry() {
    for options in [["--to-occupant"], [BX]] {
        let mut inn = Inn::new();
        inn.call(A, "pay", json!({"way": [BX]}));
        inn.retry(&options).unwrap();
        inn.create(BX);
        assert!(inn.retry(&[]).is_err());
    }
}

#[test]
fn a_held_letter_goes_after_its_receiver_past_a_namesake() {
    let mut inn = Inn::new();
    inn.create(BX);
    inn.call(A, "pay_later", json!({"way": [BX]}));
    let backup = inn.back_up(A);
    inn.call(BX, "pay", json!({"way": [C]}));
    inn.wait(2);
    inn.bring_back(&backup);
    inn.wait(1);
    inn.call("/", "give", json!({"from": B, "to": A}));
    inn.create(BX);
    inn.retry(&["--even-if-applied", "--to-occupant"]).unwrap();
    assert_eq!([inn.coins(AX), inn.coins(BX)], [1, 0]);
}

#[test]
fn what_a_letter_sets_off_beyond_the_border_is_held_again() {
    let mut inn = Inn::new();
    inn.call(A, "pay_later", json!({"way": [B, C]}));
    let backups = [B, A].map(|room| inn.back_up(room));
    inn.wait(2);
    backups.iter().for_each(|backup| inn.bring_back(backup));
    inn.retry(&["--even-if-applied", B]).unwrap();
    assert_eq!([A, B, C].map(|room| inn.coins(room)), [-1, 0, 1]);
    let letter = inn.letter();
    assert_eq!((letter.to.as_str(), letter.may_be_applied), (C, true));
}

#[test]
fn a_rejection_that_could_not_be_returned_keeps_the_mark_of_its_restore() {
    let mut inn = Inn::new();
    inn.create(AX);
    inn.call(AX, "order_later", json!({}));
    let backup = inn.back_up(A);
    inn.wait(2);
    assert_eq!(inn.coins(C), 1);
    inn.bring_back(&backup);

    // The rejection goes after its sender, whose handler fails.
    let moved = "/room:a/room:y/room:x";
    inn.create("/room:a/room:y");
    inn.call("/", "give", json!({"from": A, "to": "/room:a/room:y"}));
    inn.call(moved, "close", json!({"is_closed": true}));
    inn.retry(&["--even-if-applied", B]).unwrap();
    inn.call(moved, "close", json!({"is_closed": false}));
    inn.retry(&[]).unwrap();
    assert_eq!([inn.coins(moved), inn.coins(C)], [-1, 1]);
    assert_eq!(inn.letter().to.as_str(), C);
}

#[test]
fn a_letter_whose_sending_was_undone_can_only_be_discarded() {
    let mut inn = Inn::new();
    let backup = inn.back_up(A);
    inn.call(A, "pay", json!({"way": [BX]}));
    inn.bring_back(&backup);
    inn.create(BX);
    for inn in [&mut inn.successor(None), &mut inn] {
        assert!(inn.retry(&["--even-if-applied", BX]).is_err_and(|why| why.contains("only be discarded")));
        assert_eq!([inn.coins(A), inn.coins(BX)], [0, 0]);
        let letter = inn.letter();
        assert_eq!(letter.to_json()["undone"], true);
        inn.world.remedy(&letter.id, Remedy::Discard);
        assert!(inn.world.dead_letters().is_empty());
    }
}

#[test]
fn an_undone_letter_counts_again_once_a_later_backup_has_brought_its_sending_back() {
    let mut inn = Inn::new();
    let before = inn.back_up(A);
    inn.call(A, "pay", json!({"way": [BX]}));
    let after = inn.back_up(A);
    [before, after].iter().for_each(|backup| inn.bring_back(backup));
    inn.create(BX);
    inn.retry(&["--even-if-applied", BX]).unwrap();
    assert_eq!([inn.coins(A), inn.coins(BX)], [-1, 1]);
}

#[test]
fn a_letter_that_the_backup_of_a_copy_lacks_is_undone_though_the_copys_clock_is_ahead() {
    for is_in_copy in [false, true] {
        let mut inn = Inn::new();
        let early_copy = inn.successor(None);
        inn.call(A, "pay", json!({"way": [BX]}));
        let mut copy = if is_in_copy { inn.successor(None) } else { early_copy };
        inn.bring_back_by(backup::IMPORT_COPY_IN_PLACE, &copy.back_up(A));
        inn.create(BX);
        assert_eq!(inn.retry(&["--even-if-applied", BX]).is_ok(), is_in_copy);
        assert_eq!([inn.coins(A), inn.coins(BX)], if is_in_copy { [-1, 1] } else { [0, 0] });
    }
}

#[test]
fn a_letter_that_one_restore_has_brought_back_may_be_undone_by_the_next() {
    let mut inn = Inn::new();
    let before = inn.back_up(A);
    inn.call(A, "pay", json!({"way": [BX]}));
    let with_letter = inn.back_up(A);
    inn.bring_back(&before);
    let letter = inn.letter();
    inn.world.remedy(&letter.id, Remedy::Discard);
    // It is later than the letter, which its room has never sent.
    let without_letter = inn.back_up(A);
    [with_letter, without_letter].iter().for_each(|backup| inn.bring_back(backup));
    inn.create(BX);
    let retried = inn.retry(&["--even-if-applied", BX]);
    assert_eq!([inn.coins(A), inn.coins(BX)], [0, 0]);
    assert!(retried.is_err_and(|why| why.contains("--even-if-undone")));
    assert_eq!(inn.letter().to_json()["may_be_undone"], true);
    // The operator has the last word, since Loom does not know.
    inn.retry(&["--even-if-applied", "--even-if-undone", BX]).unwrap();
    assert_eq!(inn.coins(BX), 1);
}

#[test]
fn a_held_letter_that_the_backup_of_a_copy_lacks_may_be_undone() {
    let mut inn = Inn::new();
    let mut copy = inn.successor(None);
    inn.call(A, "pay_later", json!({"way": [B]}));
    let backup = inn.back_up(A);
    inn.wait(2);
    inn.bring_back(&backup);
    assert_eq!((inn.letter().may_be_applied, inn.letter().may_be_undone), (true, false));
    copy.wait(100);
    inn.bring_back_by(backup::IMPORT_COPY_IN_PLACE, &copy.successor(None).back_up(A));
    assert!(inn.retry(&["--even-if-applied", B]).is_err_and(|why| why.contains("--even-if-undone")));
    assert_eq!([inn.coins(A), inn.coins(B)], [0, 1]);
}

/// A world in which a coin is on its way from [`A`] to [`BX`].
fn with_coin_under_way() -> Inn {
    let mut inn = Inn::empty::<earlier::World>(START_MS).with_rooms();
    inn.create(BX);
    inn.call(A, "pay", json!({"to": BX}));
    assert!(inn.world.dead_letters().is_empty());
    inn
}

#[test]
fn a_restored_follow_up_reaches_its_receiver_however_long_it_has_waited() {
    let mut inn = with_coin_under_way().successor(Some(A));
    inn.wait(1000);
    assert_eq!(inn.successor(None).coins(BX), 1);
}

#[test]
fn a_restored_follow_up_reaches_no_namesake_of_a_receiver_that_was_deleted_before_the_backup() {
    for further_restores in 0..3 {
        let mut inn = with_coin_under_way();
        inn.delete(BX);
        let mut inn = inn.successor(Some(A));
        inn.create(BX);
        let mut inn = (0..further_restores).fold(inn, |mut inn, _| inn.successor(Some(A)));
        inn.call("/", backup::WAKE, [A]);
        assert_eq!(inn.coins(BX), 0, "after {further_restores} further restores");
        assert_eq!(inn.letter().rejection.code, "no_such_context");
    }
}

#[test]
fn a_follow_up_to_a_former_address_reaches_no_namesake_once_the_forwarding_address_has_expired() {
    let mut inn = Inn::empty::<earlier::World>(START_MS).with_rooms();
    inn.create(BX);
    inn.call("/", "give", json!({"from": B, "to": C}));
    inn.wait(590);
    // The second waits behind the first, and so has yet to be shown the way.
    inn.call(C, "pay", json!({"to": BX}));
    inn.call(C, "pay", json!({"to": BX}));
    inn.wait(500);
    inn.create(BX);
    let mut inn = inn.successor(None);
    assert_eq!([inn.coins("/room:c/room:x"), inn.coins(BX)], [1, 0]);
    assert_eq!(inn.letter().rejection.code, "no_such_context");
}

#[test]
fn a_request_for_a_deletion_that_has_lost_its_way_is_kept() {
    let (mut inn, asker) = (Inn::empty::<earlier::World>(START_MS).with_rooms(), "/room:b/room:x/room:k");
    [BX, asker].into_iter().for_each(|room| inn.create(room));
    // So many are in flight at once, and are shown the way together.
    (0..128).for_each(|_| drop(inn.call(asker, "pay", json!({"to": BX}))));
    inn.call(asker, "retire", json!({}));
    inn.call("/", "give", json!({"from": B, "to": C}));
    inn.wait(3600);
    // The context that has come since is not its owner.
    inn.create(BX);
    let mut inn = inn.successor(None);
    assert_eq!(inn.letter().event, "loom.retire");
    inn.retry(&["/room:c/room:x"]).unwrap();
    assert!(inn.back_up("/").parts.iter().all(|part| !part.exists || !part.context.as_str().ends_with("room:k")));
}

/// Has the backup's follow-ups be unbound, as if they had been sent just before it while their receivers' shards were silent.
fn unbind(backup: &mut Backup) {
    for part in &mut backup.parts {
        let (mut rest, mut cells) = (&part.cells[..], Vec::new());
        while !rest.is_empty() {
            let ((key, value, is_last), later) = postcard::take_from_bytes::<(&[u8], &[u8], bool)>(rest).unwrap();
            let mut value = value.to_vec();
            if CellKind::of(key) == CellKind::FollowUp {
                let mut pending = Pending::from_cell(&value).unwrap();
                let sent = Unbound { era: Era(backup.stamp.clock), ..Unbound::default() };
                pending.ties.addressee = loom_engine::Addressee::Unbound(Box::new(sent));
                value = pending.to_cell().to_vec();
            }
            cells.extend(postcard::to_stdvec(&(key, &value[..], is_last)).unwrap());
            rest = later;
        }
        part.cells = cells.into();
    }
}

#[test]
fn an_unbound_follow_up_from_a_backup_reaches_only_a_context_of_that_backup() {
    for is_deleted in [false, true] {
        let mut inn = with_coin_under_way();
        let sender = inn.back_up("/").parts.into_iter().find(|part| part.context.as_str() == A).unwrap();
        if is_deleted {
            inn.delete(BX);
        }
        let mut backup = inn.back_up("/");
        *backup.parts.iter_mut().find(|part| part.context.as_str() == A).unwrap() = sender;
        unbind(&mut backup);
        let mut heir = Inn::empty::<World>(inn.unix_ms + 1000);
        heir.import(backup::IMPORT, &backup);
        heir.wake(&backup, Some(A));
        if is_deleted {
            heir.create(BX);
        }
        heir.call("/", backup::WAKE, [A]);
        assert_eq!(heir.coins(BX), u64::from(!is_deleted));
    }
}

#[test]
fn an_address_to_which_a_restore_brings_its_context_back_has_not_changed_hands() {
    for has_had_another in [false, true] {
        let mut old = Inn::empty::<earlier::World>(START_MS).with_rooms();
        old.create(BX);
        old.call(B, "pay", json!({"to": BX}));
        let mut backup = old.back_up(B);
        unbind(&mut backup);
        let mut inn = old.successor(Some(B));
        inn.call("/", backup::WAKE, [B]);
        if has_had_another {
            inn.delete(BX);
            inn.create(BX);
        }
        inn.bring_back(&backup);
        assert_eq!(inn.coins(BX), u64::from(!has_had_another));
    }
}

/// The world as it comes back from a backup of an earlier release.
fn restored_without_arrivals(inn: &Inn, mut backup: Backup) -> Inn {
    for part in &mut backup.parts {
        let (mut rest, mut kept) = (&part.cells[..], Vec::new());
        while !rest.is_empty() {
            let ((key, value, is_last), later) = postcard::take_from_bytes::<(&[u8], &[u8], bool)>(rest).unwrap();
            let old = match CellKind::of(key) {
                CellKind::RestoredArrival => None,
                CellKind::FollowUp => {
                    let mut pending = Pending::from_cell(value).unwrap();
                    let sent = Postmark { event: 1, clock: 1, unix_ms: pending.at, ..Postmark::default() };
                    pending.ties.addressee = loom_engine::Addressee::AsOf(Box::new(sent));
                    Some(postcard::to_stdvec(&pending).unwrap())
                }
                CellKind::Succession => Some(value[1..].to_vec()),
                _ => Some(value.to_vec()),
            };
            kept.extend(old.iter().flat_map(|old| postcard::to_stdvec(&(key, old, is_last)).unwrap()));
            rest = later;
        }
        part.cells = kept.into();
    }
    backup.parts = BackupUpgrade::new(6, backup.at).unwrap().convert(backup.parts).unwrap().concat();
    let mut heir = Inn::empty::<World>(inn.unix_ms + 1000);
    heir.import(backup::IMPORT, &backup);
    heir.wake(&backup, None);
    heir.wait(1);
    heir
}

#[test]
fn a_follow_up_in_a_backup_without_arrivals_reaches_no_namesake() {
    let mut fresh = with_coin_under_way();
    fresh.wait(100);
    let backup = fresh.back_up("/");
    assert_eq!(restored_without_arrivals(&fresh, backup).coins(BX), 1);

    for forgets_by_restore in [false, true] {
        let mut inn = with_coin_under_way();
        let sender = inn.back_up("/").parts.into_iter().find(|part| part.context.as_str() == A).unwrap();
        inn.delete(BX);
        if forgets_by_restore {
            inn = inn.successor(Some(A));
        } else {
            inn.wait(3600);
        }
        inn.create(BX);
        let mut backup = inn.back_up("/");
        if !forgets_by_restore {
            // That release did not know the receiver, and still had the follow-up under way.
            *backup.parts.iter_mut().find(|part| part.context.as_str() == A).unwrap() = sender;
        }
        let mut inn = restored_without_arrivals(&inn, backup);
        assert_eq!(inn.coins(BX), 0, "forgotten by a restore: {forgets_by_restore}");
        assert!(inn.letter().is_receiver_unknown);
        inn.retry(&["--to-occupant"]).unwrap();
        assert_eq!(inn.coins(BX), 1);
    }
}

#[test]
fn a_restored_address_is_forgotten_with_its_context() {
    let mut inn = Inn::new().successor(None);
    inn.create(BX);
    let mut inn = inn.successor(None);
    inn.call("/", "give", json!({"from": B, "to": C}));
    inn.wait(3600);
    assert!(inn.back_up("/").parts.iter().all(|part| part.context.as_str() != BX));
}

#[test]
fn a_rescues_stamp_does_not_show_that_a_letter_is_older() {
    let mut inn = Inn::new();
    let backup = inn.back_up(A);
    // That is the clock of another shard, which the sender's has not reached.
    let rescue = Backup { stamp: Stamp { clock: backup.stamp.clock + (1 << 50), shard: backup::NO_CUT }, ..backup };
    inn.call(A, "pay", json!({"way": [BX]}));
    inn.bring_back(&rescue);
    assert!(inn.coins(A) == 0 && inn.letter().is_undone);
}
