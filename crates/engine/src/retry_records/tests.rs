//! Drives one engine through its messages, and looks only at its replies, its batches and what it reads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::backup::{self, Import, Opened, Part, Restore};
use loom_protocol::{Call, CallError, Caller, Encoding, ErrorCode, Outcome, Path, Payload, Role, Stamp};
use loom_units::{LaneKey, Moment, NodeId, Now, Random, ShardId, Term};
use serde::Serialize;

use crate::{
    Application, Committed, Damaged, Engine, Failure, FromGateway, GatewayId, Incoming, Outgoing, Placement, Purpose,
    RecordLimits, Request, RequestId, Response, Routes, Scope, Settings, ToGateway, Undelivered, admit_backup_event,
    find_wrong_account,
};

const SHARD: ShardId = ShardId(0x100);
const WINDOW: Duration = Duration::from_secs(20);
const START_MS: u64 = 1_000_000;

/// Answers every call, at any address, with as many bytes as it asks for.
struct Obliging;

impl Application for Obliging {
    fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
        Ok(None)
    }

    fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
        Ok(false)
    }

    fn invoke(&self, _: Scope, _: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        Ok(vec![7; args.to_value().unwrap()])
    }

    fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
        Ok(())
    }

    fn placement(&self, _: &str) -> Placement {
        Placement::Free
    }

    fn schema(&self) -> String {
        String::new()
    }

    fn inspect(&self, _: Scope) -> String {
        String::new()
    }
}

#[derive(Clone, Default)]
struct Store {
    pages: Rc<RefCell<BTreeMap<Vec<u8>, loom_pages::Cells>>>,
    bytes_read: Rc<Cell<usize>>,
}

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        let mut run = Vec::new();
        if let Some(cells) = self.pages.borrow().get(page) {
            cells.encode(&[], &mut run);
        }
        self.bytes_read.set(self.bytes_read.get() + run.len());
        Ok(run)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        let pages = self.pages.borrow();
        let keys = pages.range::<[u8], _>((after.map_or(Bound::Included(prefix), Bound::Excluded), Bound::Unbounded));
        Ok(keys.map(|(key, _)| key).take_while(|key| key.starts_with(prefix)).take(limit).cloned().collect())
    }
}

/// A call. Without `at`, it is first sent now.
#[derive(Clone)]
struct Sent {
    caller: Caller,
    client: String,
    seq: u64,
    ack: u64,
    at: Option<u64>,
    to: Path,
    event: &'static str,
    args: Payload,
}

fn call(client: &str, seq: u64, ack: u64, result_bytes: usize) -> Sent {
    let caller = Caller::new("someone", Role::Player);
    let args = Payload::from_value(Encoding::Binary, &result_bytes).unwrap();
    Sent { caller, client: client.into(), seq, ack, at: None, to: Path::root(), event: "read", args }
}

impl Sent {
    fn by(self, subject: &str, role: Role) -> Self {
        Self { caller: Caller::new(subject, role), ..self }
    }

    fn to(self, home: u64) -> Self {
        Self { to: format!("/room:{home}").parse().unwrap(), ..self }
    }

    fn at(self, at: u64) -> Self {
        Self { at: Some(at), ..self }
    }
}

struct Shard {
    engine: Engine,
    store: Store,
    now: Now,
    limits: RecordLimits,
    window: Duration,
    operator_seq: u64,
    /// The most that one turn has read, and the most cells that one has written.
    most_read: usize,
    most_writes: usize,
    logged_bytes: usize,
}

impl Shard {
    fn new(limits: RecordLimits, window: Duration) -> Self {
        let (store, now) = (Store::default(), Now { moment: Moment(0), unix_ms: START_MS });
        let engine = open(now, Term(1), limits, window, &store);
        let mut shard =
            Self { engine, store, now, limits, window, operator_seq: 0, most_read: 0, most_writes: 0, logged_bytes: 0 };
        shard.settle();
        shard
    }

    fn fail_over(&mut self) {
        self.engine = open(self.now, Term(self.engine.parts.core.term.0 + 1), self.limits, self.window, &self.store);
    }

    fn send(&mut self, sent: Sent) {
        let Sent { caller, client, seq, ack, at, to, event, args } = sent;
        let purpose = admit_backup_event(&caller, event).map_or(Purpose::Event, Result::unwrap);
        let at = at.unwrap_or(self.now.unix_ms);
        let call = Call { client: client.into(), seq, at, ack, to, event: event.into(), args };
        let request = Request {
            id: RequestId(seq),
            purpose,
            caller,
            call,
            home: None,
            after: None,
            arrived_ms: at,
            number: None,
        };
        self.engine.handle(
            self.now,
            Incoming::Gateway(GatewayId(NodeId(1), LaneKey::FIRST), FromGateway::Request(Rc::new(request))),
        );
    }

    fn call(&mut self, sent: Sent) -> Outcome {
        self.send(sent);
        self.settle().pop().expect("every call is answered")
    }

    /// Sends calls a few hundred to a turn, and demands that all are applied.
    fn pile_up(&mut self, calls: impl Iterator<Item = Sent>) {
        for (number, sent) in calls.enumerate() {
            self.send(sent);
            if number % 256 == 255 {
                assert!(self.settle().iter().all(is_ok));
            }
        }
        assert!(self.settle().iter().all(is_ok));
    }

    fn operate(&mut self, event: &'static str, args: &impl Serialize) -> Payload {
        self.operator_seq += 1;
        let sent = call("loom", self.operator_seq, self.operator_seq - 1, 0).by("admin", Role::Operator);
        match self.call(Sent { event, args: Payload::from_value(Encoding::Binary, args).unwrap(), ..sent }) {
            Outcome::Ok(_, result) => result,
            outcome => panic!("{event} gave {outcome:?}"),
        }
    }

    /// Returns whether there is more to do at once.
    fn turn(&mut self, outcomes: &mut Vec<Outcome>) -> bool {
        let mut is_busy = self.engine.work(self.now, true) <= self.now.moment;
        self.most_read = self.most_read.max(self.store.bytes_read.take());
        if self.engine.unsealed().is_some() {
            let (batch, mut writes) = (self.engine.seal(true), 0);
            self.logged_bytes += batch.len();
            let mut pages = self.store.pages.borrow_mut();
            for (key, run) in loom_pages::runs(&batch).flatten() {
                let page = pages.entry(key.to_vec()).or_default();
                for write in loom_pages::writes(run).flatten() {
                    page.apply(write);
                    writes += 1;
                }
                if page.is_empty() {
                    pages.remove(key);
                }
            }
            self.most_writes = self.most_writes.max(writes);
            self.engine.handle_commit();
            self.engine.handle_checkpoint(self.engine.parts.core.state.log.committed);
            is_busy = true;
        }
        for outgoing in std::mem::take(self.engine.outbox()) {
            match outgoing {
                Outgoing::Shard(_, message) => {
                    self.engine.handle(self.now, Incoming::Shard(self.engine.as_sender(), message));
                    is_busy = true;
                }
                Outgoing::Gateway(_, ToGateway::Response(_, Response::Done(outcome))) => outcomes.push(outcome),
                _ => {}
            }
        }
        is_busy
    }

    fn settle(&mut self) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        while self.turn(&mut outcomes) {}
        outcomes
    }

    fn pass(&mut self, time: Duration) {
        self.now = Now { moment: self.now.moment + time, unix_ms: self.now.unix_ms + time.as_millis() as u64 };
    }

    fn wait(&mut self, time: Duration) {
        let step = Duration::from_millis(50);
        for _ in 0..time.div_duration_f64(step) as u32 {
            self.pass(step);
            self.settle();
        }
    }

    /// The bytes of each address's pages.
    fn page_sizes(&self) -> Vec<usize> {
        let pages = self.store.pages.borrow();
        pages.iter().filter(|(key, _)| key.starts_with(b"/")).map(|(_, cells)| cells.bytes()).collect()
    }

    /// Those beyond the one cell that a founding writes.
    fn stored_bytes(&self) -> usize {
        let pages = self.store.pages.borrow();
        let has_lineage = pages.get(&b"/"[..]).is_some_and(|root| root.get(crate::state::layout::LINEAGE).is_some());
        self.page_sizes().iter().sum::<usize>() - if has_lineage { 6 } else { 0 }
    }

    #[track_caller]
    fn check_steps_and_accounts(&self) {
        assert!(self.most_read < 3 << 20, "one turn read {} bytes", self.most_read);
        assert!(self.most_writes < 10_000, "one turn made {} writes", self.most_writes);
        assert!(self.page_sizes().iter().all(|&bytes| bytes < 256 << 10));
        assert_eq!(find_wrong_account(SHARD, &self.store), Ok(None));
        self.store.bytes_read.take();
    }

    /// Takes a backup, and runs `meanwhile` after each chunk.
    fn back_up(&mut self, mut meanwhile: impl FnMut(&mut Self)) -> Vec<Import> {
        let Opened { stamp, .. } = self.operate(backup::OPEN, &()).to_value().unwrap();
        let at_cut = Store { pages: Rc::new(RefCell::clone(&self.store.pages)), ..Store::default() };
        let (mut export, mut from, mut imports) =
            (crate::Export::new(SHARD, Path::root()), None::<Vec<u8>>, Vec::new());
        loop {
            let stretch = export.read(&at_cut, from.as_deref(), 128 << 10).unwrap();
            imports.extend(stretch.chunks.into_iter().map(|parts| Import {
                stamp,
                at: None,
                stopped_at: None,
                parts,
                restore: Restore::default(),
            }));
            let Some(next) = stretch.next else { return imports };
            from = Some(next.into_vec());
            meanwhile(self);
        }
    }

    fn restore(&mut self, imports: &[Import]) {
        self.operate(backup::CHECK, &crate::BACKUP_LAYOUT);
        for import in imports {
            self.operate(backup::IMPORT, import);
        }
    }
}

fn open(now: Now, term: Term, records: RecordLimits, retry_window: Duration, store: &Store) -> Engine {
    let mut routes = Routes::default();
    routes.root = Some(SHARD);
    let settings = Settings {
        shard: SHARD,
        builds: Default::default(),
        term,
        application: Arc::new(Obliging),
        probe: Arc::default(),
        stopwatch: None,
        assumed_cost: Duration::ZERO,
        costs: Default::default(),
        timeouts: loom_protocol::Timeouts::STANDARD,
        routes: Rc::new(RefCell::new(routes)),
        retry_window,
        records,
        memory: crate::MemoryLimits { resident_bytes: 4 << 20, ..crate::MemoryLimits::NONE },
        seed: term.0,
        secret: loom_units::Secret::default(),
    };
    Engine::open(now, settings, Box::new(store.clone())).unwrap()
}

fn roomy() -> Shard {
    Shard::new(RecordLimits { player_bytes: u64::MAX, ..RecordLimits::default() }, WINDOW)
}

/// A player may have a hundred records of a kilobyte.
fn cramped() -> Shard {
    Shard::new(RecordLimits { player_bytes: 100 << 10, ..RecordLimits::default() }, WINDOW)
}

fn is_ok(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Ok(..))
}

fn has_code(outcome: &Outcome, code: ErrorCode) -> bool {
    matches!(outcome, Outcome::Error(error) if error.code == code)
}

/// Sends calls without `ack` until one is refused, and returns its `seq`.
fn fill(shard: &mut Shard, make: impl Fn(u64) -> Sent) -> u64 {
    let refused = (1..1000).find(|&seq| has_code(&shard.call(make(seq)), ErrorCode::Overloaded));
    refused.expect("the subject has a bound")
}

#[test]
fn a_pile_of_one_client_or_of_a_crowd_is_loaded_and_forgotten_in_small_steps() {
    let piles: [fn(u64) -> Sent; 2] = [|seq| call("one", seq, 0, 300), |n| call(&format!("visitor{n}"), 1, 0, 300)];
    for make in piles {
        let mut shard = roomy();
        let first = shard.call(make(1));
        shard.pile_up((2..=40_000).map(make));
        (shard.most_read, shard.most_writes) = (0, 0);
        shard.fail_over();
        shard.wait(WINDOW - Duration::from_secs(1));
        assert_eq!(shard.call(make(1).at(START_MS)), first);
        shard.check_steps_and_accounts();
        shard.wait(2 * WINDOW);
        shard.check_steps_and_accounts();
        assert_eq!(shard.stored_bytes(), 0);
        assert!(shard.engine.resident_bytes() < 10_000);
        assert!(has_code(&shard.call(make(1).at(START_MS)), ErrorCode::Expired));
    }
}

/// A retry is answered whatever its `at`, and at the bound its `ack` leaves a floor that lasts as long as that says.
#[test]
fn a_retry_that_is_dated_far_ahead_leaves_nothing_for_ever() {
    let mut shard = cramped();
    let last = fill(&mut shard, |seq| call("one", seq, 0, 1000)) - 1;
    assert!(is_ok(&shard.call(call("one", last, last - 1, 1000).at(u64::MAX))));
    for _ in 0..4 {
        // An idle shard stops sweeping.
        shard.engine.parts.core.note_activity();
        shard.wait(WINDOW);
    }
    assert_eq!(shard.stored_bytes(), 0);
}

/// Its client acknowledged it before it came, which the protocol forbids, and dated it later than the call that did so.
#[test]
fn a_call_that_was_refused_as_acknowledged_is_never_applied() {
    for ahead in [WINDOW * 3 / 4, WINDOW * 4] {
        let mut shard = roomy();
        assert!(is_ok(&shard.call(call("c", 2, 1, 0))));
        let late = call("c", 1, 0, 0).at(START_MS + ahead.as_millis() as u64);
        let is_final = has_code(&shard.call(late.clone()), ErrorCode::Expired);
        assert!(is_final || ahead > WINDOW);
        shard.fail_over();
        // A repeat in between would only renew what is remembered of it.
        shard.engine.parts.core.note_activity();
        shard.wait(WINDOW);
        shard.engine.parts.core.note_activity();
        shard.wait(WINDOW * 7 / 10);
        shard.engine.parts.core.note_activity();
        shard.wait(ahead.saturating_sub(WINDOW));
        assert!(!is_final || has_code(&shard.call(late), ErrorCode::Expired), "{ahead:?} ahead");
    }
}

#[test]
fn one_ack_frees_a_pile_in_small_steps_even_if_its_leader_fails() {
    for fails in [false, true] {
        let mut shard = Shard::new(RecordLimits::default(), 5 * WINDOW);
        shard.pile_up((1..=40_000).map(|seq| call("one", seq, 0, 300)));
        shard.send(call("one", 40_001, 40_000, 0));
        if fails {
            shard.turn(&mut Vec::new());
            shard.fail_over();
            shard.wait(3 * WINDOW);
        }
        shard.settle();
        shard.check_steps_and_accounts();
        assert!(shard.stored_bytes() < 1000);
        assert!(has_code(&shard.call(call("one", 20_000, 0, 300)), ErrorCode::Expired));
    }
}

/// The shard is saturated: it never has a turn without a full load of calls.
#[test]
fn forgetting_keeps_up_with_a_shard_that_has_no_turn_to_spare() {
    let floods: [fn(u64) -> Sent; 2] = [|seq| call("one", seq, 0, 2000), |seq| call("one", seq, 0, 0).to(seq)];
    for make in floods {
        let mut shard = Shard::new(roomy().limits, Duration::from_secs(1));
        let (mut seqs, mut after_one_window) = (1.., 0);
        for turn in 1..=160 {
            for seq in seqs.by_ref().take(500) {
                shard.send(make(seq));
            }
            shard.turn(&mut Vec::new());
            shard.pass(Duration::from_millis(50));
            if turn == 20 {
                after_one_window = shard.stored_bytes();
            }
        }
        assert!(shard.stored_bytes() < 3 * after_one_window, "{} of {after_one_window}", shard.stored_bytes());
    }
}

#[test]
fn at_its_bound_a_subject_gets_retries_answered_and_is_freed_by_its_ack() {
    let mut shard = cramped();
    let first = shard.call(call("c", 1, 0, 900));
    let refused = fill(&mut shard, |seq| call("c", seq, 0, 900));
    assert_eq!(refused, 102);
    shard.fail_over();
    assert!(has_code(&shard.call(call("c", refused, 0, 900)), ErrorCode::Overloaded));
    assert!(has_code(&shard.call(call("fresh name", 1, 0, 0).to(1)), ErrorCode::Overloaded));
    assert_eq!(shard.call(call("c", 1, 0, 900)), first);
    assert!(is_ok(&shard.call(call("c", 1, 0, 900).by("another", Role::Player))));
    // Each differs from the player's call with its id, in its date or in its arguments, and so is no retry.
    let unlike = |seq| if seq % 2 == 0 { call("c", seq, 0, 900).at(START_MS - 1) } else { call("c", seq, 0, 901) };
    shard.pile_up((1..1000).map(|seq| unlike(seq).by("someone", Role::Server)));

    assert!(is_ok(&shard.call(call("c", refused, 50, 900))));
    assert!(has_code(&shard.call(call("c", 50, 0, 900)), ErrorCode::Expired));
    assert!(is_ok(&shard.call(call("c", 51, 0, 900))));
    shard.check_steps_and_accounts();
}

#[test]
fn a_client_that_acknowledges_is_not_refused_for_what_it_left_at_other_homes() {
    let mut shard = cramped();
    shard.pile_up((1..=200).map(|seq| call("c", seq, seq - 1, 20_000).to(seq)));
    shard.check_steps_and_accounts();
}

#[test]
fn an_ack_frees_the_floors_at_any_number_of_homes_and_their_calls_stay_expired() {
    let mut shard = cramped();
    shard.pile_up((1..=1000).map(|seq| call("c", seq, seq - 1, 0).to(seq).at(START_MS)));
    shard.check_steps_and_accounts();
    let is_none_applied_again = |shard: &mut Shard| {
        (1..=500).all(|seq| {
            let before = shard.stored_bytes();
            let outcome = shard.call(call("c", seq, 0, 20_000).to(seq).at(START_MS));
            (is_ok(&outcome) || has_code(&outcome, ErrorCode::Expired)) && shard.stored_bytes() < before + 10_000
        })
    };
    shard.fail_over();
    assert!(is_none_applied_again(&mut shard));

    let (imports, mut restored) = (shard.back_up(|_| {}), cramped());
    restored.restore(&imports);
    assert!(is_none_applied_again(&mut restored));

    shard.wait(3 * WINDOW);
    assert!(
        shard
            .store
            .read(crate::state::layout::FLOORS_PAGE)
            .is_ok_and(|run| loom_pages::Cells::from_run(&run).unwrap().is_empty())
    );
    assert!(is_none_applied_again(&mut shard));
}

/// The floor is forgotten at the move's target while that waits for the decision. Its clock is then set back.
#[test]
fn a_call_stays_expired_if_its_floor_is_forgotten_in_the_middle_of_a_move() {
    use crate::expiry::{Expiry, Floor};
    use crate::message::{AttemptId, BetweenShards, Offer, Resolution, Seal, Sender};

    let (mut shard, source) = (roomy(), ShardId(0x200));
    let (old, attempt) = (call("c", 1, 0, 0).to(1).at(START_MS), AttemptId { shard: source, term: Term(1), number: 1 });
    let state = &mut *shard.engine.parts.core.state;
    state.map.give(crate::Route { prefix: old.to.clone(), shard: source, epoch: 1 }, &mut state.log);
    shard.settle();
    let send = |shard: &mut Shard, message| {
        shard.engine.handle(shard.now, Incoming::Shard(Sender::behind(source), message));
        shard.engine.work(shard.now, true);
        std::mem::take(shard.engine.outbox())
    };

    let prefix = old.to.clone();
    let offer = Offer { attempt, prefix, terms: Vec::new(), holes: Vec::new(), kinds: Vec::new(), revision: None };
    let acceptance = send(&mut shard, BetweenShards::Offer(Box::new(offer))).into_iter().find_map(|it| match it {
        Outgoing::Shard(_, BetweenShards::Accept(_, acceptance)) => acceptance.ok(),
        _ => None,
    });
    let (mut expiry, floor) = (Expiry::default(), Floor { seq: 2, at: START_MS + 5000 });
    [START_MS, floor.at].into_iter().for_each(|at| expiry.note_call(at));
    let chunk = crate::message::Chunk {
        attempt,
        acceptance: acceptance.unwrap(),
        number: 0,
        batch: Default::default(),
        seal: Some(Seal { expiry, contexts: 0, dead_letters: 0, charges: Vec::new() }),
        floors: vec![(super::client_key(&old.caller, "c").to_vec().into(), floor)],
        last_old_call: None,
        first_incarnation: 0,
    };
    send(&mut shard, BetweenShards::Chunk(Box::new(chunk)));
    shard.wait(3 * WINDOW);
    let stamp = Some(Stamp { clock: 2, shard: source.0 });
    send(
        &mut shard,
        BetweenShards::Resolve(Box::new(Resolution {
            decided_ms: None,
            tenants: Default::default(),
            eras: None,
            attempt,
            stamp,
            apply: Vec::new(),
            remainder: None,
            revision: 0,
        })),
    );
    shard.settle();

    shard.now.unix_ms = floor.at;
    shard.fail_over();
    let outcome = shard.call(old);
    assert!(has_code(&outcome, ErrorCode::Expired), "{outcome:?}");
}

#[test]
fn a_new_leader_finds_the_records_that_an_ack_frees_at_other_homes() {
    let mut shard = cramped();
    let refused = fill(&mut shard, |seq| call("c", seq, 0, 900).to(seq % 3));
    shard.fail_over();
    shard.call(call("c", refused, refused - 1, 900).to(9));
    assert!(is_ok(&shard.call(call("c", refused, refused - 1, 900).to(9))));
    assert!(shard.stored_bytes() < 2000);
}

#[test]
fn a_subject_that_never_acknowledges_is_freed_by_time_and_no_sooner() {
    let mut shard = cramped();
    fill(&mut shard, |n| call(&format!("visitor{n}"), 1, 0, 900).to(n));
    shard.wait(WINDOW - Duration::from_secs(1));
    assert!(has_code(&shard.call(call("late", 1, 0, 0)), ErrorCode::Overloaded));
    shard.wait(WINDOW);
    assert!(is_ok(&shard.call(call("late", 1, 0, 0))));
}

#[test]
fn namesakes_in_other_roles_share_no_record() {
    // Either the date or the arguments tell their calls apart. Results of 20,000 bytes spill.
    for bytes in [1, 20_000] {
        check_namesakes(|seq, ack, role| call("shop", seq, ack, bytes).by("game", role).at(START_MS - role as u64));
        check_namesakes(|seq, ack, role| call("shop", seq, ack, bytes + role as usize).by("game", role).at(START_MS));
    }
}

fn check_namesakes(sent: impl Fn(u64, u64, Role) -> Sent) {
    let mut shard = roomy();
    let server = |seq| sent(seq, 0, Role::Server);
    let first = shard.call(server(1));
    for role in [Role::Player, Role::Operator] {
        let [own, taken, servers, acknowledging] =
            [sent(1, 0, role), sent(2, 0, role), server(2), sent(1001, 1000, role)].map(|it| shard.call(it));
        assert!(own != first && servers != taken);
        assert!([own, taken, servers, acknowledging].iter().all(is_ok));
    }
    assert_eq!(shard.call(server(1)), first);
    assert!(is_ok(&shard.call(server(3))));
}

#[test]
fn a_retry_under_another_role_is_not_applied_again() {
    // With results of 20,000 bytes, the second record spills. After 300 calls the shard knows which roles have records.
    for (bytes, earlier_calls) in [(10, 0), (20_000, 300)] {
        let mut shard = roomy();
        (0..earlier_calls).for_each(|seq| drop(shard.call(call("other", seq + 1, seq, 1))));
        let sent = |seq, role| call("phone", seq, 0, bytes).by("ada", role).at(START_MS);
        let first = [1, 2].map(|seq| shard.call(sent(seq, Role::Server)));
        for _ in 0..2 {
            for (seq, first) in (1..).zip(&first) {
                assert_eq!(&shard.call(sent(seq, Role::Operator)), first);
                let demoted = shard.call(sent(seq, Role::Player));
                assert!(matches!(demoted, Outcome::Error(error) if error.code == ErrorCode::Expired));
            }
            shard.fail_over();
        }
        assert!(is_ok(&shard.call(call("phone", 1, 0, 7).by("ada", Role::Player).at(START_MS))), "it is another call");
    }
}

/// Tiny pages make the tree deep, and have it split and shrink all the time.
#[test]
fn any_calls_acks_and_failovers_leave_exactly_the_records_that_are_wanted() {
    for seed in 0..30 {
        let mut random = Random(seed);
        let page_bytes = [100, 400, 3000][seed as usize % 3];
        let mut shard = Shard::new(RecordLimits { page_bytes, ..RecordLimits::default() }, WINDOW);
        let (mut outcomes, mut sizes) = (BTreeMap::new(), BTreeMap::new());
        let mut floors = [0; 12];
        for step in 0..1500 {
            let client = random.below(12) as usize;
            let seq = floors[client] + 1 + random.below(120);
            let ack = if random.below(40) == 0 { random.below(seq) } else { 0 };
            let size = if random.below(20) == 0 { 5000 } else { random.below(40) as usize };
            let size = *sizes.entry((client, seq)).or_insert(size);
            let outcome = shard.call(call(&client.to_string(), seq, ack, size));
            assert!(is_ok(&outcome));
            assert_eq!(*outcomes.entry((client, seq)).or_insert_with(|| outcome.clone()), outcome, "seed {seed}");
            floors[client] = floors[client].max(ack);
            if step % 200 == 0 {
                shard.fail_over();
            }
        }
        for ((client, seq), outcome) in outcomes {
            let again = shard.call(call(&client.to_string(), seq, 0, sizes[&(client, seq)]));
            assert!(again == outcome || (seq <= floors[client] && has_code(&again, ErrorCode::Expired)), "seed {seed}");
        }
        assert_eq!(find_wrong_account(SHARD, &shard.store), Ok(None));
        shard.wait(3 * WINDOW);
        assert_eq!(shard.stored_bytes(), 0, "seed {seed}");
    }
}

#[test]
fn a_backup_has_every_record_of_its_cut_though_they_are_acknowledged_meanwhile() {
    let mut shard = roomy();
    let make = |seq| call("c", seq, 0, if seq == 700 { 300_000 } else { 900 });
    let outcomes: Vec<_> = (1..=1000).map(|seq| shard.call(make(seq))).collect();
    let imports = shard.back_up(|shard| _ = shard.call(call("c", 1001, 1000, 0)));
    assert!(shard.stored_bytes() < 1000);

    let mut restored = roomy();
    restored.restore(&imports);
    assert!((1..=1000).map(|seq| restored.call(make(seq))).eq(outcomes));
    assert_eq!(find_wrong_account(SHARD, &restored.store), Ok(None));
}

#[test]
fn a_forgotten_call_stays_expired_after_a_restore_with_a_longer_window() {
    let mut shard = roomy();
    shard.call(call("c", 1, 0, 1));
    shard.wait(2 * WINDOW);
    let imports = shard.back_up(|_| {});

    let mut restored = Shard::new(shard.limits, 100 * WINDOW);
    restored.wait(2 * WINDOW);
    restored.restore(&imports);
    assert!(has_code(&restored.call(call("c", 1, 0, 1).at(START_MS)), ErrorCode::Expired));
    assert!(is_ok(&restored.call(call("c", 2, 0, 1))));
}

/// The shard has no record from the second of that call, since it was given up before it arrived.
#[test]
fn a_call_that_expired_by_an_ack_stays_expired_when_the_clock_goes_back() {
    let mut shard = roomy();
    let given_up = call("c", 1, 0, 1).at(START_MS);
    shard.wait(Duration::from_secs(2));
    assert!(is_ok(&shard.call(call("c", 2, 1, 1))));
    assert!(has_code(&shard.call(given_up.clone()), ErrorCode::Expired));
    shard.fail_over();
    shard.wait(2 * WINDOW);
    assert_eq!(shard.stored_bytes(), 0);

    shard.now.unix_ms = START_MS + 3000;
    shard.fail_over();
    let outcome = shard.call(given_up);
    assert!(has_code(&outcome, ErrorCode::Expired), "{outcome:?}");
}

#[test]
fn old_dates_from_one_client_do_not_expire_the_calls_of_others_after_a_clock_was_ahead() {
    let (mut shard, window_ms) = (roomy(), WINDOW.as_millis() as u64);
    let error_ms = 10 * window_ms;
    shard.now.unix_ms = 1_800_000_000_000 + error_ms;
    shard.fail_over();
    for seq in 1..=80 {
        assert!(is_ok(&shard.call(call(&format!("visitor{seq}"), 1, 0, 1))));
        shard.wait(WINDOW / 10);
    }
    shard.now.unix_ms -= error_ms;
    shard.fail_over();
    assert!(is_ok(&shard.call(call("honest", 1, 0, 1))));

    for doublings in 0..20 {
        let at = shard.now.unix_ms - ((2 * window_ms) << doublings);
        shard.call(call("hostile", 1, 0, 1).by("another", Role::Player).at(at));
    }
    let outcome = shard.call(call("honest", 2, 1, 1));
    assert!(is_ok(&outcome), "{outcome:?}");
}

#[test]
fn a_forgotten_call_from_the_future_is_not_applied_again_when_its_date_comes_after_a_restore() {
    let (mut shard, day) = (roomy(), Duration::from_secs(86_400));
    shard.now.unix_ms += day.as_millis() as u64;
    shard.fail_over();
    let at = shard.now.unix_ms;
    assert!(is_ok(&shard.call(call("c", 1, 0, 1))));
    shard.wait(3 * WINDOW);
    assert_eq!(shard.stored_bytes(), 0);
    let imports = shard.back_up(|_| {});

    let mut restored = roomy();
    restored.restore(&imports);
    assert!(is_ok(&restored.call(call("other", 1, 0, 1))));
    restored.pass(day);
    assert!(has_code(&restored.call(call("c", 1, 0, 1).at(at)), ErrorCode::Expired));
}

#[test]
fn a_restore_goes_on_when_its_backup_expires_the_present() {
    let (mut shard, day) = (roomy(), Duration::from_secs(86_400));
    shard.now.unix_ms += day.as_millis() as u64;
    shard.fail_over();
    assert!(is_ok(&shard.call(call("c", 1, 0, 1))));
    shard.wait(3 * WINDOW);
    let imports = shard.back_up(|_| {});

    let mut restored = roomy();
    restored.pass(day);
    restored.restore(&imports);
    restored.operate(backup::WAKE, &[Path::root()]);
    assert!(has_code(&restored.call(call("c", 1, 0, 1)), ErrorCode::Expired));
    let late = call("late", 1, 0, 0).by("admin", Role::Operator).at(START_MS);
    assert!(has_code(&restored.call(Sent { event: backup::WAKE, ..late }), ErrorCode::Expired));
}

#[test]
fn a_long_value_is_logged_only_twice_when_it_is_restored() {
    let (stretch, stretches) = (vec![7; 128 << 10], 32);
    let imports = (1..=stretches).map(|number| {
        let fragment = crate::backup::Fragment { key: &[0, 0x80, 0, 0], value: &stretch, is_last: number == stretches };
        let cells = crate::state::layout::encode(&fragment).into_vec().into();
        let part = Part { context: Path::root(), exists: false, sleeps: false, cells };
        Import { stamp: Stamp::default(), at: None, stopped_at: None, parts: vec![part], restore: Restore::default() }
    });
    let mut shard = roomy();
    shard.restore(&Vec::from_iter(imports));
    let bytes = stretches * stretch.len();
    assert_eq!(shard.store.pages.borrow()[&b"/"[..]].get(&[0, 0x80, 0, 0]).map(<[u8]>::len), Some(bytes));
    assert!(shard.logged_bytes < 3 * bytes, "{} bytes were logged", shard.logged_bytes);
}

/// The cells are as a release of layout 1 backed them up, after the calls 5, 6 and 38 of the client `c` of the subject
/// `s`. The first acknowledged all before it.
#[test]
fn the_records_of_a_backup_without_roles_serve_every_role() {
    let record = |seq: u8| [seq, 0xc0, 0x84, 0x3d, seq, 1, 0, 1, seq];
    let head = [&[4, 0xc0, 0x84, 0x3d, 1, 1][..], &record(5)].concat();
    let cells: [(&[u8], &[u8]); 3] = [
        (b"\x10??s\xffc", &head),
        (b"\x12\x10??s\xffc\xff\0\0\0\0\0\0\0\x26", &record(38)),
        (b"\x12\x10??s\xffc\xff\x06", &record(6)),
    ];
    let cells = cells.map(|(key, value)| [&[key.len() as u8], key, &[value.len() as u8], value, &[1]].concat());
    let part = Part { context: Path::root(), exists: false, sleeps: false, cells: cells.concat().into() };
    let mut shard = roomy();
    let parts = loom_upgrade::BackupUpgrade::new(1, 0).unwrap().convert(vec![part]).unwrap().concat();
    shard.restore(&[Import {
        stamp: Stamp::default(),
        at: None,
        stopped_at: None,
        parts,
        restore: Restore::default(),
    }]);

    for role in [Role::Player, Role::Server, Role::Operator] {
        for seq in [5, 6, 38] {
            let result = Payload { encoding: Encoding::Binary, bytes: vec![seq as u8] };
            assert_eq!(
                shard.call(call("c", seq, 0, 0).by("s", role)),
                Outcome::Ok(Stamp { clock: seq, shard: 1 }, result)
            );
        }
        assert!(has_code(&shard.call(call("c", 4, 0, 0).by("s", role)), ErrorCode::Expired));
        assert!(is_ok(&shard.call(call("c", 39, 38, 0).by("s", role))));
    }
    shard.check_steps_and_accounts();
}

#[test]
fn many_players_together_are_bounded_and_the_largest_are_refused_first() {
    const ROOM: usize = 2 << 20;
    let limit = |shard: &mut Shard| {
        shard.engine.handle_log_limits(crate::LogLimits { players_record_bytes: ROOM, ..crate::LogLimits::NONE });
    };
    let greedy = |player: u64, seq| call("c", seq, 0, 1000).by(&format!("greedy{player}"), Role::Player).to(player);
    let mut shard = cramped();
    limit(&mut shard);
    let first = shard.call(greedy(0, 1));
    for player in 0..40 {
        fill(&mut shard, |seq| greedy(player, seq));
        if player % 10 == 9 {
            shard.fail_over();
            limit(&mut shard);
        }
        // These acknowledge, and are served all along.
        for seq in 1..=10 {
            let sent = call("c", 10 * player + seq, 10 * player + seq - 1, 1000).by("modest", Role::Player);
            assert!(is_ok(&shard.call(sent)));
        }
    }
    assert!(shard.stored_bytes() < ROOM, "{} bytes of records", shard.stored_bytes());
    assert!(is_ok(&shard.call(call("c", 1, 0, 1000).by("newcomer", Role::Player))));
    assert!((1..=200).all(|seq| is_ok(&shard.call(call("c", seq, 0, 1000).by("shop", Role::Server)))));
    assert_eq!(shard.call(greedy(0, 1)), first, "nothing is forgotten early");
    assert_eq!(find_wrong_account(SHARD, &shard.store), Ok(None));

    shard.wait(3 * WINDOW);
    assert!(fill(&mut shard, |seq| greedy(99, seq)) > 75, "the room comes back");
}

fn with_room_for_players(capacity_bytes: usize) -> Shard {
    let mut shard = roomy();
    shard.engine.handle_log_limits(crate::LogLimits { players_record_bytes: capacity_bytes, ..crate::LogLimits::NONE });
    shard
}

#[test]
fn an_ack_frees_other_homes_when_other_players_have_lowered_the_bound() {
    let mut shard = with_room_for_players(2 << 20);
    let honest = |seq: u64| call("c", seq, seq - 1, 10_000).by("honest", Role::Player).to(seq % 12);
    let mut seq = 0;
    for player in 0..24 {
        // Each call is at another home than the last, and acknowledges all before it.
        for _ in 0..3 {
            seq += 1;
            let is_served = (0..3).any(|_| {
                shard.wait(Duration::from_millis(200));
                is_ok(&shard.call(honest(seq)))
            });
            assert!(is_served, "call {seq} is refused, beside {player} players who never acknowledge");
        }
        fill(&mut shard, |seq| call("c", seq, 0, 4000).by(&format!("greedy{player}"), Role::Player));
    }
    assert_eq!(find_wrong_account(SHARD, &shard.store), Ok(None));
}

#[test]
fn many_servers_together_are_bounded() {
    let mut shard = Shard::new(RecordLimits { server_bytes: 100 << 10, ..RecordLimits::default() }, WINDOW);
    // That is a quarter of the shard's part of the disk.
    shard.engine.handle_log_limits(crate::LogLimits { players_record_bytes: 512 << 10, ..crate::LogLimits::NONE });
    for server in 0..30 {
        fill(&mut shard, |seq| call("c", seq, 0, 4000).by(&format!("server{server}"), Role::Server));
    }
    assert!(shard.stored_bytes() < 2 << 20, "servers' records take {} bytes", shard.stored_bytes());
    assert!(is_ok(&shard.call(call("c", 1, 0, 4000).by("admin", Role::Operator))));
    assert!(is_ok(&shard.call(call("c", 1, 0, 4000).by("ada", Role::Player))));
}

#[test]
fn a_lone_server_that_acknowledges_at_ever_other_homes_is_never_refused_for_the_room() {
    let mut shard = Shard::new(RecordLimits::default(), WINDOW);
    shard.engine.handle_log_limits(crate::LogLimits { players_record_bytes: 512 << 10, ..crate::LogLimits::NONE });
    // It has 50 calls open at a time, and each acknowledges the rounds before.
    for round in 0..100 {
        let calls = (1..=50).map(|n| 50 * round + n).map(|seq| call("c", seq, 50 * round, 1000).to(seq));
        calls.for_each(|sent| shard.send(sent.by("shop", Role::Server)));
        assert_eq!(shard.settle().iter().filter(|it| is_ok(it)).count(), 50, "in round {round}");
        shard.wait(Duration::from_millis(50));
    }
    assert!(shard.stored_bytes() < 3 * (512 << 10), "its records take {} bytes", shard.stored_bytes());
    assert_eq!(find_wrong_account(SHARD, &shard.store), Ok(None));
}

#[test]
fn very_many_players_who_never_acknowledge_keep_no_other_out() {
    let mut shard = with_room_for_players(256 << 10);
    assert!(is_ok(&shard.call(call("c", 1, 0, 1).by("honest", Role::Player))));
    for player in 0..200 {
        shard.call(call("c", 1, 0, 2000).by(&format!("greedy{player}"), Role::Player));
    }
    let outcome = shard.call(call("c", 2, 1, 1).by("honest", Role::Player));
    assert!(is_ok(&outcome), "a player who acknowledges gets {outcome:?}");
}

/// Players with ever smaller results take all that they can get.
fn use_up_the_players_room(shard: &mut Shard) {
    for (player, bytes) in [20_000, 2000, 200, 1].into_iter().flat_map(|bytes| [bytes; 100]).enumerate() {
        shard.call(call("c", 1, 0, bytes).by(&format!("greedy{player}"), Role::Player));
    }
}

#[test]
fn a_player_who_acknowledges_keeps_his_place_in_a_room_that_is_used_up() {
    let mut shard = with_room_for_players(256 << 10);
    let honest = |seq: u64, bytes| call("c", seq, seq - 1, bytes).by("honest", Role::Player);
    assert!(is_ok(&shard.call(honest(1, 1000))));
    use_up_the_players_room(&mut shard);
    assert!((2..50).all(|seq| is_ok(&shard.call(honest(seq, 1000)))));
    assert!(has_code(&shard.call(honest(50, 100_000)), ErrorCode::Overloaded));
    assert_eq!(find_wrong_account(SHARD, &shard.store), Ok(None));
}

#[test]
#[should_panic(expected = "known-3")]
fn a_newcomer_is_served_in_a_room_that_is_used_up() {
    let mut shard = with_room_for_players(256 << 10);
    use_up_the_players_room(&mut shard);
    let outcome = shard.call(call("c", 1, 0, 1).by("newcomer", Role::Player));
    assert!(is_ok(&outcome), "known-3: {outcome:?}");
}

#[test]
fn results_as_large_as_the_room_keep_no_other_out() {
    let mut shard = with_room_for_players(256 << 10);
    let large = |player: &str| call("c", 1, 0, 300_000).by(player, Role::Player);
    assert!(is_ok(&shard.call(large("first"))));
    assert!(has_code(&shard.call(large("second")), ErrorCode::Overloaded));
    assert!(is_ok(&shard.call(call("c", 1, 0, 1000).by("newcomer", Role::Player))));
    assert!(is_ok(&shard.call(call("c", 2, 1, 1).by("first", Role::Player))));
    assert!(is_ok(&shard.call(large("second"))));
}

/// How many of 200 calls with results of a kilobyte are served.
fn served_in_a_row(acknowledges: bool) -> usize {
    let mut shard = cramped();
    (1..=200).filter(|&seq| is_ok(&shard.call(call("c", seq, if acknowledges { seq - 1 } else { 0 }, 1000)))).count()
}

#[test]
fn a_subject_that_acknowledges_is_served_beyond_its_bound() {
    assert_eq!(served_in_a_row(true), 200);
}

/// The protocol says that `ack` is optional.
#[test]
#[should_panic(expected = "ack-1")]
fn a_subject_that_never_acknowledges_is_served_beyond_its_bound() {
    let served = served_in_a_row(false);
    assert!(served > 75, "only {served} calls were served within the bound");
    assert_eq!(served, 200, "ack-1: it is refused until its records expire");
}

#[test]
fn an_id_answers_only_its_own_call_also_after_a_failover_and_a_restore() {
    // With results of 20,000 bytes, the second record spills into a cell of its own.
    for bytes in [10, 20_000] {
        let mut shard = Shard::new(RecordLimits::default(), WINDOW);
        let first = [1, 2].map(|seq| shard.call(call("c", seq, 0, bytes)));
        let check = |shard: &mut Shard| {
            shard.pass(Duration::from_secs(1));
            for (seq, first) in (1..).zip(&first) {
                let args = Payload { encoding: Encoding::Json, bytes: format!(" {bytes} ").into() };
                assert_eq!(&shard.call(Sent { args, ..call("c", seq, 0, 0) }), first);
                assert_eq!(shard.call(call("c", seq, 0, 55)), crate::refuse_reused_id().into());
                let other_event = Sent { event: "write", ..call("c", seq, 0, bytes) };
                assert_eq!(shard.call(other_event), crate::refuse_reused_id().into());
            }
        };
        check(&mut shard);
        shard.fail_over();
        check(&mut shard);
        let (imports, mut restored) = (shard.back_up(|_| {}), Shard::new(RecordLimits::default(), WINDOW));
        restored.restore(&imports);
        check(&mut restored);
    }
}

#[test]
fn records_of_earlier_formats_answer_their_retries_and_no_other_call() {
    let answers = |digest: &[u8], args: &str, at| {
        let bytes = [&3u64.to_le_bytes()[..], &4u64.to_le_bytes(), digest, b"result"].concat();
        let mut stored = Vec::new();
        loom_pages::Series::default().encode(&mut stored);
        loom_pages::SeriesItem { number: 1, time: 2, bytes: &bytes }.encode(&mut stored);
        let record = super::parse_spilled(&stored).unwrap();
        let args = Payload { encoding: Encoding::Json, bytes: args.into() };
        let call = Call { client: "c".into(), seq: 1, at, ack: 0, to: Path::root(), event: "pay".into(), args };
        let former_value = &|| super::CallDigest::former_value(&call.to, &call.event, &call.args);
        let seeker = super::Seeker { call: (&call).into(), ignores_form: &|| true, former_value };
        let known = super::read_record(record, Some(seeker));
        let result = Payload { encoding: Encoding::Binary, bytes: b"result".to_vec() };
        matches!(known, Ok(super::Known::Outcome(it)) if it == Outcome::Ok(Stamp { clock: 3, shard: 4 }, result))
    };
    let (none, short, args) = ([0], [2, 162, 79, 104, 10], r#"{"a":[null,true,1,-1,0.5,"b"]}"#);
    assert!(answers(&none, args, 2) && !answers(&none, "{}", 5));
    assert!(answers(&short, args, 2) && answers(&short, args, 5) && !answers(&short, "{}", 2));

    // What a build of data format 10 has stored for these.
    let stored = [
        (r#"{"a":1e20}"#, 247531048254193077_u64, 0_u64),
        (r#"{"a":9.223372036854776e18}"#, 11376907670481433378, 0),
        (r#"{"a":-1.5e30,"b":100000000000000000000}"#, 18198815283349209227, 7265358620504827472),
        (r#"{"a":{"b":null},"c":[{"d":null}]}"#, 14421614518642053642, 13604484528387644403),
        (r#"{"a":1e300}"#, 15801929643798980070, 0),
    ];
    for (args, value, form) in stored {
        let digest = [&[12][..], &value.to_le_bytes(), &form.to_le_bytes()].concat();
        assert!(answers(&digest, args, 2) && !answers(&digest, r#"{"a":2e20}"#, 2), "{args}");
    }
}
