//! Arenas with fog of war, whose mirrors are held against a replay of the events up to each update's stamp.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_engine::{Application, Failure, Placement, Scope, Undelivered, Views};
use loom_protocol::{CallError, Caller, Encoding, ErrorCode, Outcome, Path, Payload, Stamp};
use loom_test_apps::skirmish;
use loom_units::{Moment, Random};
use serde_json::{Map, Value, json};

use super::{Exchange, Feed, Request, Sights, Workload};
use crate::cluster::viewer_name;
use crate::dice::Dice;
use crate::outside::Sight;
use crate::violation::{Violation, demand};

const ARENAS: u32 = 2;
/// They are numbered from 1, and each has a hero of its name.
const PLAYERS: u32 = 4;
const SQUARES: u32 = 3;
const UNITS: u32 = 5;
const CHAT_LINES: usize = 3;

/// Two arenas, and four players who watch them.
pub struct Skirmish {
    /// Where each hero was last known to be.
    locations: BTreeMap<u32, u32>,
    secrets: u32,
    random: Random,
}

/// What a client may ask for. The first number is an arena's.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum SkirmishEvent {
    Open(u32),
    Bless { points: i64 },
    Travel { from: u32, to: u32, hero: u32 },
    Seat(u32, u32, Vec<u32>),
    Kick(u32, u32),
    Place { arena: u32, unit: u32, square: u32, secret: String },
    Raze(u32, u32),
    Wipe(u32),
    Whisper(u32, u32, String),
    Cheer(u32, i64),
    Summon(u32, u32),
    Dismiss(u32, u32),
    Give { arena: u32, from: u32, to: u32, gems: i64 },
    Step { arena: u32, hero: u32, square: u32 },
    Earn { arena: u32, hero: u32, gems: i64 },
}

/// Runs `summon` in the first build, and all else in the second.
struct TwoBuilds {
    old: Arc<dyn Application>,
    new: Arc<dyn Application>,
}

impl Application for TwoBuilds {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.new.admit(caller, to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.new.may_subscribe(caller, context)
    }

    fn may_mirror(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.new.may_mirror(caller, context)
    }

    fn views(&self) -> Arc<Views> {
        self.new.views()
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        if method == "summon" { &self.old } else { &self.new }.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.new.report(scope, undelivered)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.new.placement(kind)
    }

    fn schema(&self) -> String {
        self.new.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.new.inspect(scope)
    }
}

fn arena_path(arena: u32) -> Path {
    Path::root().child("arena", &arena.to_string()).expect("numbers are names")
}

fn hero_path(arena: u32, hero: u32) -> Path {
    arena_path(arena).child("hero", &viewer_name(hero)).expect("it is a name")
}

impl Skirmish {
    fn below(&mut self, bound: u32) -> u32 {
        self.random.below(bound.into()) as u32
    }

    /// Now and then it is so long that an update takes several messages, and a first copy several slices.
    fn secret(&mut self) -> String {
        self.secrets += 1;
        format!("secret-{}-{}", self.secrets, "x".repeat(if self.random.one_in(60) { 50_000 } else { 0 }))
    }
}

impl Workload for Skirmish {
    type Event = SkirmishEvent;

    fn new(random: Random) -> Self {
        Self { locations: (1..=PLAYERS).map(|hero| (hero, hero % ARENAS)).collect(), secrets: 0, random }
    }

    fn application() -> Arc<dyn Application> {
        let old = loom::application::<skirmish::first::Skirmish>();
        Arc::new(TwoBuilds { old, new: loom::application::<skirmish::Skirmish>() })
    }

    fn request(event: &SkirmishEvent) -> Request {
        use SkirmishEvent::*;
        let name = viewer_name;
        let (to, event, args) = match event.clone() {
            Open(arena) => (Path::root(), "open", json!({"arena": arena.to_string()})),
            Bless { points } => (Path::root(), "bless", json!({"points": points})),
            Travel { from, to, hero } => {
                (Path::root(), "travel", json!({"hero": name(hero), "from": from.to_string(), "to": to.to_string()}))
            }
            Seat(arena, player, squares) => {
                (arena_path(arena), "seat", json!({"player": name(player), "squares": squares}))
            }
            Kick(arena, player) => (arena_path(arena), "kick", json!({"player": name(player)})),
            Place { arena, unit, square, secret } => {
                (arena_path(arena), "place", json!({"unit": unit, "square": square, "secret": secret}))
            }
            Raze(arena, unit) => (arena_path(arena), "raze", json!({"unit": unit})),
            Wipe(arena) => (arena_path(arena), "wipe", json!({})),
            Whisper(arena, to, secret) => (arena_path(arena), "whisper", json!({"to": name(to), "secret": secret})),
            Cheer(arena, points) => (arena_path(arena), "cheer", json!({"points": points})),
            Summon(arena, hero) => (arena_path(arena), "summon", json!({"hero": name(hero)})),
            Dismiss(arena, hero) => (arena_path(arena), "dismiss", json!({"hero": name(hero)})),
            Give { arena, from, to, gems } => {
                (arena_path(arena), "give", json!({"from": name(from), "to": name(to), "gems": gems}))
            }
            Step { arena, hero, square } => (hero_path(arena, hero), "step", json!({"square": square})),
            Earn { arena, hero, gems } => (hero_path(arena, hero), "earn", json!({"gems": gems})),
        };
        let args = Payload::from_value(Encoding::Binary, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<SkirmishEvent> {
        let mut events: Vec<_> = (0..ARENAS).map(SkirmishEvent::Open).collect();
        for (&hero, &arena) in &self.locations {
            events.extend([SkirmishEvent::Summon(arena, hero), SkirmishEvent::Seat(0, hero, vec![0, hero % SQUARES])]);
        }
        events
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn mirrored(&mut self) -> Vec<(Path, u32)> {
        let arenas = [(0, 0), (0, 1), (0, 2), (0, 3), (1, 1)].map(|(arena, viewer)| (arena_path(arena), viewer));
        arenas.into_iter().chain([(Path::root(), 0), (hero_path(0, 2), 2)]).collect()
    }

    fn draw(&mut self) -> SkirmishEvent {
        use SkirmishEvent::*;
        let (hero, other, square) = (1 + self.below(PLAYERS), 1 + self.below(PLAYERS), self.below(SQUARES));
        let (arena, any_arena, amount) = (self.locations[&hero], self.below(ARENAS), i64::from(1 + self.below(1000)));
        match self.below(100) {
            0..12 => Bless { points: amount },
            12..24 => Cheer(any_arena, amount),
            24..32 => Travel { from: arena, to: (arena + 1) % ARENAS, hero },
            32..40 => Seat(any_arena, hero, (0..SQUARES).filter(|_| self.random.one_in(2)).collect()),
            40..42 => Kick(any_arena, hero),
            42..56 => Place { arena: any_arena, unit: self.below(UNITS), square, secret: self.secret() },
            56..60 => Raze(any_arena, self.below(UNITS)),
            60 => Wipe(any_arena),
            61..68 => Whisper(any_arena, hero, self.secret()),
            68..73 => Summon(arena, hero),
            73..75 => Dismiss(arena, hero),
            75..87 => Give { arena, from: hero, to: other, gems: amount },
            87..93 => Step { arena, hero, square },
            _ => Earn { arena, hero, gems: amount },
        }
    }

    fn draw_context(&mut self) -> Path {
        let hero = 1 + self.below(PLAYERS);
        match self.below(10) {
            0 => Path::root(),
            1..5 => arena_path(self.below(ARENAS)),
            _ => hero_path(self.locations[&hero], hero),
        }
    }

    fn learn(&mut self, event: &SkirmishEvent) {
        if let SkirmishEvent::Travel { to: arena, hero, .. } | SkirmishEvent::Summon(arena, hero) = *event {
            self.locations.insert(hero, arena);
        }
    }

    fn closing_reads(&self, _: &[SkirmishEvent], _: &[Exchange]) -> Vec<SkirmishEvent> {
        Vec::new()
    }

    fn check(&self, _: &[SkirmishEvent], _: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        Ok(())
    }

    fn check_mirrors(
        &self,
        events: &[SkirmishEvent],
        exchanges: &[Exchange],
        sights: &[&Sights],
        complete: bool,
    ) -> Result<(), Violation> {
        // An event that expired has no known place in the order.
        if exchanges.iter().any(Exchange::is_in_doubt) {
            return Ok(());
        }
        let committed = events.iter().zip(exchanges).filter_map(|(event, exchange)| match &exchange.ending {
            Some((answered, Outcome::Ok(stamp, _))) => Some(Commit { stamp: *stamp, answered: *answered, event }),
            _ => None,
        });
        let mut commits: Vec<_> = committed.collect();
        commits.sort_by_key(|commit| commit.stamp);
        for sights in sights {
            check_sights(&commits, sights, complete)?;
        }
        Ok(())
    }
}

struct Commit<'a> {
    stamp: Stamp,
    answered: Moment,
    event: &'a SkirmishEvent,
}

fn check_sights(commits: &[Commit<'_>], sights: &Sights, complete: bool) -> Result<(), Violation> {
    let Sights { context, viewer, updates, refusal } = sights;
    let (mut model, mut rest) = (Model::default(), commits);
    for sight in updates {
        while let Some(commit) = rest.first().filter(|commit| commit.stamp <= sight.stamp) {
            model.run(commit.event);
            rest = &rest[1..];
        }
        let (expected, about) =
            (model.view(context, *viewer), format!("viewer {viewer} of {context} at {}", sight.stamp));
        check_privacy(sight, expected.as_ref().unwrap_or(&Value::Null), &about)?;
        demand("exact", expected.as_ref() == Ok(&sight.view), || {
            format!("{about} has\n  {}\n  and should have\n  {}", brief(&sight.view), brief(&json!(expected)))
        })?;
        let is_due = |commit: &&Commit<'_>| sight.asked_at.is_some_and(|asked| commit.answered < asked);
        if let Some(missed) = rest.iter().filter(is_due).find(|commit| commit.event.bears_on(context)) {
            return Err(Violation::new("fresh", format!("{about} lacks {:.200?} at {}", missed.event, missed.stamp)));
        }
    }
    for commit in rest {
        model.run(commit.event);
    }
    let last = refusal.map_or_else(|| Ok(updates.last().map_or(Value::Null, |last| last.view.clone())), Err);
    let expected = model.view(context, *viewer);
    demand("live", !complete || last == expected, || {
        format!(
            "viewer {viewer} of {context} is left with\n  {}\n  and not\n  {}",
            brief(&json!(last)),
            brief(&json!(expected))
        )
    })
}

/// No message of an update has a secret that the viewer may not see at its stamp.
fn check_privacy(sight: &Sight, allowed: &Value, about: &str) -> Result<(), Violation> {
    let allowed = allowed.to_string();
    for value in sight.changes.iter().filter_map(|change| change.value()) {
        let text = value.to_json().unwrap_or_default().to_string();
        for secret in text.split('"').filter(|text| text.starts_with("secret-")) {
            demand("private", allowed.contains(secret), || format!("{about} was sent {secret:.20}"))?;
        }
    }
    Ok(())
}

fn brief(value: &Value) -> String {
    value.to_string().replace("xxxxxxxxxx", "")
}

impl SkirmishEvent {
    /// Whether it writes to something in the view of `context`, once it has committed.
    fn bears_on(&self, context: &Path) -> bool {
        let written = match *self {
            Self::Bless { .. } => (0..ARENAS).map(arena_path).collect(),
            Self::Travel { from, to, hero } => vec![hero_path(from, hero), hero_path(to, hero)],
            Self::Give { arena, from, to, .. } => vec![hero_path(arena, from), hero_path(arena, to)],
            Self::Summon(arena, hero) | Self::Dismiss(arena, hero) => vec![hero_path(arena, hero)],
            _ => vec![Skirmish::request(self).to],
        };
        written.iter().any(|path| context.contains(path))
    }
}

#[derive(Default)]
struct Model<'a>(BTreeMap<u32, Arena<'a>>);

#[derive(Default)]
struct Arena<'a> {
    seats: BTreeMap<u32, &'a [u32]>,
    units: BTreeMap<u32, (u32, &'a str)>,
    chat: Vec<(u32, &'a str)>,
    score: i64,
    /// Each one's square and gems.
    heroes: BTreeMap<u32, (u32, i64)>,
}

impl<'a> Model<'a> {
    fn arena(&mut self, arena: u32) -> &mut Arena<'a> {
        self.0.entry(arena).or_default()
    }

    fn hero(&mut self, arena: u32, hero: u32) -> &mut (u32, i64) {
        self.arena(arena).heroes.get_mut(&hero).expect("an event has committed at a hero that exists")
    }

    fn run(&mut self, event: &'a SkirmishEvent) {
        use SkirmishEvent::*;
        match *event {
            Open(arena) => _ = self.arena(arena),
            Bless { points } => {
                for arena in self.0.values_mut() {
                    arena.score += points;
                }
            }
            Travel { from, to, hero } => {
                let traveller = self.arena(from).heroes.remove_entry(&hero);
                self.arena(to).heroes.extend(traveller);
            }
            Seat(arena, player, ref squares) => _ = self.arena(arena).seats.insert(player, squares),
            Kick(arena, player) => _ = self.arena(arena).seats.remove(&player),
            Place { arena, unit, square, ref secret } => _ = self.arena(arena).units.insert(unit, (square, secret)),
            Raze(arena, unit) => _ = self.arena(arena).units.remove(&unit),
            Wipe(arena) => {
                self.arena(arena).units.clear();
                self.arena(arena).chat.clear();
            }
            Whisper(arena, to, ref secret) => self.arena(arena).chat.push((to, secret)),
            Cheer(arena, points) => self.arena(arena).score += points,
            Summon(arena, hero) => _ = self.arena(arena).heroes.insert(hero, (0, 3)),
            Dismiss(arena, hero) => _ = self.arena(arena).heroes.remove(&hero),
            Give { arena, from, to, gems } => {
                self.hero(arena, from).1 -= gems;
                self.hero(arena, to).1 += gems;
            }
            Step { arena, hero, square } => self.hero(arena, hero).0 = square,
            Earn { arena, hero, gems } => self.hero(arena, hero).1 += gems,
        }
    }

    fn view(&self, context: &Path, viewer: u32) -> Result<Value, ErrorCode> {
        if context.is_root() {
            let arenas = self.0.iter().map(|(number, arena)| (number.to_string(), arena.view(0)));
            return Ok(json!({"arenas": Map::from_iter(arenas)}));
        }
        let (&number, arena) =
            self.0.iter().find(|(number, _)| arena_path(**number).contains(context)).expect("it is open");
        if *context == arena_path(number) {
            let is_admitted = viewer == 0 || arena.seats.contains_key(&viewer);
            return if is_admitted { Ok(arena.view(viewer)) } else { Err(ErrorCode::Forbidden) };
        }
        let (square, gems) = arena.heroes.get(&viewer).ok_or(ErrorCode::NoSuchContext)?;
        Ok(json!({"square": square, "gems": gems}))
    }
}

impl Arena<'_> {
    fn view(&self, viewer: u32) -> Value {
        let is_for = |player: u32| viewer == 0 || viewer == player;
        let watches = |square: u32| viewer == 0 || self.seats[&viewer].contains(&square);
        let mut view = json!({"units": {}, "chat": {}, "score": self.score, "heroes": {}});
        for (unit, (square, secret)) in self.units.iter().filter(|(_, (square, _))| watches(*square)) {
            view["units"][unit.to_string()] = json!({"square": square, "secret": secret});
        }
        for (place, &(to, secret)) in self.chat.iter().enumerate().rev().take(CHAT_LINES) {
            if is_for(to) {
                view["chat"][(place + 1).to_string()] = json!({"to": viewer_name(to), "secret": secret});
            }
        }
        for (&hero, (square, gems)) in self.heroes.iter().filter(|(_, (square, _))| watches(*square)) {
            view["heroes"][viewer_name(hero)] =
                if is_for(hero) { json!({"square": square, "gems": gems}) } else { json!({"square": square}) };
        }
        view
    }
}
