//! Gamers who buy tokens from an outside provider, while they change hall or are thrown out.

use loom::prelude::*;

/// Why the arcade says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such hall or gamer.
    Missing,
    /// That name is taken.
    Taken,
    /// The gamer is banned.
    Banned,
}

/// All that one gamer knows of its orders, each of which has a number of its own.
#[loom::data]
#[derive(Default)]
pub struct Ledger {
    /// Each order that it made, with the key of its task.
    pub ordered: Vec<(u64, String)>,
    /// Each order that was credited, with the key that the provider saw.
    pub credited: Vec<(u64, String)>,
    /// What its purse holds: one token for each credit.
    pub tokens: i64,
}

/// Stands for a payment. The simulator plays the provider, and decides which tries fail.
#[loom::task(concurrency = 3, timeout = "300ms", backoff = "40ms", deadline = "2s")]
pub async fn charge(task: &Task, _order: u64) -> Result<String, Retry> {
    Ok(task.key().into())
}

/// The root.
#[loom::context]
pub struct Arcade {
    halls: Children<Hall>,
}

/// Owns gamers.
#[loom::context(owner = Arcade, placement = Apart)]
pub struct Hall {
    gamers: Children<Gamer>,
    /// Those of the gamers that were thrown out.
    ledgers: Value<Vec<Ledger>>,
}

/// Starts tasks, and takes their results.
#[loom::context(owner = Hall)]
pub struct Gamer {
    ledger: Value<Ledger>,
    banned: Value<bool>,
    purses: Children<Purse>,
}

/// May be on another shard than its gamer, so that a result's event spans shards.
#[loom::context(owner = Gamer)]
pub struct Purse {
    tokens: Counter,
}

#[loom::events]
impl Arcade {
    /// Creates a gamer, and its hall if that is missing.
    #[event]
    pub fn join(&self, hall: Name, gamer: Name) {
        self.halls.get_or_create(&hall).join(&gamer);
    }

    /// Takes a gamer to another hall.
    #[event(home = from)]
    pub fn hop(cx: &Cx<Self>, gamer: Name, from: Address<Hall>, to: Address<Hall>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.depart(&gamer, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.admit(parcel)
    }

    /// Reads the ledgers of all gamers that there have been.
    #[event(read_only)]
    pub fn ledgers(&self) -> Vec<Ledger> {
        self.halls.at_once(|hall| hall.ledgers()).concat()
    }
}

#[loom::events]
impl Hall {
    /// Has a gamer buy, so that the task may be started on another shard than the event's.
    #[event]
    pub fn treat(&self, gamer: Name, orders: Vec<u64>, regret: bool) -> Result<(), Refusal> {
        self.gamers.get(&gamer).ok_or(Refusal::Missing)?.buy(orders);
        if regret { Err(Refusal::Banned) } else { Ok(()) }
    }

    /// Deletes a gamer, and lets another of its name in.
    #[event]
    pub fn replace(&self, gamer: Name) -> Result<(), Refusal> {
        let ledger = self.gamers.get(&gamer).ok_or(Refusal::Missing)?.ledger();
        self.ledgers.update(|ledgers| ledgers.push(ledger));
        self.gamers.delete(&gamer);
        self.join(&gamer);
        Ok(())
    }

    #[internal]
    fn join(&self, gamer: &Name) {
        self.gamers.get_or_create(gamer).furnish();
    }

    #[internal]
    fn depart(&self, gamer: &Name, to: &Address<Hall>) -> Result<Parcel<Gamer>, Refusal> {
        self.gamers.detach(gamer, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn admit(&self, parcel: Parcel<Gamer>) -> Result<(), Refusal> {
        self.gamers.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn ledgers(&self) -> Vec<Ledger> {
        [self.ledgers.get(), self.gamers.at_once(|gamer| gamer.ledger())].concat()
    }
}

#[loom::events]
impl Gamer {
    /// Starts a task for each order.
    #[event]
    pub fn buy(&self, cx: &Cx<Self>, orders: Vec<u64>) {
        for order in orders {
            let key = cx.start::<charge>(order);
            self.ledger.update(|ledger| ledger.ordered.push((order, key)));
        }
    }

    /// While it is banned, its results are rejected.
    #[event]
    pub fn ban(&self, banned: bool) {
        self.banned.set(banned);
    }

    /// Reads its ledger.
    #[event(read_only)]
    pub fn ledger(&self) -> Ledger {
        Ledger { tokens: self.purses.at_once(|purse| purse.tokens()).iter().sum(), ..self.ledger.get() }
    }

    #[internal]
    fn furnish(&self) {
        self.purses.create(&Name::from(0));
    }

    #[on_finished(charge)]
    fn credit(&self, order: u64, key: String) -> Result<(), Refusal> {
        self.purses.at_once(|purse| purse.fill());
        self.ledger.update(|ledger| ledger.credited.push((order, key)));
        if self.banned.get() { Err(Refusal::Banned) } else { Ok(()) }
    }
}

#[loom::events]
impl Purse {
    #[internal]
    fn fill(&self) {
        self.tokens.add(1);
    }

    #[internal]
    fn tokens(&self) -> i64 {
        self.tokens.get()
    }
}
