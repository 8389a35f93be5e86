//! Values whose JSON differs from what Serde would read, for the checks of what clients make of them.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use loom::prelude::*;

#[loom::context(mirror = true)]
struct World {
    #[visible]
    ratio: Value<f64>,
    #[visible]
    serial: Value<u128>,
    #[visible]
    tiles: Value<BTreeMap<(i32, i32), u32>>,
    /// By guild. Those who have none share a purse.
    #[visible]
    purses: Value<BTreeMap<Payee, u32>>,
    profile: Value<Profile>,
    badge: Value<Badge>,
    letters: Counter,
}

#[loom::data]
#[derive(Eq, PartialOrd, Ord)]
enum Payee {
    Nobody,
    Guild(Name),
}

#[loom::data]
#[derive(Default)]
struct Profile {
    /// It was called `guild`, and is still stored so.
    #[serde(rename(serialize = "guild"), alias = "guild")]
    clan: Option<String>,
}

#[loom::data]
#[derive(Default)]
struct Badge {
    #[serde(rename = "guild")]
    clan: Option<String>,
}

#[loom::data]
struct Ticket {
    kind: PhantomData<Badge>,
}

#[loom::data]
struct Pause {}

#[loom::data]
#[serde(tag = "type")]
enum Order {
    Rest(Pause),
    Wear(Badge),
}

#[loom::events]
impl World {
    #[query]
    fn ticket(&self) -> Ticket {
        Ticket { kind: PhantomData }
    }

    #[query]
    fn marker(&self) -> PhantomData<Badge> {
        PhantomData
    }

    #[query]
    fn order(&self, is_tired: bool) -> Order {
        if is_tired { Order::Rest(Pause {}) } else { Order::Wear(self.badge.get()) }
    }

    #[event]
    fn prepare(&self, deaths: u32) {
        self.ratio.set(3.0 / f64::from(deaths));
        self.serial.set(5);
        self.tiles.set([((1, -2), 3)].into());
        self.profile.set(Profile { clan: Some("red".into()) });
        self.badge.set(Badge { clan: Some("red".into()) });
    }

    #[query]
    fn all(&self) -> (f64, u128, BTreeMap<(i32, i32), u32>) {
        (self.ratio.get(), self.serial.get(), self.tiles.get())
    }

    #[event]
    fn lay(&self, tiles: BTreeMap<(i32, i32), u32>) {
        self.tiles.set(tiles);
    }

    #[query]
    fn count(&self, items: BTreeMap<u32, u32>) -> u32 {
        items.values().sum()
    }

    #[event]
    fn pay(&self, guild: Option<Name>, coins: u32) -> BTreeMap<Payee, u32> {
        self.purses.update(|purses| *purses.entry(guild.map_or(Payee::Nobody, Payee::Guild)).or_default() += coins);
        self.purses.get()
    }

    /// Replaces the purses, and lists them.
    #[event]
    fn refill(&self, purses: BTreeMap<Payee, u32>) -> Vec<(Option<Name>, u32)> {
        self.purses.set(purses);
        let guild = |payee| if let Payee::Guild(guild) = payee { Some(guild) } else { None };
        self.purses.get().into_iter().map(|(payee, coins)| (guild(payee), coins)).collect()
    }

    #[query]
    fn profile(&self) -> Profile {
        self.profile.get()
    }

    #[event]
    fn save(&self, profile: Profile) {
        self.profile.set(profile);
    }

    #[query]
    fn badge(&self) -> Badge {
        self.badge.get()
    }

    #[event]
    fn wear(&self, badge: Badge) {
        self.badge.set(badge);
    }

    /// Returns how many letters there are. An empty one does not count.
    #[event]
    fn post(&self, text: String) -> i64 {
        self.letters.add((!text.is_empty()).into());
        self.letters.get()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
