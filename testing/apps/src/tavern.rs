//! An application with what the [archive](crate::archive) lacks: visits, a feed, shared tables, ranks, and work that is under
//! way while its contexts change owner. Its files from an earlier version of Loom are kept for tests.
//!
//! Those files hold its stored schema too, so don't change what it stores.

use std::time::Duration;

use loom::prelude::*;

use crate::archive::{Latch, is_closed, scan};

/// Why the tavern says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such hall or patron.
    Missing,
    /// That name is taken.
    Taken,
    /// The receiver does not want the letter.
    Unwanted,
}

/// A row of the table that is published once.
#[loom::data]
pub struct Recipe {
    hops: u32,
}

impl loom::Row for Recipe {
    type Key = Name;
    const TABLE: &str = "recipes";
}

/// A row of the table that is published twice.
#[loom::data]
pub struct Price {
    coins: u32,
}

impl loom::Row for Price {
    type Key = Name;
    const TABLE: &str = "prices";
}

/// A record of the feed.
#[loom::data]
pub struct Sale {
    coins: u32,
}

impl loom::Fact for Sale {
    const FEED: &str = "sales";
    const KEEP: Duration = Duration::from_secs(1_500_000_000);
}

/// The root. Its visits lapse soon.
#[loom::context]
pub struct Tavern {
    halls: Children<Hall>,
    recipes: Shared<Recipe>,
    prices: Shared<Price>,
    here: Presence,
    partings: Value<Vec<Left>>,
}

/// Its visits outlast a test.
#[loom::context(owner = Tavern, placement = Apart)]
pub struct Hall {
    here: Presence,
    partings: Value<Vec<Left>>,
    sales: Feed<Sale>,
    fame: Ranked<Name, u64>,
    patrons: Children<Patron>,
}

/// Writes letters, and changes halls.
#[loom::context(owner = Hall, placement = WithOwner, unique)]
pub struct Patron {
    latch: Value<Latch>,
    /// What has reached it.
    mail: Value<Vec<String>>,
}

#[loom::events]
impl Tavern {
    /// Creates a hall.
    #[event]
    pub fn build(&self, hall: Name) {
        self.halls.get_or_create(&hall);
    }

    /// Stages a recipe, and perhaps publishes all that are staged.
    #[event]
    pub fn brew(&self, drink: Name, hops: u32, publish: bool) {
        self.recipes.stage(&drink, Recipe { hops });
        if publish {
            self.recipes.publish();
        }
    }

    /// Stages a price, and perhaps publishes all that are staged.
    #[event]
    pub fn chalk(&self, drink: Name, coins: u32, publish: bool) {
        self.prices.stage(&drink, Price { coins });
        if publish {
            self.prices.publish();
        }
    }

    /// Creates a patron.
    #[event(home = hall)]
    pub fn seat(cx: &Cx<Self>, hall: Address<Hall>, patron: Name) -> Result<(), Refusal> {
        cx.create_unique(&hall.child::<Patron>(&patron)).ok_or(Refusal::Taken)?.fit_latch();
        Ok(())
    }

    /// Takes a patron to another hall.
    #[event(home = from)]
    pub fn usher(cx: &Cx<Self>, patron: Name, from: Address<Hall>, to: Address<Hall>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.release(&patron, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.admit(parcel)
    }

    /// How many visits there are, and why the others have ended.
    #[query]
    pub fn visits(&self) -> (usize, Vec<Left>) {
        (self.here.len(), self.partings.get())
    }

    #[on_join(grace = "10s")]
    fn joined(&self) {}

    #[on_leave]
    fn left(&self, why: Left) {
        self.partings.update(|partings| partings.push(why));
    }
}

#[loom::events]
impl Hall {
    /// Records a sale, and ranks its buyer by it.
    #[event]
    pub fn sell(&self, buyer: Name, coins: u32) {
        self.sales.push(Sale { coins });
        self.fame.insert(&buyer, coins.into());
    }

    /// A drink's hops and price.
    #[query]
    pub fn menu(&self, cx: &Cx, drink: Name) -> (Option<u32>, Option<u32>) {
        (cx.shared::<Recipe>().get(&drink).map(|row| row.hops), cx.shared::<Price>().get(&drink).map(|row| row.coins))
    }

    /// A buyer's rank.
    #[query]
    pub fn rank(&self, buyer: Name) -> Option<u64> {
        self.fame.rank(&buyer)
    }

    /// How many visits there are, and why the others have ended.
    #[query]
    pub fn visits(&self) -> (usize, Vec<Left>) {
        (self.here.len(), self.partings.get())
    }

    #[on_join(grace = "1h")]
    fn joined(&self, visit: &Visit, alone: bool) {
        for older in self.here.of(&visit.name).iter().filter(|_| alone) {
            self.here.dismiss(older, &loom::name!("replaced"));
        }
    }

    #[on_leave]
    fn left(&self, why: Left) {
        self.partings.update(|partings| partings.push(why));
    }

    #[internal]
    fn release(&self, patron: &Name, to: &Address<Self>) -> Result<Parcel<Patron>, Refusal> {
        self.patrons.detach(patron, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn admit(&self, patron: Parcel<Patron>) -> Result<(), Refusal> {
        self.patrons.attach(patron).map(drop).map_err(|_| Refusal::Taken)
    }
}

#[loom::events]
impl Patron {
    /// Sends a letter to an address.
    #[event]
    pub fn post(&self, cx: &Cx<Self>, address: Address<Self>, text: String) {
        cx.send(&address).receive(text);
    }

    /// Sends a letter to whoever has a name.
    #[event]
    pub fn post_by_name(&self, cx: &Cx<Self>, name: Name, text: String) {
        cx.send_named::<Self>(&name).receive(text);
    }

    /// Sets a timer and starts a task.
    #[event]
    pub fn plan(&self, cx: &Cx<Self>) {
        cx.timer("note").after(Duration::from_secs(3600)).receive("timer".into());
        cx.start::<scan>(1);
    }

    /// What has reached it.
    #[query]
    pub fn mail(&self) -> Vec<String> {
        self.mail.get()
    }

    #[internal]
    fn fit_latch(&self) {
        self.latch.set(Latch::FITTED);
    }

    #[internal]
    fn receive(&self, cx: &Cx<Self>, text: String) -> Result<(), Refusal> {
        let is_wanted = text != "unwanted";
        self.keep(cx, text);
        if is_wanted { Ok(()) } else { Err(Refusal::Unwanted) }
    }

    #[on_rejected(Patron::receive)]
    fn take_back(&self, cx: &Cx<Self>, text: String) {
        self.keep(cx, format!("returned {text}"));
    }

    #[on_finished(scan)]
    fn note_scan(&self, next: u32) {
        self.mail.update(|mail| mail.push(format!("task {next}")));
    }

    fn keep(&self, cx: &Cx<Self>, text: String) {
        if is_closed() {
            // A latch is no text, so this build can't read it.
            cx.former::<Value<String>>("latch").get();
        }
        self.mail.update(|mail| mail.push(text));
    }
}
