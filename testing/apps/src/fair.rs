//! Tents that players attend, whose sales go to one feed at prices that the root publishes, and pedlars who are hailed by name.

use std::time::Duration;

use loom::prelude::*;

/// How many rows each edition of the prices has.
const WARES: u32 = 4;

/// Why the fair says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such tent or pedlar.
    Missing,
    /// That name is taken.
    Taken,
    /// The sale {id} was called off.
    CalledOff {
        /// The sale.
        id: u64,
    },
}

/// One context's part in a sale.
#[loom::data]
pub struct Sale {
    /// The sale.
    pub id: u64,
}

impl loom::Fact for Sale {
    const FEED: &str = "sales";
    const KEEP: Duration = Duration::MAX;
}

#[loom::data]
struct Price {
    edition: u64,
    ballast: String,
}

/// A second table, which is published only with the odd editions of the prices.
#[loom::data]
struct Charter {
    edition: u64,
}

impl loom::Row for Charter {
    type Key = u32;
    const TABLE: &str = "charter";
}

impl loom::Row for Price {
    type Key = u32;
    const TABLE: &str = "prices";
}

/// What has happened to one visit.
#[loom::data]
#[derive(Default)]
pub struct Stay {
    /// How often it has begun.
    pub joins: u32,
    /// Each time that it has ended.
    pub leaves: Vec<Left>,
}

/// What a tent announces.
#[loom::data]
pub struct Cry {
    /// The players who should get it, unless all should.
    pub to: Option<Vec<Name>>,
}

/// The root.
#[loom::context]
pub struct Fair {
    tents: Children<Tent>,
    prices: Shared<Price>,
    charter: Shared<Charter>,
    editions: Counter,
}

/// Has visitors, each of whom may sit at a table.
#[loom::context(owner = Fair, placement = Apart, subscribe = true)]
pub struct Tent {
    here: Presence,
    stays: Map<Name, Stay>,
    #[viewers(|table: &u32| [Group::of(table)])]
    tables: Map<Name, u32>,
    cries: Outputs<Cry>,
    pedlars: Children<Pedlar>,
    sales: Feed<Sale>,
    edition: Value<u64>,
}

/// Walks from tent to tent.
#[loom::context(owner = Tent, unique)]
pub struct Pedlar {
    sales: Feed<Sale>,
    edition: Value<u64>,
}

/// The edition of the prices. It panics if they are of several, or of an older one than `last`.
fn edition<C>(cx: &Cx<C>, last: &Value<u64>) -> u64 {
    let of = |ware| cx.shared::<Price>().get(&ware).map_or(0, |price| price.edition);
    assert!((1..WARES).all(|ware| of(ware) == of(0)), "the prices are of several editions");
    assert!(of(0) >= last.get(), "the prices have gone back from edition {} to {}", last.get(), of(0));
    let charter = cx.shared::<Charter>().get(&0).map(|charter| charter.edition);
    assert_eq!(charter, (1..=of(0)).rfind(|edition| edition % 2 == 1), "the tables are of several revisions");
    of(0)
}

#[loom::events]
impl Fair {
    /// Creates a tent.
    #[event]
    pub fn pitch(&self, tent: Name) {
        self.tents.create(&tent);
    }

    /// Publishes the next edition of the prices, with so many bytes in each row, and returns its number.
    #[event]
    pub fn reprice(&self, ballast: usize) -> u64 {
        self.editions.add(1);
        let edition = self.editions.get() as u64;
        (0..WARES).for_each(|ware| self.prices.stage(&ware, Price { edition, ballast: "x".repeat(ballast) }));
        self.prices.publish();
        if edition % 2 == 1 {
            self.charter.stage(&0, Charter { edition });
            self.charter.publish();
        }
        edition
    }

    /// Has two tents record a sale, and returns the edition that each saw.
    #[event(home = at)]
    pub fn sell(cx: &Cx<Self>, at: Address<Tent>, other: Address<Tent>, id: u64) -> Result<[u64; 2], Refusal> {
        let sell = |tent| cx.owned(tent).map(|tent: Ref<Tent>| tent.sell(id)).ok_or(Refusal::Missing);
        let editions = [sell(&at)?, sell(&other)?];
        if id.is_multiple_of(7) { Err(Refusal::CalledOff { id }) } else { Ok(editions) }
    }

    /// Creates a pedlar.
    #[event(home = at)]
    pub fn hire(cx: &Cx<Self>, at: Address<Tent>, name: Name) -> Result<(), Refusal> {
        cx.create_unique(&at.child::<Pedlar>(&name)).map(drop).ok_or(Refusal::Taken)
    }

    /// Has a pedlar record a sale wherever it is, and then takes it to the tent `at`, or deletes it. Returns the tent where it was.
    #[event(home = at)]
    pub fn hail(cx: &Cx<Self>, at: Address<Tent>, name: Name, id: u64, fire: bool) -> Result<Address<Tent>, Refusal> {
        let pedlar = cx.named::<Pedlar>(&name).ok_or(Refusal::Missing)?.sell(id);
        let from: Address<Tent> =
            pedlar.path().parent().and_then(|tent| tent.try_into().ok()).ok_or(Refusal::Missing)?;
        let tent = cx.owned(&from).ok_or(Refusal::Missing)?;
        if fire {
            tent.fire(&name);
        } else if from != at {
            let parcel = tent.send_off(&name, &at)?;
            cx.owned(&at).ok_or(Refusal::Missing)?.take_in(parcel)?;
        }
        Ok(from)
    }
}

#[loom::events]
impl Tent {
    #[on_join(allow = true, grace = "4s")]
    fn joined(&self, visit: &Visit) {
        self.stays.update(&visit.id, |stay| stay.joins += 1);
    }

    #[on_leave]
    fn left(&self, visit: Visit, why: Left) {
        self.stays.update(&visit.id, |stay| stay.leaves.push(why));
    }

    /// Dismisses the first visitor.
    #[event]
    pub fn turn_out(&self) {
        self.here.all().first().inspect(|visit| _ = self.here.dismiss(visit, &loom::name!("rowdy")));
    }

    /// Seats a player.
    #[event]
    pub fn seat(&self, player: Name, table: u32) {
        self.tables.insert(&player, table);
    }

    /// Tells one table, or everybody.
    #[event(allow = true)]
    pub fn cry(&self, cx: &Cx<Self>, table: Option<u32>) {
        let Some(table) = table else { return self.cries.emit(Cry { to: None }) };
        let seated = self.tables.entries().into_iter().filter(|(_, at)| *at == table).map(|(name, _)| name);
        self.cries.emit_to_group(cx, &Group::of(table), Cry { to: Some(seated.collect()) });
    }

    /// Records a sale, and returns the edition of its prices.
    #[event]
    pub fn sell(&self, cx: &Cx, id: u64) -> u64 {
        self.sales.push(Sale { id });
        self.edition.set(edition(cx, &self.edition));
        self.edition.get()
    }

    /// The edition of the prices, and every visit that there has been.
    #[event(read_only)]
    pub fn books(&self, cx: &Cx) -> (u64, Vec<(Name, Stay)>) {
        (edition(cx, &self.edition), self.stays.entries())
    }

    #[internal]
    fn fire(&self, name: &Name) {
        self.pedlars.delete(name);
    }

    #[internal]
    fn send_off(&self, name: &Name, to: &Address<Tent>) -> Result<Parcel<Pedlar>, Refusal> {
        self.pedlars.detach(name, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn take_in(&self, parcel: Parcel<Pedlar>) -> Result<(), Refusal> {
        self.pedlars.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }
}

#[loom::events]
impl Pedlar {
    #[internal]
    fn sell(&self, cx: &Cx<Self>, id: u64) -> Address<Self> {
        self.sales.push(Sale { id });
        self.edition.set(edition(cx, &self.edition));
        cx.address()
    }
}
