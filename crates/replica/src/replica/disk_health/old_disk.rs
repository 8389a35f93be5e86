//! Exposing an old disk that its own machine vouches for, and one from before a salvage.
//!
//! The rollback guard knows only what has happened on its machine. So the group remembers the rest: the entry that lets
//! a node rejoin names its lineage, and is committed without it. Every later leader has that entry, and counts no vote
//! and no acknowledgement from another of that node's lineages.
//!
//! Earlier releases could salvage a shard, which gave up committed entries. So a log from an earlier [era](Term::era) may
//! disagree with its leader's anywhere. It elects nobody, and is believed only as far as it has been compared.

use loom_units::{GenerationId, LogIndex, Moment, NodeId, Term};

use crate::lineages::Rejoined;
use crate::log::Position;
use crate::message::Status;
use crate::outbox::Outbox;
use crate::replica::Replica;
use crate::replica::follower::Following;
use crate::{RecoveryStatus, payload};

impl Replica {
    /// How this node last rejoined, committed or not. It may be out of date until all that is committed is applied,
    /// which it is at a candidate, and was at a leader.
    pub(in crate::replica) fn rejoined(&self, node: NodeId) -> Option<Rejoined> {
        self.consensus.lineages().last_after(self.applied(), node).or_else(|| self.lineages.of(node))
    }

    /// Whether another lineage has rejoined under this node's name, as far as this log knows.
    pub(in crate::replica) fn is_superseded(&self, node: NodeId, lineage: u64) -> bool {
        self.rejoined(node).is_some_and(|rejoined| rejoined.lineage != lineage)
    }

    /// The lineage to name in the entry that lets this node rejoin. A late message from a dead process must not
    /// supersede the living one. So a new lineage must first show that it has outlived the last one's entry.
    pub(in crate::replica) fn lineage_to_name(&self, node: NodeId) -> Option<u64> {
        let contact = self.outbox.contact(node)?;
        let probed = contact.last_status.map_or(Position::default(), |status| status.probed);
        let is_latest = self.rejoined(node).is_none_or(|last| last.lineage == contact.lineage || last.at <= probed);
        is_latest.then_some(contact.lineage)
    }

    /// Logs the lineage of each member that has none in the log. A group forgets the lineages of those that it removes, and
    /// may take one back whose replica is still trusted, and so does not rejoin. Earlier releases made voters of such replicas.
    pub(in crate::replica) fn name_unknown_lineages(&mut self) {
        let lead = self.lead.as_ref().expect("only a leader ticks");
        if self.applied() < lead.first_index || self.is_transferring() {
            return;
        }
        let following = lead.peers.iter().filter(|peer| peer.matched >= lead.first_index);
        let contacts = following.filter_map(|peer| self.outbox.contact(peer.node));
        let lineages = contacts.map(|it| (it.node, it.lineage)).chain([(self.host.node, self.writer.lineage())]);
        let unknown: Vec<_> = lineages.filter(|&(node, _)| self.rejoined(node).is_none()).collect();
        if !unknown.is_empty() {
            self.consensus.append_own(payload::encode_lineages(&unknown));
        }
    }

    /// The last entry that this replica holds, or has given up its log for.
    fn reach(&self) -> Position {
        self.log().last().max(self.least_candidate)
    }

    /// Whether a salvage lies between this replica's log and that term. A pledge says nothing of the entries that it holds.
    pub(in crate::replica) fn has_missed_salvage(&self, term: Term) -> bool {
        let last = self.log().last();
        let reach = if last == Position::default() { self.least_candidate } else { last };
        reach.term.era() < term.era()
    }

    /// No log of an earlier era may win an ordinary election in a later one.
    pub(in crate::replica) fn review_era(&mut self, now: Moment, heard: Term) {
        if heard.era() > self.term().era() {
            self.distrust(now, RecoveryStatus::Unverified, "the shard has been salvaged");
        }
    }

    /// Looks for proof, in another replica's status, that this disk is old.
    pub(in crate::replica) fn review_status(&mut self, now: Moment, status: &Status) {
        self.review_sightings(now, status);
        if self.has_missed_salvage(status.committed.term) {
            // Nothing is committed after a salvage until every voter holds its first entry, or has pledged it.
            self.distrust(now, RecoveryStatus::Stale, "the shard was salvaged without this disk");
        } else if let Some(rejoined) = status.receiver.filter(|rejoined| rejoined.at > self.reach()) {
            self.review_lineage(now, rejoined, status.committed.index);
        }
    }

    /// The same, in its own log.
    pub(in crate::replica) fn review_own_log(&mut self, now: Moment) {
        if let Some(rejoined) = self.rejoined(self.host.node).filter(|_| self.applied() == self.committed()) {
            self.review_lineage(now, rejoined, self.committed());
        }
    }

    fn review_lineage(&mut self, now: Moment, latest: Rejoined, committed: LogIndex) {
        if self.recovery_status == RecoveryStatus::Trusted && latest.lineage != self.writer.lineage() {
            // The other disk has acknowledged nothing unless its entry is committed.
            let status = if latest.at.index <= committed { RecoveryStatus::Stale } else { RecoveryStatus::Unverified };
            self.distrust(now, status, "this node has since run with another disk");
        }
    }

    /// Lowers the recovery status, unless it is that low already. It does so as a restart would: in a new generation,
    /// and in a new lineage, so that no rejoin to come can be taken for one of what the disk still says.
    pub(super) fn distrust(&mut self, now: Moment, recovery_status: RecoveryStatus, reason: &str) {
        if self.recovery_status < recovery_status {
            tracing::warn!(shard = ?self.shard, ?recovery_status, reason, "this replica neither votes nor acknowledges until it rejoins");
            self.writer.begin_lineage(self.random.next_u64());
            self.begin_generation(now, recovery_status);
        }
    }

    pub(in crate::replica) fn begin_generation(&mut self, now: Moment, recovery_status: RecoveryStatus) {
        self.become_follower(now, self.term());
        self.recovery_status = recovery_status;
        self.following = Following::new(self.term());
        self.outbox = Outbox::new(GenerationId(self.random.next_u64()));
        self.announce(false);
    }

    /// Whether the leader's log has all that is committed here. The leader's has the entry `previous`, which is not
    /// beyond that, and then entries of these terms.
    pub(in crate::replica) fn agrees_with_leader(&self, previous: Position, terms: impl Iterator<Item = Term>) -> bool {
        let shared = previous.index.next().until(self.committed().next()).zip(terms);
        let last_shared = shared.last().map_or(previous, |(index, term)| Position { term, index });
        if last_shared.index >= self.log().compaction_index() && !self.consensus.holds(last_shared) {
            return false;
        }
        last_shared.index == self.committed() || !self.is_in_doubt(self.term(), self.committed())
    }

    /// Whether the entries up to `index` may have been given up by a salvage before that term.
    pub(in crate::replica) fn is_in_doubt(&self, term: Term, index: LogIndex) -> bool {
        self.has_missed_salvage(term) && self.following.agreed < index
    }

    /// This replica's contents are not its leader's. Like damaged ones, they stay until a rejoin grant shows that the
    /// group can do without them.
    pub(in crate::replica) fn disagree(&mut self, now: Moment) {
        if self.recovery_status == RecoveryStatus::Stale {
            self.give_up_contents(now, "its log is not the one that the shard has gone on from");
        } else {
            self.distrust(now, RecoveryStatus::Stale, "its log is not the one that the shard has gone on from");
        }
    }

    /// Goes on as an empty replica.
    pub(in crate::replica) fn give_up_contents(&mut self, now: Moment, reason: &str) {
        self.distrust(now, RecoveryStatus::Stale, reason);
        tracing::error!(shard = ?self.shard, reason, "this replica gives up its contents");
        self.clear(now);
    }
}
