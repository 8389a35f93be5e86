//! Plays the node's executor of tasks, and the outside world that they call.

use std::task::{Context, Poll, Waker};
use std::time::Duration;

use loom_engine::{TaskRef, TaskTry, TryEnding};
use loom_protocol::{Encoding, Payload};
use loom_units::{Moment, ShardId};

use super::machine::Input;
use super::{Cluster, Happening};
use crate::dice::{Dice, ms};
use crate::trace::trace;

/// A try of a task that reached the outside.
#[derive(Clone, Debug)]
pub struct OutsideCall {
    /// The true time.
    pub at: Moment,
    /// The task.
    pub task: TaskRef,
    /// Its input.
    pub input: Payload,
}

/// How the outside answers.
#[derive(Clone, Copy, Debug, Default)]
pub enum Provider {
    /// Mostly at once and well, but some calls fail, and some are never answered.
    #[default]
    Flaky,
    /// Well, after so long.
    Steady(Duration),
    /// With an error.
    Down,
}

impl Cluster {
    /// Every call so far.
    pub fn outside_calls(&self) -> &[OutsideCall] {
        &self.outside_calls
    }

    /// The call is made at once. Its ending is lost if the process does not live to see it.
    pub(super) fn try_task(&mut self, node: usize, lane: usize, shard: ShardId, task: TaskTry) {
        if !task.is_wanted() {
            return;
        }
        let Poll::Ready(answer) = task.future().as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            panic!("a task in the simulator does no I/O, and so never waits");
        };
        let (takes, ending) = match self.provider {
            Provider::Steady(takes) => (takes, answer),
            Provider::Down => (ms(1), TryEnding::failed("the provider is down")),
            Provider::Flaky => match self.random.below(20) {
                0 => (ms(1), TryEnding::GaveUp("the provider refuses".into())),
                1..3 => (task.spec.timeout, TryEnding::failed("it timed out")),
                3..7 => (self.random.between(ms(1), ms(20)), TryEnding::failed("the answer was lost")),
                7..10 => (self.random.between(ms(1), task.spec.timeout), answer),
                _ => (self.random.between(ms(1), ms(20)), answer),
            },
        };
        let TaskTry { id, input, .. } = task;
        trace!("n{node} calls the outside for {}, and after {takes:?} gets {ending:?}", id.task);
        let input = Payload { encoding: Encoding::Binary, bytes: input };
        self.outside_calls.push(OutsideCall { at: self.time(), task: id.task.clone(), input });
        let ended = Input::TryEnded(shard, Box::new((id, ending)));
        self.schedule.add(self.time() + takes, Happening::Input(node, self.generation(node), lane, ended));
    }
}
