//! One of the lane's replicas, with the shard's engine on top while the replica leads.

use std::collections::VecDeque;
use std::time::Duration;

use loom_engine::{Committed, Damaged, Engine, Incoming, SomeKeys, Uncertainty, read_map};
use loom_replica::{Pages, Replica};
use loom_units::{HashMap, LogIndex, Moment, NodeId, Now, Term};

use crate::outbox::Outbox;
use crate::packet::{Envelope, LeaderInfo, Peer};
use crate::timing::{Activity, LogTimes, ShardTimes, Timing};

/// A batch of this size is proposed without waiting for the window to end.
const BATCH_BYTES: usize = 256 << 10;
/// How long a lane that wrote or asked is remembered, to be told when the engine here starts or stops.
const INTEREST_LASTS: Duration = Duration::from_secs(3);
/// Envelopes kept between winning an election and being able to serve.
const MAX_EARLY_ENVELOPES: usize = 16_384;

pub(crate) struct HostedShard {
    pub(crate) replica: Replica,
    pub(crate) leading: Option<Leading>,
    /// The last term that had an engine. No term gets a second: it could not know what the first had promised.
    spent_term: Term,
    early: Vec<Incoming>,
    interested: HashMap<Peer, Moment>,
    pub(crate) log_times: LogTimes,
    pub(crate) shard_times: ShardTimes,
}

pub(crate) struct Leading {
    pub(crate) engine: Engine,
    pub(crate) term: Term,
    /// How many it has run since the balancer's last sample.
    pub(crate) events: u64,
    /// The log indexes of the batches that have not committed yet.
    proposed: VecDeque<LogIndex>,
    last_proposal: Moment,
    /// How many batches have.
    committed: u64,
}

/// How many bytes of pages one listing of keys may read.
const LISTED_BYTES: usize = 4 << 20;

struct Store(Pages);

impl Committed for Store {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        self.0.read(page).map_err(|_| Damaged)
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        self.0.possible_keys(prefix, after, limit, usize::MAX).map(|(keys, _)| keys).map_err(|_| Damaged)
    }

    fn some_keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<SomeKeys, Damaged> {
        let (keys, may_be_more) = self.0.possible_keys(prefix, after, limit, LISTED_BYTES).map_err(|_| Damaged)?;
        Ok(SomeKeys { keys, may_be_more })
    }
}

impl HostedShard {
    pub(crate) fn new(replica: Replica) -> Self {
        Self {
            replica,
            leading: None,
            spent_term: Term::NONE,
            early: Vec::new(),
            interested: HashMap::default(),
            log_times: LogTimes::default(),
            shard_times: ShardTimes::default(),
        }
    }

    pub(crate) fn engine(&mut self) -> Option<&mut Engine> {
        self.leading.as_mut().map(|leading| &mut leading.engine)
    }

    pub(crate) fn note_interest(&mut self, now: Moment, peer: Peer) {
        if self.interested.insert(peer, now).is_none() && self.interested.len().is_multiple_of(256) {
            self.interested.retain(|_, &mut heard| now - heard < INTEREST_LASTS);
        }
    }

    /// Gives a message to the engine. False if there is none, and none is about to start.
    #[inline]
    pub(crate) fn deliver(&mut self, now: Now, me: NodeId, message: Incoming) -> bool {
        match &mut self.leading {
            Some(leading) => leading.engine.handle(now, message),
            None if self.replica.leader() == Some(me) && self.early.len() < MAX_EARLY_ENVELOPES => {
                self.early.push(message)
            }
            None => return false,
        }
        true
    }

    pub(crate) fn leader_info(&self, with_map: bool) -> Envelope {
        Envelope::LeaderInfo(Box::new(LeaderInfo {
            shard: self.replica.shard(),
            term: self.leading.as_ref().map_or(Term::NONE, |leading| leading.term),
            serving: self.leading.is_some(),
            members: self.replica.members().voters.clone(),
            map: with_map.then(|| read_map(&Store(self.replica.pages())).ok()).flatten(),
        }))
    }

    /// Tells the engine what has committed, or drops it if its term is over. Returns whether either happened.
    pub(crate) fn follow_log(&mut self, now: Moment, outbox: &mut Outbox, timing: &Timing) -> bool {
        let Some(leading) = &mut self.leading else { return false };
        let open = leading.proposed.len();
        if self.replica.serving_term() == Some(leading.term) && !leading.engine.is_damaged() {
            while leading.proposed.pop_front_if(|index| *index <= self.replica.applied()).is_some() {
                let first = leading.engine.outbox().len();
                leading.engine.handle_commit();
                leading.committed += 1;
                leading.engine.handle_checkpoint(leading.committed);
                self.shard_times.note_commit(timing, self.replica.members(), first..leading.engine.outbox().len());
            }
            return leading.proposed.len() < open;
        }
        self.leading = None;
        self.shard_times = ShardTimes::default();
        self.announce(now, outbox);
        true
    }

    /// Starts an engine if the replica has begun to serve, and returns whether it did.
    pub(crate) fn start_engine(
        &mut self,
        now: Now,
        uncertainty: Uncertainty,
        outbox: &mut Outbox,
        settings: impl FnOnce(Term) -> loom_engine::Settings,
    ) -> bool {
        let Some(term) = self.replica.serving_term().filter(|_| self.leading.is_none()) else {
            if self.replica.leader() != Some(outbox.me().0) {
                self.early = Vec::new();
            }
            return false;
        };
        let is_fresh = std::mem::replace(&mut self.spent_term, term) < term;
        let engine = is_fresh.then(|| Engine::open(now, settings(term), Box::new(Store(self.replica.pages()))));
        let Some(Ok(mut engine)) = engine else {
            // Its pages can't be read. This is tried again at every turn until the term has ended.
            self.replica.give_up_term(now.moment);
            return false;
        };
        engine.handle_uncertainty(uncertainty);
        for message in std::mem::take(&mut self.early) {
            engine.handle(now, message);
        }
        self.leading = Some(Leading {
            engine,
            term,
            events: 0,
            committed: 0,
            proposed: VecDeque::new(),
            last_proposal: Moment::default(),
        });
        self.note_interest(now.moment, outbox.me());
        self.announce(now.moment, outbox);
        true
    }

    /// Lets the engine work, and proposes its batch if the window has passed. Returns when to call again.
    pub(crate) fn work(&mut self, now: Now, window: Duration, timing: &mut Timing) -> Moment {
        let Some(leading) = &mut self.leading else { return Moment::NEVER };
        let may_propose = !self.replica.is_transferring();
        timing.ledger.switch_to(Activity::Events);
        let deadline = leading.engine.work(now, may_propose && self.replica.has_room());
        let Some(bytes) = leading.engine.unsealed().filter(|_| may_propose) else { return deadline };
        let due = leading.last_proposal + window;
        if now.moment < due && bytes < BATCH_BYTES {
            return deadline.min(due);
        }
        timing.ledger.switch_to(Activity::Replication);
        assert_eq!(self.replica.serving_term(), Some(leading.term), "an engine writes only in its own term");
        let previous = leading.proposed.back().copied().unwrap_or(self.replica.applied());
        let index = self.replica.propose(&leading.engine.seal(true)).expect("a serving leader takes every proposal");
        assert!(index > previous, "a batch comes after all that was proposed or applied before it");
        leading.proposed.push_back(index);
        self.shard_times.note_seal(timing, index);
        leading.last_proposal = now.moment;
        // Events may have been waiting for a fresh batch.
        if bytes < BATCH_BYTES { deadline } else { now.moment }
    }

    fn announce(&mut self, now: Moment, outbox: &mut Outbox) {
        self.interested.retain(|_, &mut heard| now - heard < INTEREST_LASTS);
        for &peer in self.interested.keys() {
            outbox.send(peer, self.leader_info(false));
        }
    }
}
