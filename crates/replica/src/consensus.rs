//! The adapter around the `raft` crate, and the only code that names it.
//!
//! `raft` decides votes, log conflicts and commits. It is shown indexes and terms, never data. It is never ticked, and
//! its `RawNode` is not used, since timeouts, flow control, snapshots and recovery are Loom's. So this file assigns to
//! fields that `raft` would otherwise keep up by itself, and each operation says why that is safe. Those reasons rest
//! on the insides of one version, which `Cargo.toml` pins. Read them again before raising it.

use bytes::Bytes;
use loom_units::{LogIndex, NodeId, Term};
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, Entry, Message, MessageType, Snapshot,
};
use raft::{GetEntriesContext, INVALID_ID, Raft, RaftState, StateRole, StorageError};

use crate::lineages::LoggedLineages;
use crate::log::{Log, Position};
use crate::message::{Ballot, Body};
use crate::{DiskError, LogEntry};
use crate::{Members, payload};

/// How `raft` marks the vote requests of a leadership transfer.
const TRANSFER_CONTEXT: &[u8] = b"CampaignTransfer";
/// Entries are searched for lineages so many bytes at a time.
const SEARCH_BYTES: usize = 1 << 20;

/// A replica's term, vote, role and log.
///
/// Between any two calls, `raft` has no entries of its own: all that it has appended are in the [`Log`], with their
/// data.
pub(crate) struct Consensus {
    raft: Raft<Log>,
    /// Those of all the log's entries but the ones that were known to be committed at the start.
    lineages: LoggedLineages,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// Something that bears on an ordinary election.
pub(crate) enum ElectionInput {
    /// It is time to ask for pre-votes.
    Campaign,
    /// The last leader has asked this replica to campaign at once, without pre-votes.
    TimeoutNow,
    AskVote {
        from: NodeId,
        term: Term,
        kind: Ballot,
        last: Position,
    },
    Vote {
        from: NodeId,
        term: Term,
        pre: bool,
        granted: bool,
    },
}

/// A [`Body::AskVote`] or a [`Body::Vote`] to be sent.
pub(crate) struct ElectionOutput {
    pub(crate) to: NodeId,
    pub(crate) term: Term,
    pub(crate) body: Body,
}

/// What became of a leader's entries that fit the log.
pub(crate) struct Appended {
    /// The first that the log did not hold. It has replaced whatever was there from that index on.
    pub(crate) first_new: Option<LogIndex>,
    /// The logs agree up to here.
    pub(crate) agreed: LogIndex,
}

impl Consensus {
    /// A follower in no term, which knows no voters. The log counts as committed and applied up to its compaction
    /// index.
    pub(crate) fn new(node: NodeId, log: Log) -> Self {
        let config = raft::Config {
            pre_vote: true,
            // With no ticks, this only makes a replica that has a leader ignore candidates.
            check_quorum: true,
            skip_bcast_commit: true,
            ..raft::Config::new(node.0)
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, log, &logger).expect("a node's id is never zero");
        Self { raft, lineages: LoggedLineages::default() }
    }

    pub(crate) fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// Who has this replica's vote in the current term.
    pub(crate) fn vote(&self) -> Option<NodeId> {
        known_node(self.raft.vote)
    }

    pub(crate) fn leader(&self) -> Option<NodeId> {
        known_node(self.raft.leader_id)
    }

    pub(crate) fn role(&self) -> Role {
        match self.raft.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    pub(crate) fn log(&self) -> &Log {
        &self.raft.raft_log.store
    }

    pub(crate) fn lineages(&self) -> &LoggedLineages {
        &self.lineages
    }

    pub(crate) fn committed(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed)
    }

    pub(crate) fn applied(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.applied)
    }

    /// Whether the log has this entry, or has it at its compaction index.
    pub(crate) fn holds(&self, position: Position) -> bool {
        self.raft.raft_log.match_term(position.index.0, position.term.0)
    }

    /// Takes up the term and vote that the disk holds. It is safe because this replica has not been in any term yet.
    pub(crate) fn restore_hard_state(&mut self, term: Term, vote: Option<NodeId>) {
        assert_eq!(self.term(), Term::NONE, "the saved term would replace a later one");
        self.raft.become_follower(term.0, INVALID_ID);
        self.raft.vote = vote.map_or(INVALID_ID, |node| node.0);
    }

    /// Takes up the commit index that the disk holds. Entries may be missing from the log's end, and those that are
    /// left are no less committed.
    pub(crate) fn restore_committed(&mut self, committed: LogIndex) {
        let committed = committed.min(self.log().last().index);
        self.raft.raft_log.commit_to(committed.0);
    }

    /// Finds the lineages that the stored entries beyond the commit index name, and every branch. The others are found as they are
    /// applied.
    pub(crate) fn restore_lineages(&mut self) -> Result<(), DiskError> {
        // A branch is the first entry of its term.
        for start in self.log().term_starts(self.committed()) {
            for entry in self.log().read(start, start, 1)? {
                self.note_lineages(&entry);
            }
        }
        let (mut searched, last) = (self.committed(), self.log().last().index);
        while searched < last {
            for entry in self.log().read(searched.next(), last, SEARCH_BYTES)? {
                self.note_lineages(&entry);
                searched = entry.index;
            }
        }
        Ok(())
    }

    fn note_lineages(&mut self, entry: &LogEntry) {
        let lineages = payload::decode_lineages(&entry.data).unwrap_or_default();
        self.lineages.push(Position { term: entry.term, index: entry.index }, &lineages);
    }

    fn push(&mut self, entry: LogEntry) {
        self.note_lineages(&entry);
        self.raft.raft_log.store.push(entry);
    }

    /// Starts over as a follower with another log, and with no voters. This is the only way in which the commit and
    /// applied indexes fall. The term and the vote are carried over, so the replica can't vote twice in a term.
    pub(crate) fn replace_log(&mut self, log: Log) {
        let node = NodeId(self.raft.id);
        let leader = self.leader().filter(|leader| *leader != node);
        let mut fresh = Self::new(node, log);
        fresh.restore_hard_state(self.term(), self.vote());
        if let Some(leader) = leader {
            fresh.follow(leader);
        }
        *self = fresh;
    }

    /// Gives an empty log its first entry, as committed. It is safe without a quorum because the entry only lists the
    /// voters, and nothing follows it until all of them have answered a recovery election.
    pub(crate) fn found(&mut self, entry: LogEntry) {
        assert_eq!(self.log().last(), Position::default(), "only an empty log can be founded");
        assert!(entry.term <= self.term(), "the founding entry is of a later term");
        let index = entry.index;
        self.push(entry);
        // `raft` did not append this entry, and must be told that its own would start after it.
        self.raft.raft_log.unstable.offset = index.next().0;
        self.raft.raft_log.commit_to(index.0);
    }

    /// Ends any leadership or candidacy, forgets the leader, and moves on to `term` if it is later. `raft` clears the
    /// vote only when the term changes.
    pub(crate) fn become_follower(&mut self, term: Term) {
        self.raft.become_follower(term.max(self.term()).0, INVALID_ID);
    }

    /// Records who leads the current term. To `raft` this is only a reason to turn candidates away.
    pub(crate) fn follow(&mut self, leader: NodeId) {
        assert_eq!(self.role(), Role::Follower, "only a follower follows");
        self.raft.leader_id = leader.0;
    }

    /// Stands in for `raft`'s election timeout, so that it listens to candidates again. The vote is left as it is.
    pub(crate) fn forget_leader(&mut self) {
        assert_ne!(self.role(), Role::Leader, "a leader must step down instead");
        self.raft.leader_id = INVALID_ID;
    }

    /// Gives the vote to the term's leader, in place of any other. A recovering replica may have forgotten a vote in
    /// this term, and so must cast no more. It is safe because that leader has won already.
    pub(crate) fn spend_vote_on_leader(&mut self) {
        assert_eq!(self.role(), Role::Follower, "only a follower rejoins");
        self.raft.vote = self.leader().expect("a rejoin grant comes from the leader").0;
    }

    /// Enters the next term as a candidate, with its own vote. `raft` asks nobody, since the caller counts the votes.
    pub(crate) fn begin_recovery_election(&mut self) {
        self.raft.become_candidate();
    }

    /// Votes in a recovery election. It is safe because the replica has only just entered the term.
    pub(crate) fn cast_recovery_vote(&mut self, candidate: NodeId) {
        assert_eq!((self.role(), self.vote()), (Role::Follower, None), "a replica votes once in a term");
        self.raft.vote = candidate.0;
    }

    /// Becomes leader, and appends the term's first entry. The caller has the vote of every voter that was not
    /// declared lost, which is at least the majority that `raft` would have waited for.
    pub(crate) fn win_recovery_election(&mut self, data: Bytes) {
        assert_eq!(self.role(), Role::Candidate, "only a candidate wins");
        self.raft.become_leader();
        self.store_own_entry(data);
    }

    /// Lets `raft` take a step in an ordinary election. If it wins, the log gains the term's empty first entry.
    pub(crate) fn step(&mut self, input: ElectionInput) -> Vec<ElectionOutput> {
        let (term, vote, role) = (self.term(), self.vote(), self.role());
        // `raft` queues appends too, as after a change of voters. They are never sent: the leader makes its own.
        self.raft.msgs.clear();
        if let Err(error) = self.raft.step(encode(input)) {
            tracing::debug!(shard = ?self.log().shard(), %error, "a message about an election was dropped");
        }
        assert!(self.term() >= term, "the term fell from {term} to {}", self.term());
        assert!(self.term() > term || vote.is_none() || self.vote() == vote, "a second vote was cast in term {term}");
        if self.role() == Role::Leader && role != Role::Leader {
            self.store_own_entry(Bytes::new());
        }
        self.raft.msgs.drain(..).filter_map(|message| decode(&message)).collect()
    }

    /// Appends an entry of the leader's own, and returns its index.
    pub(crate) fn append_own(&mut self, data: Bytes) -> LogIndex {
        assert_eq!(self.role(), Role::Leader, "only a leader makes entries");
        let is_taken = self.raft.append_entry(&mut [Entry::default()]);
        assert!(is_taken, "`raft` is given no limit on uncommitted entries");
        self.store_own_entry(data)
    }

    /// Moves the entry that `raft` has just appended into the log, with its data.
    fn store_own_entry(&mut self, data: Bytes) -> LogIndex {
        let index = LogIndex(self.raft.raft_log.last_index());
        assert_eq!(index, self.log().last().index.next(), "a leader only adds to the end of its log");
        let term = self.term();
        self.push(LogEntry { index, term, data });
        self.mark_stored();
        index
    }

    /// Appends the leader's entries that follow `previous`, and commits those up to `committed`. Does nothing, and
    /// returns `None`, if the log lacks `previous`.
    pub(crate) fn append_from_leader(
        &mut self,
        previous: Position,
        entries: Vec<(Term, Bytes)>,
        committed: LogIndex,
    ) -> Option<Appended> {
        assert_eq!(self.role(), Role::Follower, "only a follower takes entries");
        assert!(previous.index >= self.committed(), "a committed entry could be replaced");
        if previous.index > self.log().last().index {
            return None;
        }
        let index_at = |place: usize| previous.index.next() + place as u64;
        let outlines = entries.iter().enumerate().map(|(place, &(term, _))| Position { term, index: index_at(place) });
        let outlines: Vec<_> = outlines.map(outline).collect();
        let (first_new, agreed) =
            self.raft.raft_log.maybe_append(previous.index.0, previous.term.0, committed.0, &outlines)?;
        let first_new = Some(LogIndex(first_new)).filter(|index| *index != LogIndex::NONE);
        if let Some(first_new) = first_new {
            for (place, (term, data)) in entries.into_iter().enumerate() {
                if index_at(place) >= first_new {
                    self.push(LogEntry { index: index_at(place), term, data });
                }
            }
            self.mark_stored();
        }
        Some(Appended { first_new, agreed: LogIndex(agreed) })
    }

    /// Tells `raft` that the log now has the entries that it appended. That says nothing of their being flushed.
    fn mark_stored(&mut self) {
        let last = self.log().last();
        self.raft.raft_log.stable_entries(last.index.0, last.term.0);
    }

    /// Records that the log is durable up to here. `raft` only checks that all of it is when it becomes leader. Its own
    /// way to raise this would also count it towards a commit, which is left to [`Self::commit_by_quorum`].
    pub(crate) fn note_flushed(&mut self, index: LogIndex) {
        assert!(index <= self.log().last().index, "entry {index} was flushed, but is not in the log");
        self.raft.raft_log.persisted = index.0;
    }

    /// Commits the last entry of this term that a majority has flushed. Every voter's progress is replaced first, so
    /// what a replica acknowledged before it restarted counts no longer, which `raft` has no way to express.
    pub(crate) fn commit_by_quorum(&mut self, flushed_by: impl Fn(NodeId) -> LogIndex) {
        assert_eq!(self.role(), Role::Leader, "only a leader counts acknowledgements");
        for (id, progress) in self.raft.mut_prs().iter_mut() {
            progress.matched = flushed_by(NodeId(*id)).0;
        }
        self.raft.maybe_commit();
    }

    /// Commits up to an entry that another replica knows to be committed, if the log holds it. It is safe because two
    /// logs that share an entry share all before it.
    pub(crate) fn learn_committed(&mut self, position: Position) {
        if position.index <= self.log().last().index {
            self.raft.raft_log.maybe_commit(position.index.0, position.term.0);
        }
    }

    /// Records that the next committed entry has been applied. `raft` reads this only to look for changes of its own
    /// kind among the entries that have not been, and there never are any.
    pub(crate) fn note_applied(&mut self, index: LogIndex) {
        assert_eq!(index, self.applied().next(), "entries are applied in order, and once");
        assert!(index <= self.committed(), "entry {index} was applied before it was committed");
        self.raft.raft_log.applied = index.0;
    }

    /// Brings `raft`'s voters from `old` to `new`, adding before it removes so that some are always left. The caller
    /// passes only committed memberships, in their order, and so `raft` takes one step at most, unless `old` is
    /// empty. A leader may commit more here, by the progress that [`Self::commit_by_quorum`] was given earlier in the
    /// same poll.
    pub(crate) fn change_voters(&mut self, old: &Members, new: &Members) {
        use ConfChangeType::{AddNode, RemoveNode};
        let (mut present, mut wanted) = (old.voters.clone(), new.voters.clone());
        if let Some((_, leaving)) = old.joining.zip(old.leaving) {
            // This is how `raft` is told to leave a joint membership.
            self.reconfigure(&[]);
            present.retain(|node| *node != leaving);
        }
        wanted.retain(|node| Some(*node) != new.joining);
        for &node in wanted.iter().filter(|node| !present.contains(node)) {
            self.reconfigure(&[(AddNode, node)]);
        }
        for &node in present.iter().filter(|node| !wanted.contains(node)) {
            self.reconfigure(&[(RemoveNode, node)]);
        }
        if let Some((joining, leaving)) = new.joining.zip(new.leaving) {
            self.reconfigure(&[(AddNode, joining), (RemoveNode, leaving)]);
        }
    }

    /// Several changes at once begin a joint membership.
    fn reconfigure(&mut self, changes: &[(ConfChangeType, NodeId)]) {
        let single = |&(change_type, node): &(_, NodeId)| ConfChangeSingle {
            change_type,
            node_id: node.0,
            ..Default::default()
        };
        let transition = if changes.len() > 1 { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
        let change = ConfChangeV2 { transition, changes: changes.iter().map(single).collect(), ..Default::default() };
        self.raft.apply_conf_change(&change).expect("each side of a committed membership has a voter");
    }

    /// Raises the log's compaction index. `raft` never looks behind the last applied entry.
    pub(crate) fn compact(&mut self, index: LogIndex) {
        assert!(index <= self.applied(), "entry {index} would be trimmed before it is applied");
        self.raft.raft_log.store.trim(index);
        self.lineages.trim(index);
    }

    /// See [`Log::evict`]. `raft` does not notice, since every entry's term stays in memory.
    pub(crate) fn evict(&mut self, flushed: LogIndex, unwanted: LogIndex, max_bytes: usize) {
        self.raft.raft_log.store.evict(flushed, unwanted, max_bytes);
    }

    pub(crate) fn check_invariants(&self) {
        let last = self.log().last().index;
        let indexes = [self.log().compaction_index(), self.applied(), self.committed(), last];
        assert!(indexes.is_sorted(), "the compaction, applied, commit and last indexes are {indexes:?}");
        assert!(self.raft.raft_log.unstable.entries.is_empty(), "`raft` has entries that the log lacks");
    }
}

fn known_node(id: u64) -> Option<NodeId> {
    if id == INVALID_ID { None } else { Some(NodeId(id)) }
}

fn encode(input: ElectionInput) -> Message {
    match input {
        ElectionInput::Campaign => Message { msg_type: MessageType::MsgHup, ..Message::default() },
        ElectionInput::TimeoutNow => Message { msg_type: MessageType::MsgTimeoutNow, ..Message::default() },
        ElectionInput::AskVote { from, term, kind, last } => Message {
            msg_type: if kind == Ballot::Pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote },
            from: from.0,
            term: term.0,
            index: last.index.0,
            log_term: last.term.0,
            context: if kind == Ballot::Transfer { TRANSFER_CONTEXT.into() } else { Bytes::new() },
            ..Message::default()
        },
        ElectionInput::Vote { from, term, pre, granted } => Message {
            msg_type: if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse },
            from: from.0,
            term: term.0,
            reject: !granted,
            ..Message::default()
        },
    }
}

/// `None` for what is not about an election.
fn decode(message: &Message) -> Option<ElectionOutput> {
    let last = Position { term: Term(message.log_term), index: LogIndex(message.index) };
    let body = match message.msg_type {
        MessageType::MsgRequestPreVote => Body::AskVote { kind: Ballot::Pre, last },
        MessageType::MsgRequestVote if message.context == TRANSFER_CONTEXT => {
            Body::AskVote { kind: Ballot::Transfer, last }
        }
        MessageType::MsgRequestVote => Body::AskVote { kind: Ballot::Ordinary, last },
        MessageType::MsgRequestPreVoteResponse => Body::Vote { pre: true, granted: !message.reject },
        MessageType::MsgRequestVoteResponse => Body::Vote { pre: false, granted: !message.reject },
        _ => return None,
    };
    Some(ElectionOutput { to: NodeId(message.to), term: Term(message.term), body })
}

/// An entry as `raft` sees it.
fn outline(position: Position) -> Entry {
    Entry { term: position.term.0, index: position.index.0, ..Entry::default() }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // `raft` may wait only when it reads in order to send, which the leader's own flow control does in its place.
        if context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok((low..high).map(|index| outline(self.position(LogIndex(index)))).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match LogIndex(index) {
            index if index < self.compaction_index() => Err(StorageError::Compacted.into()),
            index if index > self.last().index => Err(StorageError::Unavailable.into()),
            index => Ok(self.position(index).term.0),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compaction_index().next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index.0)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
