//! Ranges, ranks and pages of children, read and changed by events across shards. The keys are few, so reads keep meeting
//! the open intents of writes within their stretches, and just beside them.

mod model;

use std::sync::Arc;

use loom_engine::Application;
use loom_protocol::{Encoding, Path, Payload};
use loom_test_apps::ladders::{League, Step};
use loom_units::Random;
use serde_json::json;

use super::{Exchange, Feed, Request, Workload};
use crate::dice::Dice;
use crate::violation::Violation;

const LADDERS: usize = 3;
const ITEMS: u64 = 3;
/// Names of one digit sort as their numbers do.
const PLAYERS: u64 = 10;
/// So many offers, of which no two fit one leaf, make a page large enough to be kept in rows.
const BALLAST: i64 = 140;
const BALLAST_BYTES: usize = 1030;

/// Three ladders.
pub struct Ladders {
    random: Random,
}

/// An event of the ladders.
#[derive(Clone, Debug)]
pub enum LadderEvent {
    /// Creates a ladder.
    Found(usize),
    /// Takes steps at one.
    Play(usize, Vec<Step>),
    /// Runs at one, and takes steps at others.
    Tour(usize, Vec<(usize, Vec<Step>)>),
    /// The query that is like `Play`.
    Look(usize, Vec<Step>),
    /// The query that is like `Tour`.
    Survey(usize, Vec<(usize, Vec<Step>)>),
}

fn ladder(number: usize) -> Path {
    format!("/ladder:{number}").parse().expect("numbers are names")
}

impl Ladders {
    fn draw_step(&mut self, only_reads: bool) -> Step {
        let random = &mut self.random;
        let (item, number) = (random.below(ITEMS) as u32, random.below(12) as i64 - 6);
        let (player, most) = (random.below(PLAYERS) as u32, random.index(4));
        match random.below(if only_reads { 40 } else { 100 }) {
            0..8 => Step::After((item, number), most),
            8..14 => Step::DownFrom((item, number), most),
            14..18 => Step::Count(item),
            18..30 => Step::Rank(player),
            30..36 => Step::Page(player.into(), most),
            36..40 => Step::RungsAfter(player, most),
            40..58 => Step::Offer((item, number), most),
            58..62 => Step::Withdraw((item, number)),
            62..68 => Step::Buy(item),
            68..86 => Step::Score(player, number),
            86..89 => Step::Retire(player),
            89..94 => Step::Toggle(player),
            94 => Step::CloseMarket,
            95 => Step::EndSeason,
            _ => Step::Fail,
        }
    }

    fn draw_visit(&mut self, only_reads: bool) -> (usize, Vec<Step>) {
        (self.random.index(LADDERS), (0..=self.random.below(3)).map(|_| self.draw_step(only_reads)).collect())
    }
}

impl Workload for Ladders {
    type Event = LadderEvent;

    const QUERIES: &[&str] = &["look", "survey"];

    fn new(random: Random) -> Self {
        Self { random }
    }

    fn application() -> Arc<dyn Application> {
        loom::application::<League>()
    }

    fn request(event: &LadderEvent) -> Request {
        let addressed = |visits: &[(usize, Vec<Step>)]| {
            json!(Vec::from_iter(visits.iter().map(|(at, steps)| (ladder(*at), steps))))
        };
        let (to, event, args) = match event {
            LadderEvent::Found(at) => (Path::root(), "found", json!({"ladder": at.to_string()})),
            LadderEvent::Play(at, steps) => (ladder(*at), "play", json!({"steps": steps})),
            LadderEvent::Look(at, steps) => (ladder(*at), "look", json!({"steps": steps})),
            LadderEvent::Survey(at, visits) => {
                (Path::root(), "survey", json!({"at": ladder(*at), "visits": addressed(visits)}))
            }
            LadderEvent::Tour(at, visits) => {
                (Path::root(), "tour", json!({"at": ladder(*at), "visits": addressed(visits)}))
            }
        };
        let args = Payload::from_value(Encoding::Binary, &args).expect("JSON can be encoded");
        Request { to, event, args, is_malformed: false }
    }

    fn set_up(&mut self) -> Vec<LadderEvent> {
        let ballast = (0..BALLAST).map(|price| Step::Offer((ITEMS as u32, price), BALLAST_BYTES));
        let ballast = ballast.map(|step| LadderEvent::Play(0, vec![step]));
        let is_large = self.random.one_in(3);
        (0..LADDERS).map(LadderEvent::Found).chain(ballast.filter(|_| is_large)).collect()
    }

    fn watched(&mut self) -> Vec<Path> {
        Vec::new()
    }

    fn draw(&mut self) -> LadderEvent {
        let only_reads = self.random.one_in(3);
        let (at, steps) = self.draw_visit(only_reads);
        let is_query = only_reads && !self.random.one_in(4);
        if self.random.one_in(2) {
            return if is_query { LadderEvent::Look(at, steps) } else { LadderEvent::Play(at, steps) };
        }
        let (home, visits) = (self.random.index(LADDERS), vec![(at, steps), self.draw_visit(only_reads)]);
        if is_query { LadderEvent::Survey(home, visits) } else { LadderEvent::Tour(home, visits) }
    }

    fn draw_context(&mut self) -> Path {
        ladder(self.random.index(LADDERS))
    }

    fn learn(&mut self, _: &LadderEvent) {}

    fn closing_reads(&self, _: &[LadderEvent], _: &[Exchange]) -> Vec<LadderEvent> {
        let all = [Step::After((0, i64::MIN), 1000), Step::Page(1, 1000), Step::RungsAfter(0, 1000)];
        (0..LADDERS).map(|at| LadderEvent::Play(at, all.into())).collect()
    }

    fn check(&self, events: &[LadderEvent], exchanges: &[Exchange], _: &[&Feed], _: bool) -> Result<(), Violation> {
        model::check(events, exchanges)
    }
}
