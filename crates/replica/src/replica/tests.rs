//! The rules that only a late or unlucky message puts to the test, tried on one replica with messages made by hand.
//! Whole groups are tested in `tests/group`.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use loom_units::{GenerationId, LogIndex, Moment, NodeId, ShardId, Term};

use super::Replica;
use crate::history::{Branch, Tip};
use crate::lineages::Lineages;
use crate::log::Position;
use crate::message::{Append, Body, Message, Succession};
use crate::saved::{self, HardState, State};
use crate::{
    Completion, Disk, DiskError, FlushMark, Host, LogEntry, LogJob, Outcome, PageJob, Reader, SavedReplica, SegmentId,
    SideJob,
};
use crate::{Members, RecoveryStatus, Settings, payload};

const SHARD: ShardId = ShardId(256);
const SECOND: u64 = 1_000_000_000;

/// Counts the log jobs that are open, and stores nothing.
#[derive(Default)]
struct CountingDisk(Cell<usize>);

impl Reader for CountingDisk {
    fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        Err(DiskError::Damaged("nothing is stored".into()))
    }
    fn read_segment(&self, _: ShardId, _: SegmentId, _: Range<u64>) -> Result<Vec<u8>, DiskError> {
        Err(DiskError::Damaged("nothing is stored".into()))
    }
}

impl Disk for CountingDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        Ok(Vec::new())
    }
    fn submit_log(&self, _: ShardId, _: LogJob) {
        self.0.update(|open| open + 1);
    }
    fn submit_pages(&self, _: ShardId, _: PageJob) {}
    fn submit_side_job(&self, _: ShardId, side_job: SideJob) {
        side_job.run(self);
    }
    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(None)
    }
    fn write_metadata(&self, _: &str, _: Vec<u8>) {}
}

/// A recovering replica on node 1, which has just founded a group of five.
struct Bench {
    replica: Replica,
    disk: Rc<CountingDisk>,
    now: Moment,
}

impl Bench {
    fn new() -> Self {
        let disk = Rc::new(CountingDisk::default());
        let host = Host {
            node: NodeId(1),
            disk: disk.clone(),
            budget: Rc::default(),
            settings: Settings::default(),
            is_resident_page: |_| true,
            is_vacant_page: |_, cells| cells.is_empty(),
        };
        let mut bench = Self {
            replica: Replica::found(Moment(0), host, SHARD, &[1, 2, 3, 4, 5].map(NodeId), 1),
            disk,
            now: Moment(0),
        };
        bench.poll();
        bench.flush();
        bench
    }

    /// Returns the names of the messages that go to the sender at once.
    fn tell(&mut self, term: u64, body: Body) -> Vec<&'static str> {
        let message = Message {
            from_generation: GenerationId(7),
            to_generation: self.replica.outbox.generation,
            term: Term(term),
            recovery_status: RecoveryStatus::Trusted,
            lineage: 7,
            serial: 0,
            tip: Default::default(),
            body,
        };
        self.replica.handle_message(self.now, NodeId(2), message);
        self.poll()
    }

    fn flush(&mut self) -> Vec<&'static str> {
        (0..self.disk.0.take()).for_each(|_| self.replica.handle_disk(self.now, Completion::Log(SHARD, Outcome::Done)));
        self.poll()
    }

    fn poll(&mut self) -> Vec<&'static str> {
        let mut out = Vec::new();
        self.replica.poll(self.now, &mut out);
        out.iter().filter(|(to, _)| *to == NodeId(2)).map(|(_, message)| message.name()).collect()
    }

    fn grants_recovery_vote(&mut self, term: u64, last: Position) -> bool {
        self.now.0 += SECOND;
        assert!(
            !self.tell(term, Body::AskRecoveryVote { last, omitted: Vec::new() }).contains(&"recovery-vote"),
            "a vote must be flushed first"
        );
        self.flush().contains(&"recovery-vote")
    }
}

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: LogIndex(index) }
}

fn append(previous: Position, terms: &[u64], committed: u64, rejoin_grant: Option<u64>) -> Body {
    let entries = terms.iter().map(|term| (Term(*term), Bytes::new())).collect();
    let committed = LogIndex(committed);
    let rejoin_grant = rejoin_grant.map(LogIndex);
    Body::Append(Append {
        previous,
        entries,
        committed,
        settled_version: LogIndex::NONE,
        rejoin_grant,
        asks_pledge: None,
        succession: Succession::None,
        may_give_up: false,
        promises_more: false,
        sightings: Default::default(),
        warmth: Default::default(),
    })
}

#[test]
fn a_recovery_election_is_granted_only_for_a_higher_term_and_a_log_as_good() {
    let mut bench = Bench::new();
    bench.tell(3, append(at(1, 1), &[2, 3], 1, Some(9)));
    bench.flush();
    assert!(!bench.grants_recovery_vote(3, at(3, 3)));
    assert!(!bench.grants_recovery_vote(4, at(2, 50)));
    assert!(!bench.grants_recovery_vote(4, at(3, 2)));
    assert!(bench.grants_recovery_vote(4, at(3, 3)));
    assert!(
        bench.tell(4, Body::AskRecoveryVote { last: at(3, 3), omitted: Vec::new() }).contains(&"recovery-vote"),
        "a repeat"
    );
}

#[test]
fn a_replica_whose_own_log_names_another_lineage_of_its_node_is_no_longer_trusted() {
    for (committed, expected) in [(2, RecoveryStatus::Unverified), (3, RecoveryStatus::Stale)] {
        let mut bench = Bench::new();
        bench.tell(2, append(at(1, 1), &[2], 2, Some(2)));
        bench.flush();
        assert_eq!(bench.replica.recovery_status, RecoveryStatus::Trusted);
        let Body::Append(mut fence) = append(at(2, 2), &[2], committed, None) else { unreachable!() };
        fence.entries[0].1 = payload::encode_lineages(&[(NodeId(1), !bench.replica.writer.lineage())]);
        bench.tell(2, Body::Append(fence));
        bench.flush();
        assert_eq!(bench.replica.recovery_status, expected);
    }
}

#[test]
fn a_rejoin_grant_ends_with_the_message_that_changes_the_term() {
    let mut bench = Bench::new();
    assert_eq!(bench.tell(2, append(at(1, 1), &[], 1, Some(3))), ["ack"]);
    assert_eq!(bench.tell(3, append(at(1, 1), &[2, 2, 3], 4, None)), ["status"]);
    assert_eq!((bench.flush(), bench.replica.log().last()), (vec![], at(1, 1)));
}

#[test]
fn a_rejoining_replica_votes_once_it_holds_the_entry_and_knows_it_committed() {
    let mut bench = Bench::new();
    bench.tell(2, append(at(1, 1), &[2], 1, Some(3)));
    assert_eq!(bench.replica.recovery_status, RecoveryStatus::Stale);
    bench.tell(2, append(at(2, 2), &[2], 2, Some(3)));
    assert_eq!(bench.replica.recovery_status, RecoveryStatus::Unverified);
    bench.tell(2, append(at(2, 3), &[], 3, Some(3)));
    assert_eq!(bench.replica.recovery_status, RecoveryStatus::Trusted);
}

#[test]
fn the_flush_of_a_replaced_entry_vouches_for_nothing() {
    let mut bench = Bench::new();
    bench.tell(2, append(at(1, 1), &[2, 2], 1, Some(9)));
    bench.tell(3, append(at(1, 1), &[3, 3], 1, Some(9)));
    bench.replica.handle_disk(bench.now, Completion::Log(SHARD, Outcome::Done));
    assert_eq!(bench.replica.writer.flushed, LogIndex(1));
}

#[test]
fn an_entry_that_makes_no_sense_is_damage_and_no_panic() {
    let no_voters = payload::encode_members(&Members::default());
    for data in [&[9][..], &[1, 200], &[2, 255, 255, 255, 255, 0], &[2, 9, 0, 0, 0, 240], &[3], &no_voters] {
        let entries = vec![(Term(2), Bytes::copy_from_slice(data))];
        let mut bench = Bench::new();
        bench.tell(
            2,
            Body::Append(Append {
                previous: at(1, 1),
                entries,
                committed: LogIndex(2),
                settled_version: LogIndex::NONE,
                rejoin_grant: Some(LogIndex(2)),
                asks_pledge: None,
                succession: Succession::None,
                may_give_up: false,
                promises_more: false,
                sightings: Default::default(),
                warmth: Default::default(),
            }),
        );
        assert!(bench.replica.pages().read(b"any").is_err(), "{data:?}");
    }
}

/// `postcard` has no field names, so a reordered field would misread old disks and older nodes without any error.
#[test]
fn the_formats_stay_as_they_are() {
    let hard_state =
        HardState { term: Term(3), vote: 4, rejoined_at: LogIndex(5), members_version: LogIndex(6), ..HardState::NONE };
    let mut state = State {
        mark: FlushMark { lineage: 1, serial: 2 },
        hard_state,
        committed: LogIndex(7),
        last_index: LogIndex(8),
        ancestry: Default::default(),
        is_unguarded: false,
        sightings: Default::default(),
    };
    // An earlier build's states have no ancestry, and are still read.
    let earlier = [1, 1, 2, 3, 4, 2, 0, 5, 6, 0, 0, 7, 8];
    assert_eq!(saved::encode(&State::decode(&earlier).unwrap()), saved::encode(&state));
    state.ancestry.add(FlushMark { lineage: 9, serial: 10 });
    state.is_unguarded = true;
    // Nor have later ones any sightings.
    let earlier = [&earlier[..], &[1, 9, 0, 0, 0, 10, 1]].concat();
    assert_eq!(saved::encode(&State::decode(&earlier).unwrap()), saved::encode(&state));
    state.sightings.note(FlushMark { lineage: 11, serial: 12 }.into());
    assert_eq!(saved::encode(&state), [&earlier[..], &[1, 11, 0, 0, 0, 12]].concat());

    let members =
        Members { version: LogIndex(1), voters: vec![NodeId(2)], learner: Some(NodeId(3)), ..Members::default() };
    assert_eq!(payload::encode_members(&members), [3, 1, 1, 2, 1, 3, 0][..]);
    let (voters, leaving) = (vec![NodeId(2), NodeId(3)], Some(NodeId(2)));
    for (joining, data) in [(None, &[3, 1, 2, 2, 3, 0, 1, 2][..]), (Some(NodeId(3)), &[3, 1, 2, 2, 3, 1, 3, 1, 2])] {
        let changing = Members { version: LogIndex(1), voters: voters.clone(), learner: None, leaving, joining };
        assert_eq!(payload::encode_members(&changing), data);
        assert!(matches!(payload::decode(&data.into()), Ok(payload::Payload::Members(read)) if read == changing));
    }
    let id = SegmentId { term: Term(4), number: 5 };
    let segments = vec![loom_store::SegmentFile { id, index_offset: 6, bytes: 7 }];
    let (entry, covers, public_page, lineages) = (at(8, 10), at(8, 9), "p".into(), Lineages::default());
    let mut manifest =
        saved::Manifest { entry, covers, members, segments, public_page, lineages, ..Default::default() };
    // An earlier build's manifests have no lineages, and are still read: as records, and as entries.
    let fields = [8, 10, 8, 9, 1, 1, 2, 1, 3, 0, 1, 4, 5, 6, 7, 1, b'p'];
    let record = saved::Manifest::decode(&[&[1][..], &fields].concat()).unwrap();
    assert_eq!(saved::encode(&record), saved::encode(&manifest));
    let data = [&[6][..], &fields].concat().into();
    let Ok(payload::Payload::Manifest(logged)) = payload::decode(&data) else { panic!("it is no manifest") };
    assert_eq!(saved::encode(&logged), saved::encode(&manifest));
    manifest.lineages.add(at(11, 12), &[(NodeId(2), 13)]);
    let fields = [&fields[..], &[1, 2, 11, 12, 13]].concat();
    assert_eq!(saved::Manifest::decode(&saved::encode(&manifest)).unwrap().lineages, manifest.lineages);
    assert_eq!(payload::encode_lineages(&[(NodeId(2), 13)]), [10, 1, 2, 13][..]);
    // Nor have those of format 5 a renewal.
    let record = saved::Manifest::decode(&[&[1][..], &fields].concat()).unwrap();
    assert_eq!(saved::encode(&record), saved::encode(&manifest));
    manifest.renewal = loom_store::renewal::Renewal::NEEDLESS;
    let fields = [&fields[..], &[1, 0, 0, 0, 0]].concat();
    // Nor have those of formats 6 and 7 any weights of garbage.
    let record = saved::Manifest::decode(&[&[1][..], &fields].concat()).unwrap();
    assert_eq!(saved::encode(&record), saved::encode(&manifest));
    manifest.garbage = vec![14];
    let fields = [&fields[..], &[1, 14]].concat();
    assert_eq!(saved::encode(&manifest), [&[1][..], &fields].concat());
    assert_eq!(payload::encode_manifest(&manifest), [&[6][..], &fields].concat());
    let part = crate::SegmentPart { segment: id, offset: 6, pages: 7, data: "d".into() };
    assert_eq!(payload::encode_images(&part), [5, 4, 5, 6, 7, b'd'][..]);
    assert_eq!(payload::Packer::default().encode(&[1, 0, 0, 0, b'w'], b"p"), [4, 1, b'p', 1, 1, 0, 0, 0, b'w'][..]);

    let body = append(at(4, 5), &[6], 7, Some(8));
    let message = Message {
        from_generation: GenerationId(1),
        to_generation: GenerationId(2),
        term: Term(3),
        recovery_status: RecoveryStatus::Unverified,
        lineage: 9,
        serial: 15,
        tip: Tip { branch: Branch { at: at(10, 11), id: 12 }, committed: at(13, 14) },
        body,
    };
    assert_eq!(
        postcard::to_stdvec(&message).unwrap(),
        [1, 2, 3, 1, 9, 15, 10, 11, 12, 13, 14, 0, 4, 5, 1, 6, 0, 7, 0, 1, 8, 0, 0, 0, 0, 0, 0]
    );
}

/// Stores nothing, and can't read its log just now.
struct BusyDisk;

impl Reader for BusyDisk {
    fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        Err(DiskError::Unavailable("out of memory".into()))
    }
    fn read_segment(&self, _: ShardId, _: SegmentId, _: Range<u64>) -> Result<Vec<u8>, DiskError> {
        Err(DiskError::Unavailable("out of memory".into()))
    }
}

impl Disk for BusyDisk {
    fn saved_replicas(&self) -> Result<Vec<SavedReplica>, DiskError> {
        Ok(Vec::new())
    }
    fn submit_log(&self, _: ShardId, _: LogJob) {
        panic!("the log was written");
    }
    fn submit_pages(&self, _: ShardId, _: PageJob) {
        panic!("the page store was written");
    }
    fn submit_side_job(&self, _: ShardId, side_job: SideJob) {
        side_job.run(self);
    }
    fn read_metadata(&self, _: &str) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(None)
    }
    fn write_metadata(&self, _: &str, _: Vec<u8>) {}
}

#[test]
fn a_failed_read_at_the_start_is_no_damage() {
    let state = saved::encode(&State {
        ancestry: Default::default(),
        is_unguarded: false,
        sightings: Default::default(),
        mark: FlushMark::default(),
        hard_state: HardState::NONE,
        committed: LogIndex(1),
        last_index: LogIndex(1),
    });
    let saved = SavedReplica {
        shard: SHARD,
        state,
        entries: Some(LogIndex(1)..=LogIndex(1)),
        record: None,
        segments: Default::default(),
        guarded_mark: None,
    };
    let host = Host {
        node: NodeId(1),
        disk: Rc::new(BusyDisk),
        budget: Rc::default(),
        settings: Settings::default(),
        is_resident_page: |_| true,
        is_vacant_page: |_, cells| cells.is_empty(),
    };
    assert!(matches!(Replica::open(Moment(0), host, saved, 1), Err(DiskError::Unavailable(_))));
}
