//! One replica among others that contradict themselves and each other, as they can once more disks have been lost than
//! a group tolerates. What it then decides means nothing, but none of its invariants may break.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use loom_units::{GenerationId, LogIndex, Moment, NodeId, Random, ShardId, Term};

use super::Replica;
use crate::log::Position;
use crate::message::{Ack, Append, Ballot, Body, Chunk, Message, Status, Succession};
use crate::saved::Manifest;
use crate::{
    Completion, Disk, DiskError, Host, LogEntry, LogJob, Members, Outcome, PageJob, Reader, SegmentId, SideJob,
};
use crate::{RecoveryStatus, SavedReplica, Settings, payload};

const SHARD: ShardId = ShardId(256);
const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Counts the open jobs, and stores nothing but perhaps entries. So whatever else is read from it is found damaged.
#[derive(Default)]
struct ForgetfulDisk {
    log_jobs: Cell<usize>,
    page_jobs: Cell<usize>,
    /// Without them, no replica gets ready to lead.
    entries: Option<RefCell<BTreeMap<LogIndex, LogEntry>>>,
}

impl Reader for ForgetfulDisk {
    fn read_entries(&self, _: ShardId, indexes: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        let entry = self.entries.as_ref().and_then(|entries| entries.borrow().get(&indexes.start).cloned());
        Ok(vec![entry.ok_or(DiskError::Damaged("nothing is stored".into()))?])
    }
    fn read_segment(&self, _: ShardId, _: SegmentId, _: Range<u64>) -> Result<Vec<u8>, DiskError> {
        Err(DiskError::Damaged("nothing is stored".into()))
    }
}

impl Disk for ForgetfulDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        Ok(Vec::new())
    }
    fn submit_log(&self, _: ShardId, job: LogJob) {
        if let (Some(stored), LogJob::Append { entries, .. }) = (&self.entries, job) {
            stored.borrow_mut().extend(entries.into_iter().map(|entry| (entry.index, entry)));
        }
        self.log_jobs.update(|open| open + 1);
    }
    fn submit_pages(&self, _: ShardId, _: PageJob) {
        self.page_jobs.update(|open| open + 1);
    }
    fn submit_side_job(&self, _: ShardId, side_job: SideJob) {
        side_job.run(self);
    }
    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(None)
    }
    fn write_metadata(&self, _: &str, _: Vec<u8>) {}
}

struct NoPages;

impl crate::KeptPages for NoPages {
    fn image(&self, _: &[u8], _: &[u8], _: usize, _: &mut Vec<u8>) -> Option<Vec<u8>> {
        unreachable!("the batches are empty")
    }
}

struct Disorder {
    replica: Replica,
    disk: Rc<ForgetfulDisk>,
    random: Random,
    now: Moment,
}

impl Disorder {
    fn new(seed: u64) -> Self {
        let entries = if seed.is_multiple_of(4) { None } else { Some(RefCell::default()) };
        let disk = Rc::new(ForgetfulDisk { entries, ..ForgetfulDisk::default() });
        let settings = Settings { checkpoint_log_bytes: 200, retained_log_bytes: 200, ..Settings::default() };
        let host = Host {
            node: VOTERS[0],
            disk: disk.clone(),
            budget: Rc::default(),
            settings,
            is_resident_page: |_| true,
            is_vacant_page: |_, cells| cells.is_empty(),
        };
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
        Members { version: LogIndex(1), voters, ..Members::default() }
    }

    fn append(&mut self, term: Term) -> Append {
        let (previous, mut entries) = (self.position(term), Vec::new());
        for _ in 0..self.random.below(3) {
            let entry = Position { term, index: previous.index.next() + entries.len() as u64 };
            let covers = if self.one_in(8) { self.position(term) } else { entry };
            let data = match self.random.below(20) {
                0 => payload::encode_members(&self.members()),
                1 => payload::encode_manifest(&Manifest {
                    entry,
                    covers,
                    members: self.members(),
                    ..Manifest::default()
                }),
                _ => Bytes::new(),
            };
            entries.push((term, data));
        }
        let rejoin_grant = if self.one_in(2) { Some(self.index()) } else { None };
        let succession =
            [Succession::None, Succession::Successor, Succession::Transferee][self.random.below(3) as usize];
        Append {
            previous,
            entries,
            committed: self.index(),
            settled_version: self.index(),
            rejoin_grant,
            asks_pledge: rejoin_grant.filter(|_| self.one_in(30)),
            succession,
            may_give_up: false,
            promises_more: false,
            sightings: Default::default(),
            warmth: if self.one_in(2) { crate::message::Warmth::Heir } else { Default::default() },
        }
    }

    fn body(&mut self, term: Term) -> Body {
        let last = self.position(term);
        match self.random.below(40) {
            0 | 1 => Body::Append(self.append(term)),
            2 => {
                let base = Manifest { entry: last, covers: last, members: self.members(), ..Manifest::default() };
                let (snapshot, number) = (self.random.below(2), self.random.below(2));
                Body::Chunk(Box::new(Chunk { snapshot, number, base, part: None, is_last: self.one_in(2) }))
            }
            3 => Body::AskVote {
                kind: [Ballot::Pre, Ballot::Ordinary, Ballot::Transfer][self.random.below(3) as usize],
                last,
            },
            4 => Body::AskRecoveryVote { last, omitted: Vec::new() },
            5 => Body::TimeoutNow { generations: Vec::new() },
            6 if self.one_in(30) => Body::Removed { version: self.index(), as_of: last },
            6..=8 => Body::Mismatch { previous: self.index(), hint: last },
            9 | 10 => Body::WantChunk {
                snapshot: self.random.below(3),
                number: self.random.below(3),
                credit: 1 << 20,
                kept: Vec::new(),
            },
            11..=18 => Body::Vote { pre: self.one_in(2), granted: !self.one_in(5) },
            19 if self.one_in(2) => Body::Pledge,
            19..=23 => Body::RecoveryVote,
            24..=33 => Body::Ack(Ack {
                credit: 1 << 20,
                max_credit: 1 << 20,
                fullness: crate::Fullness::Ample,
                wants_snapshot: false,
                headroom: crate::budget::Headroom::AMPLE,
                agreed: self.index(),
                flushed: self.index(),
                has_bad_sector: false,
                members_version: self.index(),
                is_ready_to_lead: self.one_in(2),
                is_warm: self.one_in(2),
                reached: self.members().voters,
                disk_wait: std::time::Duration::from_secs(self.random.below(2) * self.random.below(6)),
            }),
            _ => {
                let (asks, has_leader) = (self.one_in(2), self.one_in(8));
                Body::Status(Box::new(Status {
                    warm_bytes: usize::from(self.one_in(8)),
                    sightings: Default::default(),
                    voice: crate::message::Voice::Ready,
                    asks,
                    is_voter: true,

                    has_leader,
                    floor: last,
                    committed: last,
                    probed: last,
                    receiver: None,
                    is_founded: false,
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
            lineage: 1,
            serial: 0,
            tip: Default::default(),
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
            (false, true) => Completion::Pages(SHARD, Outcome::Stalled("the disk is full".into())),
            (false, false) => Completion::Pages(SHARD, Outcome::Done),
        };
        if !has_failed {
            open.update(|open| open - 1);
        }
        self.replica.handle_disk(self.now, completion);
    }

    fn propose(&mut self) {
        if self.replica.propose(&[]).is_ok() && self.replica.checkpoint_due(self.now, true) <= self.now {
            self.replica.begin_checkpoint(self.now);
        }
        self.replica.advance_checkpoint(self.now, &NoPages);
    }

    fn step(&mut self) {
        let node = NodeId(1 + self.random.below(4));
        match self.random.below(60) {
            0..=19 => self.send_message(),
            20..=31 => self.finish_job(true),
            32..=35 => self.finish_job(false),
            36..=39 => self.now = self.now + Duration::from_millis(self.random.below(300)),
            40 | 41 => self.propose(),
            42 => _ = self.replica.add_replica(node),
            43 => _ = self.replica.remove_replica(node),
            44 => _ = self.replica.transfer_leadership(self.now, None),
            45 => self.replica.declare_lost(self.now, self.replica.occasion(), &[node]),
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
