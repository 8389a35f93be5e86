//! Visits, and what each player gets of a context's outputs.

use loom_protocol::receivers::Receivers;
use loom_protocol::{Caller, Encoding, Path, Payload, name_of_subject, visit};

use super::{Declined, Sandbox, Value, json, parse, player, tester};
use crate::fields::presence::LAPSE;
use crate::{Name, Root};

/// A player's visit in a [`Sandbox`]. It lasts until the test or a handler ends it, and follows its context to a new owner.
///
/// ```
/// # use loom::{prelude::*, testing::{OpenVisit, Sandbox, json}};
/// # #[loom::context] struct Lobby { here: Presence }
/// # #[loom::events] impl Lobby { #[on_join(allow = true)] fn joined(&self) {} }
/// let lobby = Sandbox::<Lobby>::new();
/// let visit: OpenVisit<Lobby> = lobby.attend_as("ada", "/", json!({})).unwrap();
/// visit.lapse();
/// assert_eq!(visit.ended().as_deref(), Some("lapsed"));
/// ```
pub struct OpenVisit<'a, R> {
    /// The id that handlers see.
    pub id: Name,
    sandbox: &'a Sandbox<R>,
    caller: Caller,
    context: Path,
}

impl<R: Root> Sandbox<R> {
    /// Begins a visit of the player `subject`. `args` are those of the context's `#[on_join]` method.
    #[track_caller]
    pub fn attend_as(&self, subject: &str, context: &str, args: Value) -> Result<OpenVisit<'_, R>, Declined> {
        let ticket = self.call_as(subject, context, visit::ATTEND, args)?;
        let id = parse(ticket["visit"].as_str().expect("a ticket has an id"));
        Ok(OpenVisit { id, sandbox: self, caller: player(subject), context: parse(context) })
    }

    /// Those of the [outputs](Self::outputs) that the player `subject` would get. One who [may not subscribe](Self::may_subscribe) gets none.
    #[track_caller]
    pub fn outputs_as(&self, subject: &str, context: &str) -> Vec<Value> {
        if !self.may_subscribe(subject, context) {
            return Vec::new();
        }
        self.outputs_for(Some(&name_of_subject(subject)), context)
    }

    #[track_caller]
    pub(super) fn outputs_for(&self, player: Option<&str>, context: &str) -> Vec<Value> {
        let outputs = self.engine.borrow_mut().transcript(&parse(context)).to_vec();
        let outputs = outputs.into_iter().map(Receivers::split);
        let received = outputs.filter(|(receivers, _)| receivers.include(player));
        received.map(|(_, bytes)| super::in_json(&Payload { encoding: Encoding::Binary, bytes })).collect()
    }
}

impl<R: Root> OpenVisit<'_, R> {
    /// Ends it, as its client would.
    #[track_caller]
    pub fn leave(self) {
        self.send(&self.caller, visit::LEAVE).unwrap_or_else(|declined| panic!("leaving has failed: {declined}"));
    }

    /// Ends it, as if its client had been gone for the whole grace. The clock does not move.
    #[track_caller]
    pub fn lapse(&self) {
        self.send(&tester(), LAPSE).unwrap_or_else(|declined| panic!("lapsing has failed: {declined}"));
    }

    /// Why it has ended, as its client would be told, if it has.
    pub fn ended(&self) -> Option<String> {
        match self.send(&self.caller, visit::STATE) {
            Ok(state) => state["ended"].as_str().map(str::to_owned),
            Err(declined) => Some(declined.code),
        }
    }

    fn send(&self, caller: &Caller, event: &str) -> Result<Value, Declined> {
        let args = json!({"visit": self.id, "name": Name::of_subject(&self.caller.subject)});
        let mut context = self.context.clone();
        loop {
            match self.sandbox.call_from(caller, context.as_str(), event, &args) {
                Err(Declined { moved_to: Some(path), .. }) => context = path,
                answer => return answer,
            }
        }
    }
}
