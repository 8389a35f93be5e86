//! Crowds of subscribers that resume at once, which the simulator's few don't resemble.

mod disorder;

use loom_protocol::Stamp;
use loom_units::{HEARTBEAT, NodeId, Term};

use super::*;
use crate::gateway::fixture::{FakeLane, NODE, SHARD};
use crate::network::packet::{Envelope, LeaderInfo};

/// The root has emitted the outputs before this one, and keeps them all.
const NEXT: u64 = 2001;
const OUTPUTS_PER_FEED: u64 = 1000;

/// A gateway, and the shard that answers it.
struct Bench {
    subscriptions: Subscriptions,
    lane: FakeLane,
    existence: Existence,
    outputs_per_feed: u64,
    /// Every output, as it is stored.
    output: Vec<u8>,
    /// How many outputs have been charged for.
    charged: u64,
    /// What the first connection has been charged beside, in bytes.
    charged_bytes: usize,
    /// The number that each connection awaits.
    awaited: HashMap<ConnectionId, u64>,
}

impl Bench {
    fn new() -> Self {
        let mut lane = FakeLane::new();
        lane.router.hear(Moment(0), SHARD, NODE);
        Self {
            subscriptions: Subscriptions::new(0, 512 << 20),
            lane,
            existence: Existence::Exists,
            outputs_per_feed: OUTPUTS_PER_FEED,
            output: Vec::new(),
            charged: 0,
            charged_bytes: 0,
            awaited: HashMap::default(),
        }
    }

    fn resume(&mut self, from: u64) -> ConnectionId {
        let connection = ConnectionId(self.awaited.len() as u64);
        self.awaited.insert(connection, from);
        self.subscriptions.subscribe(
            Moment(0),
            (connection, Default::default()),
            Path::root(),
            Start { from: Some(from), ..Start::default() },
        );
        connection
    }

    /// Answers the gateway's next question, and returns how many messages that made it send.
    fn round_trip(&mut self) -> usize {
        let (clients, mut asked) = (&mut ClientOutbox::default(), VecDeque::new());
        self.subscriptions.poll(&mut self.lane.uplink(Moment(0)), clients);
        self.lane.outbox.take_local(&mut asked);
        assert!(asked.len() <= 1);
        if let Some(Envelope::FromGateway(_, FromGateway::Watch(watch))) = asked.pop_front() {
            let (Watch { context, token, from, .. }, output) = (*watch, (Stamp::default(), self.output.clone().into()));
            let first = from.unwrap_or(NEXT);
            let outputs = vec![output; (NEXT - first).min(self.outputs_per_feed) as usize];
            let existence = self.existence.clone();
            let incarnation = Incarnation { number: 0, first: 0, end: None };
            let feed =
                Feed { context, token, current: 0, existence, incarnation, oldest: 1, next: NEXT, first, outputs };
            self.subscriptions.handle_feed(&self.lane.uplink(Moment(0)), clients, feed);
        }
        self.charged += clients.replayed();
        self.charged_bytes += clients.charged(ConnectionId(0));
        clients.spell_out_deliveries();
        for (connection, message) in clients.messages() {
            if let NodeMessage::Output(output) = message {
                assert_eq!(self.awaited.insert(*connection, output.n + 1), Some(output.n));
            }
        }
        clients.len()
    }

    fn all_have_caught_up(&self) -> bool {
        self.awaited.values().all(|&n| n == NEXT)
    }
}

/// The second in which a subscriber is disconnected, if its shard answers no question for half a minute. The node that led it
/// `says` in each second in which term it leads, and whether it serves.
fn disconnected_in(leader: NodeId, says: impl Fn(u64) -> Option<(Term, bool)>) -> Option<u64> {
    let members = Vec::from_iter((1..=5).map(NodeId));
    let info = |(term, serving)| LeaderInfo { shard: SHARD, term, serving, members: members.clone(), map: None };
    let (mut bench, mut clients) = (Bench::new(), ClientOutbox::default());
    bench.resume(NEXT);
    bench.lane.router.handle_leader_info(Moment(0), leader, info((Term(1), true)));
    (0..).map(|beat| beat * HEARTBEAT).take_while(|time| time.as_secs() < 30).find_map(|time| {
        let now = Moment(0) + time;
        bench.subscriptions.poll(&mut bench.lane.uplink(now), &mut clients);
        bench.lane.poll_router(now);
        let is_asked = bench.lane.router.silent_for(now, SHARD) >= HEARTBEAT;
        if let Some(word) = says(time.as_secs()).filter(|_| is_asked) {
            bench.lane.router.handle_leader_info(now, leader, info(word));
        }
        clients.closes_any().then_some(time.as_secs())
    })
}

#[test]
fn subscribers_stay_while_a_leader_in_reach_is_slow_to_commit_or_to_start() {
    assert_eq!(disconnected_in(NodeId(2), |_| Some((Term(1), true))), None);
    assert_eq!(disconnected_in(NodeId(2), |_| Some((Term(2), false))), None);
}

#[test]
fn subscribers_are_sent_elsewhere_once_no_leader_is_in_reach() {
    assert_eq!(disconnected_in(NodeId(2), |_| None), Some(3));
    assert_eq!(disconnected_in(NodeId(2), |_| Some((Term::NONE, false))), Some(3));
    assert_eq!(disconnected_in(NODE, |_| Some((Term(1), true))), Some(3), "it is cut off together with its leader");
    assert_eq!(disconnected_in(NodeId(2), |second| (second < 10).then_some((Term(1), true))), Some(12));
    assert_eq!(disconnected_in(NodeId(2), |second| (second < 10).then_some((Term(2), false))), Some(12));
}

/// Lets so many seconds pass without an answer, and returns how many questions were sent.
fn questions_in(bench: &mut Bench, clients: &mut ClientOutbox, seconds: std::ops::Range<u32>) -> usize {
    let mut questions = 0;
    for now in (10 * seconds.start..10 * seconds.end).map(|beat| Moment(0) + beat * HEARTBEAT) {
        bench.subscriptions.poll(&mut bench.lane.uplink(now), clients);
        bench.lane.poll_router(now);
        let mut sent = VecDeque::new();
        bench.lane.outbox.take_local(&mut sent);
        questions += sent.iter().filter(|envelope| matches!(envelope, Envelope::FromGateway(..))).count();
    }
    questions
}

#[test]
fn a_shard_that_has_failed_is_asked_again_only_once_it_is_heard_or_has_a_new_leader() {
    let (mut bench, clients) = (Bench::new(), &mut ClientOutbox::default());
    bench.resume(NEXT);
    assert_eq!(questions_in(&mut bench, clients, 0..20), 3);
    bench.subscriptions.handle_change(Moment(0) + Duration::from_secs(20), SHARD);
    assert_eq!(questions_in(&mut bench, clients, 20..30), 1);
    bench.lane.router.hear(Moment(0) + Duration::from_secs(30), SHARD, NODE);
    assert_eq!(questions_in(&mut bench, clients, 30..40), 3);
}

#[test]
fn a_guided_subscriber_keeps_its_connection_through_a_silence_unless_it_has_been_served() {
    for was_served in [false, true] {
        let (mut bench, clients) = (Bench::new(), &mut ClientOutbox::default());
        let addressee = Addressee::of(&loom_protocol::Caller::new("ada", loom_protocol::Role::Player), true);
        bench.subscriptions.subscribe(Moment(0), (ConnectionId(1), addressee), Path::root(), Start::default());
        if was_served {
            bench.round_trip();
        }
        questions_in(&mut bench, clients, 0..3);
        assert!(!clients.closes_any() && clients.len() == 0);
        questions_in(&mut bench, clients, 3..6);
        let is_put_off =
            matches!(clients.messages(), [(_, NodeMessage::Error { error, .. })] if error.code.is_retryable());
        assert_eq!((clients.closes_any(), is_put_off), (was_served, !was_served));
        assert_eq!(bench.subscriptions.count_at(&Path::root()), usize::from(was_served));
    }
}

#[test]
fn the_answer_to_a_resumption_brings_outputs() {
    let mut bench = Bench::new();
    bench.resume(NEXT - 5);
    bench.round_trip();
    assert!(bench.all_have_caught_up());
}

#[test]
fn one_far_behind_is_not_starved_by_others_who_keep_resuming() {
    let mut bench = Bench::new();
    let straggler = bench.resume(1);
    for behind in 1..=10 {
        bench.resume(NEXT - behind);
        bench.round_trip();
    }
    assert_eq!(bench.awaited[&straggler], NEXT);
}

#[test]
fn one_just_behind_is_not_starved_by_others_who_keep_starting_over() {
    let mut bench = Bench::new();
    bench.resume(1);
    let prompt = bench.resume(NEXT - 1);
    for _ in 0..2 {
        bench.resume(1);
        bench.round_trip();
    }
    assert_eq!(bench.awaited[&prompt], NEXT);
}

#[test]
fn one_who_is_behind_a_lagging_crowd_has_every_second_turn() {
    let mut bench = Bench::new();
    (0..3).for_each(|_| _ = bench.resume(OUTPUTS_PER_FEED / 2));
    let straggler = bench.resume(1);
    (0..2).for_each(|_| _ = bench.round_trip());
    assert_eq!(bench.awaited[&straggler], 1 + OUTPUTS_PER_FEED);
}

#[test]
fn groups_that_are_behind_become_one() {
    let mut bench = Bench { outputs_per_feed: 100, ..Bench::new() };
    [1001, 801, 601].into_iter().for_each(|from| _ = bench.resume(from));
    // Apart, they would need 36 answers.
    (0..24).for_each(|_| _ = bench.round_trip());
    assert!(bench.all_have_caught_up());
}

#[test]
fn whoever_has_the_turn_is_served_before_the_crowd() {
    let mut bench = Bench::new();
    let first = bench.resume(NEXT - OUTPUTS_PER_FEED);
    (0..500).for_each(|_| _ = bench.resume(NEXT - OUTPUTS_PER_FEED));
    bench.round_trip();
    assert_eq!(bench.awaited[&first], NEXT);
}

#[test]
fn a_crowd_at_different_places_shares_round_trips() {
    let mut bench = Bench::new();
    (0..200).for_each(|count| _ = bench.resume(NEXT - 1 - count * 37 % 200));
    (0..20).for_each(|_| _ = bench.round_trip());
    assert!(bench.all_have_caught_up());
}

#[test]
fn a_crowd_far_behind_catches_up_in_short_turns() {
    let mut bench = Bench::new();
    (0..500).for_each(|_| _ = bench.resume(1));
    (0..200).for_each(|_| assert!(bench.round_trip() < 10_000));
    assert!(bench.all_have_caught_up());
}

/// A node counts and revokes subscriptions by this list, while the refusal may not have reached its session yet.
#[test]
fn a_subscription_that_is_made_again_as_its_refusal_leaves_is_counted_and_can_be_revoked() {
    let mut bench = Bench::new();
    bench.existence = Existence::Missing(None);
    let connection = bench.resume(NEXT);
    assert_eq!(bench.round_trip(), 1);
    bench.existence = Existence::Exists;
    bench.subscriptions.subscribe(Moment(0), (connection, Default::default()), Path::root(), Start::default());
    bench.round_trip();
    assert_eq!(bench.subscriptions.of(connection).map(HashSet::len), Some(1));

    let mut clients = ClientOutbox::default();
    bench.subscriptions.revoke(&mut clients, connection, &CallError::new(ErrorCode::Unauthorized, ""));
    assert!(matches!(clients.messages(), [(_, NodeMessage::Ended { .. })]));
    assert!(bench.subscriptions.topics.is_empty());
}

/// A connection learns that it is congested only after a turn, and is dropped if one turn brings it 64 MiB.
#[test]
fn one_far_behind_on_many_contexts_gets_all_outputs_and_few_in_any_turn() {
    const CONTEXTS: u64 = 100;
    const BEHIND: u64 = 200;
    const OUTPUT_BYTES: usize = 1000;
    let Bench { mut subscriptions, mut lane, .. } = Bench::new();
    let mut awaited = HashMap::default();
    for name in 0..CONTEXTS {
        let context: Path = format!("/hall:{name}").parse().unwrap();
        awaited.insert(context.clone(), 1);
        subscriptions.subscribe(
            Moment(0),
            (ConnectionId(1), Default::default()),
            context,
            Start { from: Some(1), ..Start::default() },
        );
    }
    let mut read = 0;
    for _ in 0..100 {
        let (clients, mut asked) = (&mut ClientOutbox::default(), VecDeque::new());
        subscriptions.poll(&mut lane.uplink(Moment(0)), clients);
        lane.outbox.take_local(&mut asked);
        for envelope in asked {
            let Envelope::FromGateway(_, FromGateway::Watch(watch)) = envelope else { continue };
            let (first, next) = (watch.from.unwrap(), BEHIND + 1);
            let count = (next - first).min((256usize << 10).div_ceil((watch.rivals + 1) * OUTPUT_BYTES) as u64);
            let outputs = vec![(Stamp::default(), vec![0; OUTPUT_BYTES].into()); count as usize];
            read += count;
            let Watch { context, token, .. } = *watch;
            let (existence, incarnation) = (Existence::Exists, Incarnation { number: 0, first: 0, end: None });
            let feed = Feed { context, token, current: 0, existence, incarnation, oldest: 1, next, first, outputs };
            subscriptions.handle_feed(&lane.uplink(Moment(0)), clients, feed);
        }
        clients.spell_out_deliveries();
        assert!(clients.len() * OUTPUT_BYTES < 4 << 20, "one turn has {} messages", clients.len());
        for (_, message) in clients.messages() {
            if let NodeMessage::Output(output) = message {
                assert_eq!(awaited.insert(output.context.clone(), output.n + 1), Some(output.n));
            }
        }
    }
    assert!(awaited.values().all(|&n| n == BEHIND + 1));
    assert!(read < 2 * CONTEXTS * BEHIND, "the shard has read {read} outputs, most of them in vain");
}

/// An answer has at least one output, however many others are being read.
#[test]
fn large_outputs_of_many_contexts_are_not_read_again_and_again() {
    const CONTEXTS: usize = 200;
    let Bench { mut subscriptions, mut lane, .. } = Bench::new();
    for name in 0..CONTEXTS {
        let context = format!("/hall:{name}").parse().unwrap();
        subscriptions.subscribe(
            Moment(0),
            (ConnectionId(1), Default::default()),
            context,
            Start { from: Some(1), ..Start::default() },
        );
    }
    let (mut read, mut delivered) = (0, 0);
    for round in 0..100 {
        let (now, clients, mut asked) = (Moment(0) + round * PAUSE, &mut ClientOutbox::default(), VecDeque::new());
        subscriptions.poll(&mut lane.uplink(now), clients);
        lane.outbox.take_local(&mut asked);
        for envelope in asked {
            let Envelope::FromGateway(_, FromGateway::Watch(watch)) = envelope else { continue };
            let Watch { context, token, from, .. } = *watch;
            let (first, next) = (from.unwrap_or(2), 2);
            let outputs = Vec::from_iter((first..next).map(|_| (Stamp::default(), vec![0; 500_000].into())));
            read += outputs.len();
            let (existence, incarnation) = (Existence::Exists, Incarnation { number: 0, first: 0, end: None });
            let feed = Feed { context, token, current: 0, existence, incarnation, oldest: 1, next, first, outputs };
            subscriptions.handle_feed(&lane.uplink(now), clients, feed);
        }
        clients.spell_out_deliveries();
        delivered += clients.messages().iter().filter(|(_, message)| matches!(message, NodeMessage::Output(_))).count();
    }
    assert_eq!(delivered, CONTEXTS);
    assert!(read < 3 * CONTEXTS, "the shard has read {read} outputs, most of them in vain");
}

#[test]
fn a_player_is_charged_only_for_the_past_outputs_that_it_gets() {
    for (receiver, charged) in [("ada", 5), ("bob", 0)] {
        let mut bench = Bench { output: loom_protocol::receivers::Receivers::join([receiver], &[]), ..Bench::new() };
        let ada = Addressee::of(&loom_protocol::Caller::new("ada", loom_protocol::Role::Player), false);
        let start = Start { from: Some(NEXT - 5), ..Start::default() };
        bench.awaited.insert(ConnectionId(0), NEXT - 5);
        bench.subscriptions.subscribe(Moment(0), (ConnectionId(0), ada), Path::root(), start);
        bench.round_trip();
        assert_eq!(bench.charged, charged);
    }
}

#[test]
fn old_outputs_for_other_players_are_charged_too() {
    let mut bench = Bench::new();
    bench.output = loom_protocol::receivers::Receivers::join(["ada"], &[0; 100]);
    let eve = Addressee::of(&loom_protocol::Caller::new("eve", loom_protocol::Role::Player), false);
    let start = Start { from: Some(1), ..Start::default() };
    bench.subscriptions.subscribe(Moment(0), (ConnectionId(0), eve), Path::root(), start);
    (0..10).for_each(|_| _ = bench.round_trip());
    assert!(bench.charged == 0 && bench.charged_bytes > 2000 * 50, "{}", bench.charged_bytes);
}
