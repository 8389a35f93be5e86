//! One replica among others that contradict themselves and each other, as they can once more disks have been lost than
//! a group tolerates. What it then decides means nothing, but none of its invariants may break.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use loom_units::{GenerationId, LogIndex, Moment, NodeId, Random, ShardId, Term};

use super::Replica;
use crate::log::Position;
use crate::message::{Ack, Append, Ballot, Body, Chunk, Message, Status};
use crate::saved::Checkpoint;
use crate::{Completion, Disk, DiskError, Host, LogEntry, LogJob, Members, Outcome, PageJob, PageVisitor};
use crate::{RecoveryStatus, SavedReplica, Settings, payload};

const SHARD: ShardId = ShardId(256);
const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Counts the open jobs, and stores nothing. So every entry that has left memory is found damaged.
#[derive(Default)]
struct ForgetfulDisk {
    log_jobs: Cell<usize>,
    page_jobs: Cell<usize>,
}

impl Disk for ForgetfulDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        Ok(Vec::new())
    }
    fn submit_log(&self, _: ShardId, _: LogJob) {
        self.log_jobs.update(|open| open + 1);
    }
    fn submit_pages(&self, _: ShardId, _: PageJob) {
        self.page_jobs.update(|open| open + 1);
    }
    fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        Err(DiskError::Damaged("nothing is stored".into()))
    }
    fn read_page(&self, _: ShardId, _: &[u8]) -> Result<Vec<u8>, DiskError> {
        Ok(Vec::new())
    }
    fn scan_pages(&self, _: ShardId, _: &[u8], _: &mut PageVisitor<'_>) -> Result<(), DiskError> {
        Ok(())
    }
    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(None)
    }
    fn write_metadata(&self, _: &str, _: Vec<u8>) {}
}

struct Disorder {
    replica: Replica,
    disk: Rc<ForgetfulDisk>,
    random: Random,
    now: Moment,
}

impl Disorder {
    fn new(seed: u64) -> Self {
        let disk = Rc::new(ForgetfulDisk::default());
        let settings = Settings { checkpoint_log_bytes: 200, retained_log_bytes: 200, ..Settings::default() };
        let host = Host { node: VOTERS[0], disk: disk.clone(), settings };
        let replica = Replica::found(Moment(0), host, SHARD, &VOTERS, seed);
        Self { replica, disk, random: Random(!seed), now: Moment(0) }
    }

    fn one_in(&mut self, times: u64) -> bool {
        self.random.below(times) == 0
    }

    /// Mostly `usual`, and otherwise a number near it.
    fn near(&mut self, usual: u64) -> u64 {
        if self.one_in(3) { (usual + self.random.below(5)).saturating_sub(2) } else { usual }
    }

    fn index(&mut self) -> LogIndex {
        LogIndex(self.near(self.replica.log().last().index.0))
    }

    /// An entry near the end of the log, which a replica in this term could hold.
    fn position(&mut self, term: Term) -> Position {
        let index = self.index();
        let entry_term = Term(self.near(self.replica.log().last().term.0)).clamp(Term(1), term);
        if index == LogIndex::NONE { Position::default() } else { Position { term: entry_term, index } }
    }

    fn members(&mut self) -> Members {
        let voters = (1..=2 + self.random.below(3)).map(NodeId).collect();
        Members { version: LogIndex(1), voters, learner: None, leaving: None }
    }

    fn append(&mut self, term: Term) -> Append {
        let mut entries = Vec::new();
        for _ in 0..self.random.below(3) {
            let data = if self.one_in(20) { payload::encode_members(&self.members()) } else { Bytes::new() };
            entries.push((term, data));
        }
        let rejoin_grant = if self.one_in(2) { Some(self.index()) } else { None };
        let previous = self.position(term);
        Append { previous, entries, committed: self.index(), settled_version: self.index(), rejoin_grant }
    }

    fn body(&mut self, term: Term) -> Body {
        let last = self.position(term);
        match self.random.below(40) {
            0 | 1 => Body::Append(self.append(term)),
            2 => {
                let base = Checkpoint { position: last, members: self.members() };
                let (snapshot, number) = (self.random.below(2), self.random.below(2));
                Body::Chunk(Box::new(Chunk { snapshot, number, base, pages: Bytes::new(), is_last: self.one_in(2) }))
            }
            3 => Body::AskVote {
                kind: [Ballot::Pre, Ballot::Ordinary, Ballot::Transfer][self.random.below(3) as usize],
                last,
            },
            4 => Body::AskRecoveryVote { last, accepts_loss: self.one_in(2) },
            5 => Body::TimeoutNow { generations: Vec::new() },
            6 if self.one_in(30) => Body::Removed { version: self.index() },
            6..=8 => Body::Mismatch { previous: self.index(), hint: last },
            9 | 10 => Body::WantChunk { snapshot: self.random.below(3), number: self.random.below(3) },
            11..=18 => Body::Vote { pre: self.one_in(2), granted: !self.one_in(5) },
            19..=23 => Body::RecoveryVote,
            24..=33 => Body::Ack(Ack { agreed: self.index(), flushed: self.index(), members_version: self.index() }),
            _ => {
                let (asks, has_leader) = (self.one_in(2), self.one_in(8));
                Body::Status(Box::new(Status {
                    asks,
                    is_voter: true,
                    has_leader,
                    last,
                    committed: last,
                    lost: Vec::new(),
                }))
            }
        }
    }

    fn send_message(&mut self) {
        let current = self.replica.term().0;
        let term = Term(if self.one_in(4) { self.near(current) } else { current }.max(1));
        let statuses = [RecoveryStatus::Trusted, RecoveryStatus::Unverified, RecoveryStatus::Stale];
        let message = Message {
            from_generation: GenerationId(1 + u64::from(self.one_in(30))),
            to_generation: self.replica.outbox.generation,
            term,
            recovery_status: statuses[self.random.below(3) as usize],
            body: self.body(term),
        };
        self.replica.handle_message(self.now, NodeId(2 + self.random.below(3)), message);
    }

    fn finish_job(&mut self, is_of_log: bool) {
        let has_failed = self.one_in(100);
        let open = if is_of_log { &self.disk.log_jobs } else { &self.disk.page_jobs };
        if open.get() == 0 {
            return;
        }
        let completion = match (is_of_log, has_failed) {
            (true, true) => Completion::Log(SHARD, Outcome::Stalled("the disk is full".into())),
            (true, false) => Completion::Log(SHARD, Outcome::Done),
            (false, true) => Completion::Pages(SHARD, Outcome::Damaged("a page is rotten".into())),
            (false, false) => Completion::Pages(SHARD, Outcome::Done),
        };
        if !matches!(completion, Completion::Log(_, Outcome::Stalled(_))) {
            open.update(|open| open - 1);
        }
        self.replica.handle_disk(self.now, completion);
    }

    fn step(&mut self) {
        let node = NodeId(1 + self.random.below(4));
        match self.random.below(60) {
            0..=19 => self.send_message(),
            20..=31 => self.finish_job(true),
            32..=35 => self.finish_job(false),
            36..=39 => self.now = self.now + Duration::from_millis(self.random.below(300)),
            40 | 41 => _ = self.replica.propose(&[]),
            42 => _ = self.replica.add_replica(node),
            43 => _ = self.replica.remove_replica(node),
            44 => _ = self.replica.transfer_leadership(self.now, None),
            45 => self.replica.declare_lost(&[node]),
            46 => self.replica.salvage(self.now),
            47 => self.replica.handle_refused(self.now, node),
            _ => _ = self.replica.poll(self.now, &mut Vec::new()),
        }
    }
}

#[test]
fn no_order_of_messages_commands_and_disk_faults_breaks_an_invariant() {
    let (mut elections, mut snapshots, mut checkpoints) = (0, 0, 0);
    for seed in 0..1000 {
        let mut disorder = Disorder::new(seed);
        for _ in 0..3000 {
            disorder.step();
        }
        let counters = disorder.replica.counters;
        elections += counters.elections;
        snapshots += counters.snapshots_installed;
        checkpoints += counters.checkpoints;
    }
    assert!(
        elections.min(snapshots).min(checkpoints) >= 100,
        "too little happened: {elections}, {snapshots}, {checkpoints}"
    );
}
