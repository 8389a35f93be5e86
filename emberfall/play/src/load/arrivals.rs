//! When events are due, and in which rooms: one thread's share of every stream, as Poisson processes.
//!
//! Nothing here hears of replies. That is what keeps the load open-loop: a slow cluster is offered no less.

use std::sync::Arc;

use rand::RngExt;
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Distribution, Exp1};

use crate::plan::{Plan, Rng, RoomId};
use crate::scenario::{Kind, Place, Stream};

/// Draws from weighted choices in constant time.
pub(super) struct Lottery<T> {
    prizes: Vec<T>,
    index: WeightedAliasIndex<f64>,
    total: f64,
}

impl<T: Copy> Lottery<T> {
    /// `None` if nothing has any weight.
    pub(super) fn new(choices: impl IntoIterator<Item = (T, f64)>) -> Option<Self> {
        let (prizes, weights): (Vec<T>, Vec<f64>) = choices.into_iter().unzip();
        Some(Self { prizes, total: weights.iter().sum(), index: WeightedAliasIndex::new(weights).ok()? })
    }

    pub(super) fn draw(&self, random: &mut Rng) -> T {
        self.prizes[self.index.sample(random)]
    }
}

/// The bursts of one stream that begin with one kind of travel, or with none. These draw their rooms differently, so
/// a thread has a different share of each.
pub(super) struct Source {
    plan: Arc<Plan>,
    thread: usize,
    pub(super) stream: usize,
    travel: Option<Kind>,
    /// The second of the run at which the stream's own time begins.
    pub(super) origin: f64,
    pub(super) first_kinds: Lottery<Kind>,
    pub(super) rooms: Option<Lottery<RoomId>>,
    reshuffles: u64,
    /// How much more load must pass before the next burst, in expected bursts.
    until_next: f64,
}

impl Source {
    pub(super) fn all(plan: &Arc<Plan>, thread: usize, random: &mut Rng) -> Vec<Self> {
        let travels = [None, Some(Kind::Travel), Some(Kind::TravelFar)];
        let classes = (0..plan.scenario.streams.len()).flat_map(|stream| travels.map(|travel| (stream, travel)));
        let sources = classes.filter_map(|(stream, travel)| {
            let mix = plan.scenario.streams[stream].mix.0.iter().copied();
            let mut source = Self {
                plan: plan.clone(),
                thread,
                stream,
                travel,
                origin: 0.0,
                first_kinds: Lottery::new(mix.filter(|&(kind, _)| kind.is_travel().then_some(kind) == travel))?,
                rooms: None,
                reshuffles: 0,
                until_next: random.sample(Exp1),
            };
            source.rooms = source.weigh_rooms();
            Some(source)
        });
        sources.collect()
    }

    /// Adds the times of the bursts between two seconds of the run, which are close enough for the rate to be level.
    pub(super) fn advance(&mut self, from: f64, to: f64, random: &mut Rng, due: &mut Vec<f64>) {
        let stream = &self.plan.scenario.streams[self.stream];
        let time = (from + to) / 2.0 - self.origin;
        let reshuffles =
            if stream.reshuffle.0 > 0.0 && self.travel.is_none() { (time / stream.reshuffle.0) as u64 } else { 0 };
        if reshuffles != self.reshuffles {
            self.reshuffles = reshuffles;
            self.rooms = self.weigh_rooms();
        }
        let share = self.rooms.as_ref().map_or(0.0, |rooms| rooms.total) * self.first_kinds.total;
        let load = stream.rate.at(time) * share * (to - from) / f64::from(stream.burst());
        while self.until_next < load {
            due.push(from + (to - from) * self.until_next / load);
            self.until_next += random.sample::<f64, _>(Exp1);
        }
        self.until_next -= load;
    }

    fn weigh_rooms(&self) -> Option<Lottery<RoomId>> {
        let stream = &self.plan.scenario.streams[self.stream];
        let shares = match self.travel {
            Some(kind) => travel_shares(&self.plan, stream, kind),
            None => self.plan.shares(stream, self.reshuffles),
        };
        let played = |(room, share): (RoomId, f64)| Some((room, share * self.plan.share_played(room, self.thread)?));
        Lottery::new(shares.into_iter().filter_map(played))
    }
}

/// Travel leaves evenly from the rooms `within`. Unless the load machines meet, a player never changes machine, so with
/// `towards`, a machine plays as much of the travel as it has of the rooms where it ends.
fn travel_shares(plan: &Plan, stream: &Stream, kind: Kind) -> Vec<(RoomId, f64)> {
    let within = match (*stream.within.get_ref(), stream.towards().and_then(Place::region)) {
        // Near travel can reach a region only from inside it.
        (Place::World, Some(region)) if kind == Kind::Travel => Place::Region(region),
        (within, _) => within,
    };
    let own_share = |place: Place| plan.own_rooms(place).count() as f64 / plan.rooms_in(place).len() as f64;
    let decisive = stream.towards().filter(|_| !plan.part.meets).unwrap_or(within);
    let each = own_share(decisive) / plan.own_rooms(within).count() as f64;
    plan.own_rooms(within).map(|room| (room, each)).collect()
}

#[test]
fn the_threads_of_all_machines_add_up_to_the_rate() {
    use crate::plan::Part;
    let scenario = crate::scenario::Scenario::parse(include_str!("../../../../scenarios/convoy.toml")).unwrap();
    let mut due = vec![Vec::new(); scenario.streams.len()];
    for (index, thread) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let plan = Arc::new(Plan::new(scenario.clone(), Part { index, count: 2, meets: false }, Some(2)));
        let mut random = plan.random([index as u8, thread as u8]);
        for mut source in Source::all(&plan, thread, &mut random) {
            source.advance(30.0, 60.0, &mut random, &mut due[source.stream]);
        }
    }
    for (stream, due) in scenario.streams.iter().zip(due) {
        let expected = stream.rate.at(45.0) * 30.0;
        assert!((due.len() as f64 - expected).abs() < 4.0 * expected.sqrt(), "{}: {}", stream.name, due.len());
    }
}
