//! One search for a shard's leader: when its replicas are asked, and what their answers show.

use std::time::Duration;

use loom_cluster::Directory;
use loom_units::{HEARTBEAT, Liveness, Moment, NodeId, Silence, Try};

/// The replicas tell of a new leader for 3 s after they were asked, so a long search need not ask more often.
const SLOWEST_ROUNDS: Duration = Duration::from_secs(2);
/// Nor need a search whose replicas have answered ask more often than this. It does so only in case their word gets lost.
const REMINDERS: Duration = Duration::from_millis(500);

/// A lane may raise a few false alarms at once, and then one in this time.
const FALSE_ALARM_PRICE: Duration = Duration::from_secs(1);
const FALSE_ALARMS_IN_A_BURST: u32 = 4;
/// After more, its searches ask all replicas this much later. That is still before any silent leader is replaced. Half way there they
/// ask one for the map, which calls with stale routes wait for.
const WARY_DELAY: Duration = Duration::from_millis(200);

/// Counts the searches that found the old leader, which was only slow. They are prompt and so free, but load what is slow already.
#[derive(Default)]
pub(super) struct FalseAlarms {
    paid_at: Moment,
}

impl FalseAlarms {
    /// The search has ended with a word from the leader that it began with.
    #[inline]
    pub(super) fn note(&mut self, now: Moment, search: &Search) {
        if search.rounds > 0 || now - search.began > HEARTBEAT {
            let most = now + FALSE_ALARM_PRICE * 2 * FALSE_ALARMS_IN_A_BURST;
            self.paid_at = most.min(self.paid_at.max(now) + FALSE_ALARM_PRICE);
        }
    }

    /// How much longer than a [`HEARTBEAT`] a new search waits before it asks all replicas.
    #[inline]
    pub(super) fn delay(&self, now: Moment) -> Duration {
        if self.paid_at - now > FALSE_ALARM_PRICE * FALSE_ALARMS_IN_A_BURST { WARY_DELAY } else { Duration::ZERO }
    }
}

/// A time in which a shard has owed an answer without a sign of its engine.
pub(super) struct Search {
    pub(super) engine: Liveness,
    pub(super) began: Moment,
    /// See [`FalseAlarms::delay`]. The replicas' answers are late only so much later.
    pub(super) delay: Duration,
    /// When a leader last answered that has no engine yet.
    pub(super) starting_at: Option<Moment>,
    /// How long the silence was when the router last looked.
    pub(super) silence: Duration,
    /// When the next round is wanted, and whether something has happened since the last that nobody has been asked about.
    round_at: Moment,
    has_news: bool,
    pub(super) rounds: usize,
    /// How many replicas were asked in the latest round, and how long the silence was by then.
    asked: usize,
    silence_when_asked: Duration,
    pub(super) has_asked_for_map: bool,
    pub(super) answered: Vec<NodeId>,
    /// The node that the latest round has probed, until its echo comes.
    pub(super) probed: Option<NodeId>,
}

/// The latest time that a shard's replicas were asked. Its answers may come after the search has ended.
#[derive(Default)]
pub(super) struct Round {
    at: Moment,
    paid_as: Option<Try>,
    /// How many answers make a majority, and how many have come.
    majority: usize,
    answers: usize,
    /// Those that answered within a [`HEARTBEAT`].
    prompt: Vec<NodeId>,
}

impl Search {
    pub(super) fn since(now: Moment) -> Self {
        Self {
            engine: Liveness::heard_at(now),
            began: now,
            delay: Duration::ZERO,
            starting_at: None,
            silence: Duration::ZERO,
            round_at: now,
            has_news: true,
            rounds: 0,
            asked: 0,
            silence_when_asked: Duration::ZERO,
            has_asked_for_map: false,
            answered: Vec::new(),
            probed: None,
        }
    }

    /// The lead may have changed, so a round is wanted however long the search has lasted.
    pub(super) fn note_news(&mut self, now: Moment) {
        (self.round_at, self.has_news) = (now, true);
    }

    /// Whether a round is wanted after the `last`. The replicas that have answered that will tell of a new leader unasked.
    pub(super) fn wants_round(&self, now: Moment, last: &Round) -> bool {
        let is_answered = !self.has_news && last.answers >= last.majority && now - last.at < REMINDERS;
        now >= self.round_at && (!is_answered || self.lacks_map() || self.has_become_late())
    }

    /// Whether its next round is the first to probe for a detour.
    fn has_become_late(&self) -> bool {
        self.silence_when_asked < Silence::Late.after() && self.silence >= Silence::Late.after()
    }

    /// When to look again: at the `usual` time, or just as the shard becomes late.
    pub(super) fn next_look(&self, now: Moment, usual: Moment) -> Moment {
        let left = Silence::Late.after().saturating_sub(self.engine.silence(now));
        if left.is_zero() { usual } else { usual.min(now + left) }
    }

    /// Whether its next round is only for the map.
    pub(super) fn is_wary(&self) -> bool {
        self.rounds == 0 && !self.delay.is_zero() && self.silence < HEARTBEAT + self.delay
    }

    /// A busy shard is often silent for one round, and its map is not fetched each time. An older one lacks what has moved since.
    pub(super) fn lacks_map(&self) -> bool {
        !self.has_asked_for_map && self.silence >= 2 * HEARTBEAT
    }

    /// What the round after `last` counts as.
    pub(super) fn next_try(&self, last: &Round) -> Try {
        if (self.has_news || self.has_become_late()) && last.answers >= last.majority {
            Try::First
        } else {
            Try::Further
        }
    }

    /// Rounds are wanted at every heartbeat for as long as an election may take, and then ever more seldom.
    pub(super) fn begin_round(&mut self, now: Moment, asked: usize, paid_as: Try) -> Round {
        let overdue_by = self.silence.saturating_sub(Silence::Failed.after());
        // Replicas that answer promptly may still elect nobody, in every shard at once. So those later rounds are never free.
        let paid_as = Some(paid_as).filter(|_| overdue_by.is_zero() || self.has_news);
        (self.round_at, self.has_news) = (now + (overdue_by / 2).min(SLOWEST_ROUNDS), self.is_wary());
        (self.rounds, self.asked, self.silence_when_asked) = (self.rounds + 1, asked, self.silence);
        Round { at: now, paid_as, majority: asked / 2 + 1, answers: 0, prompt: Vec::new() }
    }

    pub(super) fn most_replicas_answer(&self) -> bool {
        2 * self.answered.len() > self.asked
    }

    /// The nodes through which to probe: all replicas that answered the `last` round promptly, since some of them may be cut
    /// off from their leader too. If none did, the network may be full, and one node must do.
    pub(super) fn next_relays(&self, last: &Round, ends: [NodeId; 2], directory: &Directory) -> Vec<NodeId> {
        let is_between = |node: &NodeId| !ends.contains(node);
        let mut nodes: Vec<_> = last.prompt.iter().copied().filter(is_between).collect();
        if !nodes.is_empty() {
            return nodes;
        }
        nodes.extend(self.answered.iter().copied().filter(is_between));
        if nodes.is_empty() {
            nodes.extend(directory.nodes().map(|(node, _)| node).filter(is_between));
        }
        Vec::from_iter(self.rounds.checked_rem(nodes.len()).map(|turn| nodes[turn]))
    }
}

impl Round {
    /// Returns what was paid for the round, if this answer makes it free. That takes a prompt majority, as an election does.
    pub(super) fn note_answer(&mut self, now: Moment, from: NodeId) -> Option<Try> {
        self.answers += 1;
        if now - self.at < HEARTBEAT && !self.prompt.contains(&from) {
            self.prompt.push(from);
        }
        self.paid_as.take_if(|_| self.prompt.len() >= self.majority)
    }
}
