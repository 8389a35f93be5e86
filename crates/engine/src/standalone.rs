//! The engine without a cluster, for applications' own tests.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{Call, Caller, Encoding, Outcome, Output, Path, Payload};
use loom_units::{LaneKey, Moment, NodeId, Now, ShardId};

use crate::{
    Address, Application, Committed, Damaged, Engine, Message, Purpose, Request, Response, Routes, Settings, Watch,
};

const SHARD: ShardId = ShardId(0x100);
const GATEWAY: Address = Address::Gateway(NodeId(1), LaneKey::FIRST);
/// Follow-ups that keep causing each other would otherwise hang the test.
const MAX_ROUNDS: usize = 1_000_000;

/// One shard that owns everything and commits at once, in memory: the real engine, for an application's tests.
pub struct Standalone {
    engine: Engine,
    pages: Pages,
    now: Now,
    deadline: Moment,
    seq: u64,
}

#[derive(Clone, Default)]
struct Pages(Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Committed for Pages {
    fn read(&self, page: &[u8]) -> Result<Vec<u8>, Damaged> {
        Ok(self.0.borrow().get(page).cloned().unwrap_or_default())
    }

    fn keys(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Result<Vec<Vec<u8>>, Damaged> {
        let pages = self.0.borrow();
        let keys = pages.range::<[u8], _>((after.map_or(Bound::Included(prefix), Bound::Excluded), Bound::Unbounded));
        Ok(keys.map(|(key, _)| key).take_while(|key| key.starts_with(prefix)).take(limit).cloned().collect())
    }
}

impl Standalone {
    /// An empty world whose clock stands at `unix_ms`.
    pub fn new(application: Arc<dyn Application>, unix_ms: u64) -> Self {
        let (pages, now, mut routes) = (Pages::default(), Now { moment: Moment(0), unix_ms }, Routes::default());
        routes.root = Some(SHARD);
        let settings = Settings {
            shard: SHARD,
            term: 1,
            application,
            beacon: Arc::default(),
            stopwatch: None,
            routes: Rc::new(RefCell::new(routes)),
            retry_window: Duration::from_secs(600),
            resident_bytes: usize::MAX,
            seed: 0,
        };
        let engine = Engine::open(now, settings, Box::new(pages.clone())).expect("an empty store can be read");
        Self { engine, pages, now, deadline: now.moment, seq: 0 }
    }

    /// Admits and runs one event, then every follow-up that it leads to.
    pub fn call(&mut self, caller: &Caller, to: &Path, event: &str, args: Payload) -> Outcome {
        let admitted = match crate::admit_backup_event(caller, event) {
            Some(purpose) => purpose.map(|purpose| (purpose, None)),
            None => self.engine.settings.application.admit(caller, to, event, &args).map(|home| (Purpose::Event, home)),
        };
        let (purpose, home) = match admitted {
            Ok(admitted) => admitted,
            Err(error) => return error.into(),
        };
        self.seq += 1;
        let (seq, at) = (self.seq, self.now.unix_ms);
        let call = Call { client: "test".into(), seq, at, ack: seq - 1, to: to.clone(), event: event.into(), args };
        let request = Request { ticket: seq, purpose, caller: caller.clone(), call, home, after: None, arrived_ms: at };
        self.engine.handle(self.now, GATEWAY, Message::Request(Box::new(request)));
        let outcome = self.settle().into_iter().find_map(|message| match message {
            Message::Response(_, Response::Done(outcome)) => Some(outcome),
            _ => None,
        });
        outcome.expect("a lone shard answers every call")
    }

    /// Moves the clock on, firing timers as their times pass.
    pub fn advance(&mut self, by: Duration) {
        let (start, end) = (self.now, self.now.moment + by);
        while self.now.moment < end {
            let moment = self.deadline.max(self.now.moment + Duration::from_millis(1)).min(end);
            self.now = Now { moment, unix_ms: start.unix_ms + (moment - start.moment).as_millis() as u64 };
            self.settle();
        }
    }

    /// The outputs that `context` still keeps, from number `from` on.
    pub fn outputs(&mut self, context: &Path, mut from: u64) -> Vec<Output> {
        let mut outputs = Vec::new();
        loop {
            let watch = Watch { context: context.clone(), token: 1, from: Some(from), incarnation: None };
            self.engine.handle(self.now, GATEWAY, Message::Watch(Box::new(watch)));
            let feed = self.settle().into_iter().find_map(|message| match message {
                Message::Feed(feed) if feed.token == 1 => Some(feed),
                _ => None,
            });
            // An earlier incarnation may have no outputs left while a later one has.
            let Some(feed) = feed.filter(|feed| !feed.outputs.is_empty() || feed.first > from) else { return outputs };
            from = feed.first + feed.outputs.len() as u64;
            outputs.extend(feed.outputs.into_iter().zip(feed.first..).map(|((stamp, data), n)| Output {
                context: context.clone(),
                n,
                stamp,
                data: Payload { encoding: Encoding::Binary, bytes: data.into_vec() },
            }));
        }
    }

    /// Works until nothing is left to do at this time, and returns what was sent to the gateway.
    fn settle(&mut self) -> Vec<Message> {
        let mut answers = Vec::new();
        for _ in 0..MAX_ROUNDS {
            self.deadline = self.engine.work(self.now, true);
            let committing = self.engine.unsealed().is_some();
            if committing {
                self.commit();
            }
            let letters = std::mem::take(self.engine.outbox());
            if !committing && letters.is_empty() && self.deadline > self.now.moment {
                return answers;
            }
            for (to, message) in letters {
                match to {
                    Address::Shard(_) => self.engine.handle(self.now, Address::Shard(SHARD), message),
                    Address::Gateway(..) => answers.push(message),
                }
            }
        }
        panic!("follow-ups or timers keep causing each other without any time passing");
    }

    fn commit(&mut self) {
        let (batch, mut pages) = (self.engine.seal(), self.pages.0.borrow_mut());
        for (key, run) in loom_pages::runs(&batch).flatten() {
            let page = pages.entry(key.to_vec()).or_default();
            if page.capacity() - page.len() < run.len() {
                *page = loom_pages::fold(&[page]).expect("the engine wrote it");
                page.reserve(page.len() + run.len());
            }
            page.extend_from_slice(run);
        }
        self.engine.handle_commit();
    }
}

#[cfg(test)]
mod tests;
