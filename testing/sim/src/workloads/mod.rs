//! The applications that the simulated cluster runs, each with its traffic and its model.

mod arcade;
mod caravan;
mod emberfall;
mod fair;
mod grove;
mod guild;
mod harbor;
mod inn;
mod ladders;
mod programs;
mod realm;
mod skirmish;

use std::sync::Arc;
use std::time::Duration;

use loom_engine::Application;
use loom_protocol::{Outcome, Path};
use loom_units::Random;
use serde_json::Value;

pub use self::arcade::{Arcade, ArcadeEvent, Gamer};
pub use self::caravan::{Caravan, CaravanEvent, Seat};
pub use self::emberfall::Emberfall;
pub use self::fair::{Fair, FairEvent};
pub(crate) use self::grove::DENSE_ORCHARD_BYTES;
pub use self::grove::{Grove, GroveEvent, Orchard, Step};
pub use self::guild::{Guild, GuildEvent};
pub use self::harbor::{Harbor, HarborEvent};
pub use self::inn::{Inn, InnEvent};
pub use self::ladders::{LadderEvent, Ladders};
pub use self::programs::{Compared, Method, Op, ProgramEvent, Programs, Target, compare_layouts};
pub use self::realm::{Realm, RealmEvent};
pub use self::skirmish::{Skirmish, SkirmishEvent};
pub use crate::cluster::{OutsideCall, Provider, UnaskedRun};
pub use crate::outside::{Exchange, Feed, Hearing, Request, Sights};
use crate::violation::Violation;

/// An application, what to ask of it, and how to judge its answers.
pub trait Workload {
    /// What a client may ask for.
    type Event: Clone;

    /// Whether its follow-ups may end as dead letters. If so, the operator retries some amid the faults.
    const HAS_DEAD_LETTERS: bool = false;
    /// Whether it starts tasks. If so, the operator retries parked ones amid the faults.
    const HAS_TASKS: bool = false;
    /// The names of its queries, whose retries may get other answers. [`Self::check`] must judge each of those.
    const QUERIES: &[&str] = &[];
    /// Longer than any of its timers.
    const SETTLING: Duration = Duration::from_secs(2);

    /// A workload that draws from `random`.
    fn new(random: Random) -> Self;
    /// The application.
    fn application() -> Arc<dyn Application>;
    /// The call for an event.
    fn request(event: &Self::Event) -> Request;
    /// The events that build the first world, in order.
    fn set_up(&mut self) -> Vec<Self::Event>;
    /// The contexts that get a subscriber each.
    fn watched(&mut self) -> Vec<Path>;
    /// The contexts that get a mirror, each with the number of its player, or 0 for an operator.
    fn mirrored(&mut self) -> Vec<(Path, u32)> {
        Vec::new()
    }
    /// The context of each player who keeps attending one. Those contexts must have the fair's event `cry`.
    fn attended(&mut self) -> Vec<Path> {
        Vec::new()
    }
    /// An event that is likely, but not sure, to make sense.
    fn draw(&mut self) -> Self::Event;
    /// A context that is likely to exist.
    fn draw_context(&mut self) -> Path;
    /// Takes note that an event committed, so that later draws make sense.
    fn learn(&mut self, event: &Self::Event);
    /// The timers that an event may set, each by a number of its own and with its wait.
    fn timers_set(_: &Self::Event) -> Vec<(u64, Duration)> {
        Vec::new()
    }
    /// The number of the timer, if this is the run of one.
    fn timer_fired(_: &UnaskedRun) -> Option<u64> {
        None
    }
    /// The events that read the final state. `events` and `exchanges` are in step, and all have ended.
    fn closing_reads(&self, events: &[Self::Event], exchanges: &[Exchange]) -> Vec<Self::Event>;
    /// Holds all that was seen against the model. With `complete`, nothing may be still on its way.
    fn check(
        &self,
        events: &[Self::Event],
        exchanges: &[Exchange],
        feeds: &[&Feed],
        complete: bool,
    ) -> Result<(), Violation>;
    /// Holds what mirrors showed against the model. With `complete`, each must have its final view.
    fn check_mirrors(
        &self,
        _events: &[Self::Event],
        _exchanges: &[Exchange],
        _sights: &[&Sights],
        _complete: bool,
    ) -> Result<(), Violation> {
        Ok(())
    }
    /// Holds the outputs that those players got against all that there were.
    fn check_hearings(&self, _hearings: &[&Hearing], _feeds: &[&Feed], _complete: bool) -> Result<(), Violation> {
        Ok(())
    }
    /// With [`Self::HAS_DEAD_LETTERS`], holds those that are `kept` in the end against the closing reads. With
    /// `may_have_forgotten`, the run has outlasted its first forwarding addresses.
    fn check_dead_letters(
        &self,
        _events: &[Self::Event],
        _exchanges: &[Exchange],
        _kept: &[Value],
        _may_have_forgotten: bool,
    ) -> Result<(), Violation> {
        Ok(())
    }
    /// With [`Self::HAS_TASKS`], holds those that are `parked` in the end against the closing reads, and against the
    /// `calls` that reached the outside. A restored world has made none.
    fn check_tasks(
        &self,
        _events: &[Self::Event],
        _exchanges: &[Exchange],
        _parked: &[Value],
        _calls: Option<&[OutsideCall]>,
    ) -> Result<(), Violation> {
        Ok(())
    }
}

/// The result of the last event that `is_it` picks. If that has none, `check` has failed.
fn last_result<E, R: serde::de::DeserializeOwned>(
    check: &'static str,
    events: &[E],
    exchanges: &[Exchange],
    is_it: impl Fn(&E) -> bool,
) -> Result<R, Violation> {
    let read = events.iter().zip(exchanges).rfind(|(event, _)| is_it(event));
    match read.and_then(|(_, exchange)| exchange.ending.as_ref()) {
        Some((_, Outcome::Ok(_, result))) => result.to_value().map_err(|bad| Violation::new(check, bad.to_string())),
        ending => Err(Violation::new(check, format!("the closing read gave {ending:?}"))),
    }
}
