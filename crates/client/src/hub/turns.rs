//! A call by name takes several steps, any of which may be the one that takes effect. So that nothing overtakes it, its
//! session's later calls wait here until it has an outcome.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures_util::future::BoxFuture;
use loom_protocol::Outcome;
use loom_units::Moment;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{Command, Request, SessionId};
use crate::Error;

/// A call of several steps, as a session hands it over.
pub(crate) struct Errand {
    /// Sends [`Command::Step`]s, and then [`Command::EndTurn`].
    pub(crate) steps: BoxFuture<'static, Result<Outcome, Error>>,
    pub(crate) deadline: Option<Duration>,
    pub(crate) waiter: oneshot::Sender<Result<Outcome, Error>>,
    pub(crate) permit: OwnedSemaphorePermit,
}

/// For each session with an errand under way, the commands that wait for it, and since when.
#[derive(Default)]
pub(super) struct Turns(HashMap<SessionId, VecDeque<(Moment, Command)>>);

impl Turns {
    /// Returns the command unless it has to wait.
    pub(super) fn admit(&mut self, now: Moment, command: Command) -> Option<Command> {
        if let Command::Call(id, _) | Command::Errand(id, _) | Command::EndSession(id) = &command
            && let Some(line) = self.0.get_mut(id)
        {
            line.push_back((now, command));
            return None;
        }
        Some(command)
    }

    pub(super) fn begin(&mut self, id: SessionId, Errand { steps, waiter, permit, .. }: Errand) {
        self.0.entry(id).or_default();
        tokio::spawn(async move {
            let outcome = steps.await;
            drop(permit);
            let _ = waiter.send(outcome);
        });
    }

    /// The next command of a session whose errand has ended. Ask until there is none, or it is another errand.
    pub(super) fn next(&mut self, now: Moment, id: SessionId) -> Option<Command> {
        let line = self.0.get_mut(&id)?;
        let next = std::iter::from_fn(|| line.pop_front()).find_map(|(since, command)| aged(command, now - since));
        if next.is_none() {
            self.0.remove(&id);
        }
        next
    }

    pub(super) fn tick(&mut self, now: Moment) {
        for line in self.0.values_mut() {
            *line = line.drain(..).filter_map(|(since, command)| Some((now, aged(command, now - since)?))).collect();
        }
    }
}

/// Takes a wait off the command's time, and gives it up if that has run out.
fn aged(mut command: Command, wait: Duration) -> Option<Command> {
    match command {
        Command::Call(_, Request { deadline: Some(left), waiter, .. })
        | Command::Errand(_, Errand { deadline: Some(left), waiter, .. })
            if left < wait =>
        {
            let _ = waiter.send(Err(Error::GivenUp));
            return None;
        }
        Command::Call(_, Request { deadline: Some(ref mut left), .. })
        | Command::Errand(_, Errand { deadline: Some(ref mut left), .. }) => *left -= wait,
        _ => {}
    }
    Some(command)
}
