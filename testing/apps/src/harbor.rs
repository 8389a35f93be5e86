//! Docks that send each other numbered letters, and ships that carry timers from dock to dock.

use std::collections::BTreeMap;
use std::time::Duration;

use loom::prelude::*;

/// A dock rejects the letters whose numbers this divides.
pub const UNLUCKY: u64 = 7;

/// The path of the context that lists the ship with this number. Stored directories rely on this never changing.
pub fn bucket_of(ship: u64) -> String {
    format!("/loom.names:{}", loom_units::stable_hash(format!("ship:{ship}").as_bytes()) % 256)
}

/// Why the harbor says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such dock or ship.
    Missing,
    /// That name is taken.
    Taken,
    /// The letter's number is unlucky.
    Unlucky,
}

/// The root.
#[loom::context]
pub struct Harbor {
    docks: Children<Dock>,
}

/// Sends and receives letters, and owns ships.
#[loom::context(owner = Harbor, placement = Apart)]
pub struct Dock {
    ships: Children<Ship>,
    sent: Map<Name, u64>,
    received: Map<Name, u64>,
    returned: Map<Name, u64>,
    disorder: Counter,
}

/// Has timers, and can be found by name, though not by players.
#[loom::context(owner = Dock, findable = false)]
pub struct Ship {
    rings: Map<u64, u64>,
    early: Counter,
    ticks: Counter,
    bells: Outputs<Bell>,
}

/// A dock's letters: the last number sent to, received from and returned by each other dock.
#[loom::data]
pub struct Mail {
    /// By receiver.
    pub sent: BTreeMap<Name, u64>,
    /// By sender.
    pub received: BTreeMap<Name, u64>,
    /// By receiver.
    pub returned: BTreeMap<Name, u64>,
    /// How many letters, or reports of them, were not the next that was due.
    pub disorder: i64,
}

/// What a ship's timers have done.
#[loom::data]
pub struct Logbook {
    /// How often each timer has fired, by its number.
    pub rings: Vec<(u64, u64)>,
    /// How many fired before their time.
    pub early: i64,
    /// How often the repeating timer has fired.
    pub ticks: i64,
}

/// A timer that fired.
#[loom::data]
pub struct Bell {
    /// When it was to, in Unix ms.
    pub due: u64,
    /// When its handler ran.
    pub ran: u64,
}

#[loom::events]
impl Harbor {
    /// Creates a dock.
    #[event]
    pub fn open(&self, dock: Name) {
        self.docks.create(&dock);
    }

    /// Deletes a dock, with its ships.
    #[event]
    pub fn demolish(&self, dock: Name) {
        self.docks.delete(&dock);
    }

    /// Takes a ship to another dock.
    #[event(home = from)]
    pub fn sail(cx: &Cx<Self>, ship: Name, from: Address<Dock>, to: Address<Dock>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.cast_off(&ship, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.moor(parcel)
    }
}

#[loom::events]
impl Dock {
    /// Creates a ship.
    #[event]
    pub fn launch(&self, ship: Name) -> Result<(), Refusal> {
        self.ships.create(&ship).map(drop).ok_or(Refusal::Taken)
    }

    /// Deletes a ship.
    #[event]
    pub fn scrap(&self, ship: Name) -> bool {
        self.ships.delete(&ship)
    }

    /// Sends the next few letters to another dock.
    #[event]
    pub fn write(&self, cx: &Cx<Self>, to: Name, letters: u8) {
        let receiver = Address::<Harbor>::root().child::<Self>(&to);
        let from: Name = cx.address().name().parse().expect("a context's name is a name");
        for _ in 0..letters {
            let number = self.sent.get(&to).unwrap_or(0) + 1;
            self.sent.insert(&to, number);
            cx.send(&receiver).letter(&from, &to, number);
        }
    }

    /// Tells how the mail stands.
    #[event(read_only)]
    pub fn mail(&self) -> Mail {
        let [sent, received, returned] =
            [&self.sent, &self.received, &self.returned].map(|numbers| numbers.entries().into_iter().collect());
        Mail { sent, received, returned, disorder: self.disorder.get() }
    }

    #[internal]
    fn letter(&self, from: &Name, to: &Name, number: u64) -> Result<(), Refusal> {
        let last = self.received.insert(from, number).unwrap_or(0);
        let due = if (last + 1).is_multiple_of(UNLUCKY) { last + 2 } else { last + 1 };
        self.disorder.add(i64::from(number != due || to == from));
        if number.is_multiple_of(UNLUCKY) { Err(Refusal::Unlucky) } else { Ok(()) }
    }

    #[on_rejected(Dock::letter)]
    fn return_to_sender(&self, to: Name, number: u64) {
        let last = self.returned.insert(&to, number).unwrap_or(0);
        self.disorder.add(i64::from(number != last + UNLUCKY));
    }

    #[internal]
    fn cast_off(&self, ship: &Name, to: &Address<Self>) -> Result<Parcel<Ship>, Refusal> {
        self.ships.detach(ship, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn moor(&self, ship: Parcel<Ship>) -> Result<(), Refusal> {
        self.ships.attach(ship).map(drop).map_err(|_| Refusal::Taken)
    }
}

#[loom::events]
impl Ship {
    /// Sets `count` timers, numbered from `first`, `apart_ms` apart from `from_ms` on.
    #[event]
    pub fn wind(&self, cx: &Cx<Self>, first: u64, count: u64, from_ms: u64, apart_ms: u64) {
        for (number, due) in (0..count).map(|nth| (first + nth, from_ms + nth * apart_ms)) {
            cx.timer(&number.to_string()).at(due).ring(number, due);
        }
    }

    /// Cancels a timer. False if it has fired.
    #[event]
    pub fn unwind(&self, cx: &Cx<Self>, number: u64) -> bool {
        cx.timer(&number.to_string()).cancel()
    }

    /// Starts a timer that repeats until it has fired so many `times`.
    #[event]
    pub fn start_ticking(&self, cx: &Cx<Self>, every_ms: u64, times: i64) {
        cx.timer("tick").every(Duration::from_millis(every_ms)).tick(times);
    }

    /// Tells what the timers have done.
    #[event(read_only)]
    pub fn logbook(&self) -> Logbook {
        Logbook { rings: self.rings.entries(), early: self.early.get(), ticks: self.ticks.get() }
    }

    #[internal]
    fn ring(&self, cx: &Cx, number: u64, due: u64) {
        self.rings.update(&number, |rings| *rings += 1);
        self.early.add(i64::from(cx.now_ms() < due));
        self.bells.emit(Bell { due, ran: cx.now_ms() });
    }

    #[internal]
    fn tick(&self, cx: &Cx<Self>, times: i64) {
        self.ticks.add(1);
        if self.ticks.get() == times {
            cx.timer("tick").cancel();
        }
    }
}
