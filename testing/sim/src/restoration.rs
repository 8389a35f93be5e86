//! Judges a backup. It is restored into a lone engine, whose timers and follow-ups then run their course. That world
//! must be just the one that the events before the backup's stamp lead to.

use std::time::Duration;

use loom_engine::{DeadLetter, ParkedTask, Standalone};
use loom_protocol::backup::{self, Extent, Import, Part, Restore};
use loom_protocol::{Caller, Encoding, Outcome, Path, Payload, Role, Stamp};
use loom_units::Moment;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::cluster::EPOCH_MS;
use crate::outside::{Backup, Exchange};
use crate::violation::{Violation, demand};
use crate::workloads::Workload;

/// No simulated clock is as far ahead.
const LATEST_TIMER: Duration = Duration::from_hours(2 * 365 * 24);

/// All of `exchanges` must have a stamp, and have ended before `now`.
pub(crate) fn check<W: Workload>(
    workload: &W,
    backup: &Backup,
    events: &[W::Event],
    exchanges: &[Exchange],
    now: Moment,
    may_have_forgotten: bool,
) -> Result<(), Violation> {
    let stamp = backup.stamp;
    let is_earlier = |exchange: &Exchange| matches!(&exchange.ending, Some((_, Outcome::Ok(own, _) | Outcome::Rejected(own, _))) if *own < stamp);
    let earlier = events.iter().zip(exchanges).filter(|(_, exchange)| is_earlier(exchange));
    let (mut events, mut exchanges): (Vec<_>, Vec<_>) = earlier.map(|(a, b)| (a.clone(), b.clone())).unzip();
    exchanges.iter_mut().for_each(|exchange| exchange.later_answers.clear());
    // This world's time can be set beyond every late timer's, so none of them is excused.
    let late = exchanges.iter_mut().map(|exchange| std::mem::take(&mut exchange.has_late_timers));
    let has_late_timers = late.filter(|&is_late| is_late).count() > 0;

    let mut world = Standalone::new(W::application(), EPOCH_MS + now.0 / 1_000_000);
    world.let_visits_lapse();
    let parts = backup.chunks.iter().flatten();
    for parts in &backup.chunks {
        send::<IgnoredAny>(&mut world, backup::IMPORT, &import_of(stamp, parts.clone()))?;
    }
    for sleeper in parts.filter(|part| part.sleeps) {
        send::<IgnoredAny>(&mut world, backup::WAKE, &[&sleeper.context])?;
    }
    world.advance(W::SETTLING);
    if has_late_timers {
        world.jump(LATEST_TIMER);
        world.advance(W::SETTLING);
    }
    check_nothing_is_pending(&mut world)?;
    demand("backups", world.tries().is_empty(), || "a task was tried after a restore".into())?;

    let client = exchanges.iter().map(|exchange| exchange.client + 1).max().unwrap_or(0);
    for (seq, event) in (1..).zip(workload.closing_reads(&events, &exchanges)) {
        let (request, sent) = (W::request(&event), now + Duration::from_millis(seq));
        let outcome = world.call(&operator(), &request.to, request.event, request.args.clone());
        exchanges.push(Exchange {
            client,
            seq,
            request,
            is_query: false,
            copies: 0,
            at: 0,
            sent,
            ending: Some((sent, outcome)),
            later_answers: Vec::new(),
            has_late_timers: false,
        });
        events.push(event);
    }
    let verdict = workload.check(&events, &exchanges, &[], true);
    let kept: Vec<_> = world.dead_letters().iter().map(DeadLetter::to_json).collect();
    let verdict = verdict.and_then(|()| workload.check_dead_letters(&events, &exchanges, &kept, may_have_forgotten));
    let parked: Vec<_> = world.parked_tasks().iter().map(ParkedTask::to_json).collect();
    let verdict = verdict.and_then(|()| workload.check_tasks(&events, &exchanges, &parked, None));
    verdict.map_err(|violation| Violation::new("backups", format!("restored as of {stamp}: {violation}")))
}

/// What `loom restore` would send, whose id is never zero either.
pub(crate) fn import_of(stamp: Stamp, parts: Vec<Part>) -> Import {
    Import { stamp, at: None, stopped_at: None, parts, restore: Restore { id: 1, run: 0, extent: Extent::default() } }
}

/// A backup of the restored world shows whether any timer or follow-up is stuck.
fn check_nothing_is_pending(world: &mut Standalone) -> Result<(), Violation> {
    let (_, chunks) = world.back_up(&Path::root()).map_err(|error| Violation::new("backups", format!("{error:?}")))?;
    let stuck = chunks.iter().flatten().find(|part| part.sleeps).map(|part| &part.context);
    demand("backups", stuck.is_none(), || format!("after a restore, {stuck:?} never gets done"))
}

fn send<R: DeserializeOwned>(world: &mut Standalone, event: &str, args: &impl Serialize) -> Result<R, Violation> {
    send_to(world, &Path::root(), event, args)
}

/// Sends one of the events of backups.
pub(crate) fn send_to<R: DeserializeOwned>(
    world: &mut Standalone,
    to: &Path,
    event: &str,
    args: &impl Serialize,
) -> Result<R, Violation> {
    let args = Payload::from_value(Encoding::Binary, args).expect("the types of backups always encode");
    match world.call(&operator(), to, event, args) {
        Outcome::Ok(_, result) => Ok(result.to_value().expect("a node's answer can be read")),
        outcome => Err(Violation::new("backups", format!("{event} gave {outcome:?}"))),
    }
}

fn operator() -> Caller {
    Caller::new("restorer", Role::Operator)
}
