//! One shard's engine, with what a gateway and a log would do for it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use loom::testing::{START_MS, Value};
use loom_engine::{
    Application, Committed, Damaged, Engine, GatewayId, Incoming, Outgoing, Predecessor, Purpose, RecordLimits,
    Request, RequestId, Response, Routes, SendingNumber, Settings, ToGateway,
};
use loom_pages::{Item, Write};
use loom_protocol::{Call, Caller, Encoding, Outcome, Path, Payload, Role, Timeouts};
use loom_units::{LaneKey, Moment, NodeId, Now, ShardId, Term};

const CALLS_IN_BATCH: usize = 500;
/// A lane hands requests over in runs.
const CALLS_IN_RUN: usize = 64;

/// A call that a client has made.
pub(crate) struct Made {
    pub(crate) client: usize,
    pub(crate) name: String,
    pub(crate) caller: Caller,
    pub(crate) to: Path,
    pub(crate) event: &'static str,
    pub(crate) args: Payload,
    pub(crate) is_rejected: bool,
    pub(crate) home: Option<Path>,
}

impl Made {
    /// An operator's, with binary arguments.
    pub(crate) fn new(client: usize, to: &str, event: &'static str, args: &Value) -> Self {
        let (name, caller) = (format!("runner-{client:x}"), Caller::new("", Role::Operator));
        let args = Payload::from_value(Encoding::Binary, args).expect("JSON can be encoded");
        Self {
            client,
            name,
            caller,
            to: to.parse().expect("it is a path"),
            event,
            args,
            is_rejected: false,
            home: None,
        }
    }
}

struct NoPages;

impl Committed for NoPages {
    fn read(&self, _: &[u8]) -> Result<Vec<u8>, Damaged> {
        Ok(Vec::new())
    }

    fn keys(&self, _: &[u8], _: Option<&[u8]>, _: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        Ok(Vec::new())
    }
}

pub(crate) struct Shard {
    application: Arc<dyn Application>,
    pub(crate) engine: Engine,
    now: Now,
    /// Each client's last `seq`, and its last home.
    seqs: Vec<u64>,
    homes: Vec<Option<Path>>,
    open_calls: u64,
    serial: u64,
    pub(crate) logged_bytes: usize,
    /// What making requests and reading responses have taken. That is a gateway's work.
    outside: Duration,
    pub(crate) digest: Option<u64>,
    page_keys: Vec<Vec<u8>>,
}

impl Shard {
    pub(crate) fn new(application: Arc<dyn Application>, clients: usize, open_calls: u64) -> Self {
        let shard = ShardId(0x5a17_c3e9_0b42_d600);
        let mut routes = Routes::default();
        routes.root = Some(shard);
        let settings = Settings {
            builds: Default::default(),
            shard,
            term: Term(1),
            application: application.clone(),
            probe: Arc::default(),
            stopwatch: None,
            routes: Rc::new(routes.into()),
            retry_window: Duration::from_secs(600),
            records: RecordLimits::default(),
            memory: loom_engine::MemoryLimits::NONE,
            seed: 1,
            secret: loom_units::Secret::default(),
            timeouts: Timeouts::STANDARD,
            assumed_cost: Duration::ZERO,
            costs: Default::default(),
        };
        let now = Now { moment: Moment(0), unix_ms: START_MS };
        let engine = Engine::open(now, settings, Box::new(NoPages)).expect("an empty store can be read");
        Self {
            application,
            engine,
            now,
            seqs: vec![0; clients],
            open_calls,
            logged_bytes: 0,
            homes: vec![None; clients],
            serial: 0,
            outside: Duration::ZERO,
            digest: std::env::var_os("DIGEST").map(|_| 0),
            page_keys: Vec::new(),
        }
    }

    /// A gateway does this before it sends a call.
    pub(crate) fn admit(&self, call: Made) -> Made {
        let home = self.application.admit(&call.caller, &call.to, call.event, &call.args);
        Made { home: home.expect("every call is allowed"), ..call }
    }

    /// Returns the mean µs of a call, in the engine and outside it.
    pub(crate) fn run(&mut self, calls: &[Made]) -> (f64, f64) {
        let start = Instant::now();
        self.outside = Duration::ZERO;
        for (number, batch) in calls.chunks(CALLS_IN_BATCH).enumerate() {
            self.run_batch(batch, number == 0);
        }
        let each = |time: Duration| time.as_secs_f64() * 1e6 / calls.len() as f64;
        (each(start.elapsed() - self.outside), each(self.outside))
    }

    #[inline(never)]
    fn run_batch(&mut self, calls: &[Made], ends_numbering: bool) {
        self.now = Now { moment: self.now.moment + Duration::from_millis(2), unix_ms: self.now.unix_ms + 2 };
        let (mut requests, mut held) = (Vec::new(), Vec::with_capacity(calls.len()));
        for run in calls.chunks(CALLS_IN_RUN) {
            self.make_requests(run, &mut requests, &mut held);
            self.engine.handle_requests(self.now, GatewayId(NodeId(1), LaneKey::FIRST), &mut requests);
        }
        while self.engine.work(self.now, true) <= self.now.moment {}
        let batch = self.engine.seal(ends_numbering);
        self.engine.handle_commit();
        for message in self.read_responses(batch, calls, held) {
            self.engine.handle(self.now, message);
        }
    }

    /// A gateway holds each request until it is answered.
    #[inline(never)]
    fn make_requests(&mut self, calls: &[Made], requests: &mut Vec<Rc<Request>>, held: &mut Vec<Rc<Request>>) {
        let start = Instant::now();
        for Made { client, name, caller, to, event, args, home, .. } in calls {
            let caller = caller.clone();
            self.seqs[*client] += 1;
            self.serial += 1;
            let (seq, at) = (self.seqs[*client], self.now.unix_ms);
            let home = home.clone();
            let ack = seq.saturating_sub(self.open_calls);
            let after = (self.open_calls > 1).then(|| {
                let own = home.as_ref().unwrap_or(to);
                let earlier = self.homes[*client].replace(own.clone())?;
                Some(Predecessor { seq: seq - 1, home: Some(earlier).filter(|it| it != own), is_query: false })
            });
            let call =
                Call { client: name.into(), seq, at, ack, to: to.clone(), event: (*event).into(), args: args.clone() };
            let (id, purpose, after) = (RequestId(self.serial), Purpose::Event, after.flatten());
            let number = Some(SendingNumber { term: Term(1), serial: self.serial });
            held.push(Rc::new(Request { id, purpose, caller, call, home, after, arrived_ms: at, number }));
            requests.extend(held.last().cloned());
        }
        self.outside += start.elapsed();
    }

    /// Returns what the shard has sent to itself.
    #[inline(never)]
    fn read_responses(&mut self, batch: Vec<u8>, calls: &[Made], held: Vec<Rc<Request>>) -> Vec<Incoming> {
        let (start, mut counts, mut own, is_digested) = (Instant::now(), (0, 0), Vec::new(), self.digest.is_some());
        let mut note = |bytes: &[u8]| {
            self.digest.iter_mut().for_each(|it| *it = it.rotate_left(5) ^ loom_units::stable_hash(bytes));
        };
        for item in loom_pages::items(if is_digested { &batch } else { &[] }) {
            match item.unwrap() {
                Item::Restart => self.page_keys.clear(),
                Item::Definition(key, _) => self.page_keys.push(key.to_vec()),
                Item::Run(page, run) => {
                    for write in loom_pages::writes(run).map(Result::unwrap).filter(|it| *it != Write::SURVEY) {
                        let mut bytes = self.page_keys[page as usize].clone();
                        write.encode(&mut bytes);
                        note(&bytes);
                    }
                }
            }
        }
        let sender = self.engine.as_sender();
        for message in self.engine.outbox().drain(..) {
            match message {
                Outgoing::Gateway(_, ToGateway::Response(id, Response::Done(Outcome::Ok(stamp, result)))) => {
                    note(&(id.0 ^ stamp.clock).to_le_bytes());
                    note(&result.bytes);
                    counts.0 += 1;
                }
                Outgoing::Gateway(_, ToGateway::Response(id, Response::Done(Outcome::Rejected(stamp, why)))) => {
                    note(&(id.0 ^ stamp.clock).to_le_bytes());
                    note(why.message.as_bytes());
                    counts.1 += 1;
                }
                Outgoing::Shard(_, message) => own.push(Incoming::Shard(sender, message)),
                _ => {}
            }
        }
        let rejected = calls.iter().filter(|call| call.is_rejected).count();
        assert_eq!(counts, (calls.len() - rejected, rejected), "every call ends as it should");
        self.logged_bytes += batch.len();
        drop(held);
        self.outside += start.elapsed();
        own
    }
}
