//! Assembles a view from the shards' own feeds, as a gateway does.

use std::sync::Arc;
use std::time::Duration;

use loom_protocol::{CallError, Caller, ErrorCode, Path};
use loom_views::{Assembly, DeferredDrop, Viewer, Views};
use serde_json::Value;

use super::{GATEWAY, Standalone};
use crate::message::view_stream::ViewAsk;
use crate::message::{FromGateway, Incoming, ToGateway};

/// An upgrade that fails would otherwise hang the test.
const PATIENCE: Duration = Duration::from_secs(5);
/// How much time passes whenever the view has to wait. Handlers see none of it.
const STEP: Duration = Duration::from_millis(2);

impl Standalone {
    /// The snapshot that a mirror of `context` would begin with. `is_admitted` is the verdict of the context's rule.
    pub fn view(&mut self, caller: &Caller, context: &Path, is_admitted: bool) -> Result<Value, CallError> {
        let views = Arc::new(Views::clone(&self.application.views()).minding(&self.builds));
        let viewer = Viewer::new(caller, is_admitted);
        viewer.check_chance(&views, context)?;
        let mut assembly = Assembly::new(self.now.moment, GATEWAY.0, context.clone(), views, self.seq).screened();
        assembly.expect(self.now.moment, &viewer, false);
        let view = if self.catch_up(&mut assembly) {
            assembly.check(&viewer, None, None).map(|_| snapshot(&assembly, &viewer))
        } else {
            Err(CallError::new(
                ErrorCode::Unavailable,
                format!("some state in the view of {context} can't be upgraded"),
            ))
        };
        self.ask_all(assembly.close(&mut DeferredDrop::default()));
        view
    }

    /// Brings a view up to the present. False if it does not get there.
    pub(super) fn catch_up(&mut self, assembly: &mut Assembly) -> bool {
        let (question, deadline) = (assembly.question(), self.now.moment + PATIENCE);
        while assembly.answered() < question && self.now.moment < deadline {
            let mut asks = Vec::new();
            assembly.poll(self.now.moment, |ask| asks.push(ask));
            if asks.is_empty() && !assembly.is_rendering() {
                self.pass_time(self.now.moment + STEP);
                let due = |place: &usize| self.shards[*place].deadline <= self.now.moment;
                self.busy.extend((0..self.shards.len()).filter(due).collect::<Vec<_>>());
            }
            for message in self.ask_all(asks) {
                if let ToGateway::View(feed) = message {
                    assembly.handle_feed(self.now.moment, *feed);
                }
            }
        }
        assembly.answered() >= question
    }

    fn ask_all(&mut self, asks: Vec<ViewAsk>) -> Vec<ToGateway> {
        for ask in asks {
            let owner = self.owner(ask.top());
            self.deliver(owner, Incoming::Gateway(GATEWAY, FromGateway::View(Box::new(ask))));
        }
        self.settle()
    }
}

pub(super) fn snapshot(assembly: &Assembly, viewer: &Viewer) -> Value {
    let mut view = Value::Null;
    for change in assembly.cache().changes_since(viewer, None) {
        change.apply(&mut view).expect("a snapshot builds a view");
    }
    view
}
