//! An application with one of everything that data format 1 stored, whose backup from then is kept for tests.
//!
//! Don't change what it stores.

use std::time::Duration;

use loom::prelude::*;

/// A stored struct.
#[loom::data]
#[derive(Default)]
pub struct Sign {
    text: String,
    year: Option<u16>,
}

/// The root.
#[loom::context]
pub struct Cellar {
    racks: Children<Rack>,
}

/// Has a field of each sort.
#[loom::context(owner = Cellar, placement = Apart)]
pub struct Rack {
    sign: Value<Sign>,
    vintages: Map<String, u64>,
    tastings: Counter,
    latest: Recent<u64, 3>,
    notices: Outputs<u64>,
    casks: Children<Cask>,
    /// How often each piece of background work has been done.
    done: Map<String, u32>,
}

/// Can be found by its name.
#[loom::context(owner = Rack, findable = true)]
pub struct Cask {
    litres: Counter,
}

/// All that a rack stores.
#[loom::data]
pub struct Contents {
    sign: Sign,
    vintages: Vec<(String, u64)>,
    tastings: i64,
    latest: Vec<(u64, u64)>,
    litres: Vec<i64>,
    done: Vec<(String, u32)>,
}

#[loom::events]
impl Cellar {
    /// Creates a rack.
    #[event]
    pub fn build(&self, rack: Name) {
        self.racks.get_or_create(&rack);
    }
}

#[loom::events]
impl Rack {
    /// Replaces the sign, creates a cask, sets a timer and sends a follow-up.
    #[event]
    pub fn stock(&self, cx: &Cx<Self>, sign: Sign, cask: Name, neighbour: Address<Self>) {
        self.sign.set(sign);
        self.casks.get_or_create(&cask).pour(225);
        cx.timer("once").after(Duration::from_secs(3600)).note("timer".into());
        cx.send(&neighbour).note("follow-up".into());
    }

    /// Writes to the map, the counter and the history, and emits an output. Returns the number of tastings.
    #[event]
    pub fn taste(&self, vintage: String, number: u64) -> i64 {
        self.vintages.insert(&vintage, number);
        self.latest.push(number);
        self.notices.emit(number);
        self.tastings.add(1);
        self.tastings.get()
    }

    /// Reads everything.
    #[event(read_only)]
    pub fn contents(&self) -> Contents {
        Contents {
            sign: self.sign.get(),
            vintages: self.vintages.entries(),
            tastings: self.tastings.get(),
            latest: self.latest.entries(),
            litres: self.casks.at_once(|cask| cask.pour(0)),
            done: self.done.entries(),
        }
    }

    #[internal]
    fn note(&self, what: String) {
        self.done.update(&what, |times| *times += 1);
    }
}

#[loom::events]
impl Cask {
    #[internal]
    fn pour(&self, litres: i64) -> i64 {
        if litres != 0 {
            self.litres.add(litres);
        }
        self.litres.get()
    }
}
