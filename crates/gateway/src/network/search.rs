//! One search for a shard's leader: when its replicas are asked, and what their answers show.

use std::time::Duration;

use loom_cluster::Directory;
use loom_units::{HEARTBEAT, Liveness, Moment, NodeId, Silence, Try};

/// The replicas tell of a new leader for 3 s after they were asked, so a long search need not ask more often.
const SLOWEST_ROUNDS: Duration = Duration::from_secs(2);

/// A time in which a shard has owed an answer without a sign of its engine.
pub(super) struct Search {
    pub(super) engine: Liveness,
    pub(super) began: Moment,
    /// When a leader last answered that has no engine yet.
    pub(super) starting_at: Option<Moment>,
    /// How long the silence was when the router last looked.
    pub(super) silence: Duration,
    /// When the next round is wanted, and whether something has happened since the last that nobody has been asked about.
    pub(super) round_at: Moment,
    has_news: bool,
    pub(super) rounds: usize,
    /// How many replicas were asked in the latest round, and how long the silence was by then.
    asked: usize,
    pub(super) silence_when_asked: Duration,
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
            starting_at: None,
            silence: Duration::ZERO,
            round_at: now,
            has_news: true,
            rounds: 0,
            asked: 0,
            silence_when_asked: Duration::ZERO,
            answered: Vec::new(),
            probed: None,
        }
    }

    /// The lead may have changed, so a round is wanted however long the search has lasted.
    pub(super) fn note_news(&mut self, now: Moment) {
        (self.round_at, self.has_news) = (now, true);
    }

    /// What the round after `last` counts as.
    pub(super) fn next_try(&self, last: &Round) -> Try {
        if self.has_news && last.answers >= last.majority { Try::First } else { Try::Further }
    }

    /// Rounds are wanted at every heartbeat for as long as an election may take, and then ever more seldom.
    pub(super) fn begin_round(&mut self, now: Moment, asked: usize, paid_as: Try) -> Round {
        let overdue_by = self.silence.saturating_sub(Silence::Failed.after());
        (self.round_at, self.has_news) = (now + (overdue_by / 2).min(SLOWEST_ROUNDS), false);
        (self.rounds, self.asked, self.silence_when_asked) = (self.rounds + 1, asked, self.silence);
        Round { at: now, paid_as: Some(paid_as), majority: asked / 2 + 1, answers: 0, prompt: Vec::new() }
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
