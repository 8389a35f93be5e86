//! An application whose stored values have every form of Serde's that 0.1.0 allowed, for the tests of old data.
//!
//! The files of those tests hold its stored schema too. Change it only as the changelog's upgrade steps tell users to.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use loom::Raw;
use loom::prelude::*;
use loom::serde::{Deserialize, Serialize};

/// An untagged enum, which is kept in a [`Raw`].
#[derive(Serialize, Deserialize)]
#[serde(crate = "loom::serde", untagged)]
pub enum Label {
    /// A number.
    Number(u32),
    /// Some text.
    Text(String),
    /// A struct.
    Place {
        /// Its one member.
        shelf: u8,
    },
}

/// An enum with an internal tag.
#[loom::data]
#[serde(tag = "shape")]
pub enum Shape {
    /// One variant.
    Round {
        /// Its member.
        radius: u32,
    },
    /// Another.
    Flat,
}

/// A struct whose last two members were a flattened struct.
#[loom::data]
pub struct Parcelled {
    sender: String,
    width: u32,
    height: u32,
}

/// A number that had a `try_from`.
#[loom::data(check = |percent: &Percent| percent.0 <= 100)]
#[derive(Default)]
pub struct Percent(u8);

/// All that is put in a chest at once, and read from it.
#[loom::data]
pub struct Things {
    labels: Vec<Raw>,
    shapes: Vec<Shape>,
    parcel: Option<Parcelled>,
    stock: HashMap<u32, String>,
    tags: HashSet<String>,
    wear: Percent,
}

/// The root.
#[loom::context]
pub struct Attic {
    chests: Children<Chest>,
    openings: Counter,
}

/// Stores one value of each form.
#[loom::context(owner = Attic, placement = Apart)]
pub struct Chest {
    labels: Value<Vec<Raw>>,
    shapes: Value<Vec<Shape>>,
    parcel: Value<Option<Parcelled>>,
    stock: Value<HashMap<u32, String>>,
    tags: Value<HashSet<String>>,
    wear: Value<Percent>,
    coins: Counter,
    /// What timers have brought, by the timer's name.
    reminders: Map<String, Raw>,
    toys: Children<Toy>,
}

/// Can be found by its name.
#[loom::context(owner = Chest, findable = true)]
pub struct Toy {
    /// Only there so that a toy has state.
    uses: Counter,
}

#[loom::events]
impl Attic {
    /// Creates a chest.
    #[event]
    pub fn open(&self, chest: Name) {
        self.chests.get_or_create(&chest);
        self.openings.add(1);
    }

    /// Takes the place of `deposit`, whose home was inside an argument. Returns the chest's coins.
    #[event(home = chest)]
    pub fn pay_in(cx: &Cx<Self>, chest: Address<Chest>, coins: i64) -> Option<i64> {
        Some(cx.owned(&chest)?.add_coins(coins))
    }

    /// How often a chest was opened, and each chest's coins.
    #[event(read_only)]
    pub fn count(&self) -> (i64, Vec<i64>) {
        (self.openings.get(), self.chests.at_once(|chest| chest.add_coins(0)))
    }
}

#[loom::events]
impl Chest {
    /// Replaces the chest's things.
    #[event]
    pub fn fill(&self, things: Things) {
        self.labels.set(things.labels);
        self.shapes.set(things.shapes);
        self.parcel.set(things.parcel);
        self.stock.set(things.stock);
        self.tags.set(things.tags);
        self.wear.set(things.wear);
    }

    /// Creates a toy, and sets a timer of the same name whose argument is an untagged enum.
    #[event]
    pub fn keep(&self, cx: &Cx<Self>, toy: Name, label: Raw) {
        self.toys.get_or_create(&toy).play();
        cx.timer(&toy).after(Duration::from_secs(3600)).remind(toy.to_string(), label);
    }

    /// The chest's things.
    #[event(read_only)]
    pub fn things(&self) -> Things {
        Things {
            labels: self.labels.get(),
            shapes: self.shapes.get(),
            parcel: self.parcel.get(),
            stock: self.stock.get(),
            tags: self.tags.get(),
            wear: self.wear.get(),
        }
    }

    /// What timers have brought.
    #[event(read_only)]
    pub fn reminders(&self) -> Vec<(String, Raw)> {
        self.reminders.entries()
    }

    #[internal]
    fn add_coins(&self, coins: i64) -> i64 {
        if coins != 0 {
            self.coins.add(coins);
        }
        self.coins.get()
    }

    #[internal]
    fn remind(&self, name: String, label: Raw) {
        let label: Label = label.decode().expect("a timer holds a label");
        self.reminders.insert(&name, Raw::encode(&label).expect("a label can be written"));
    }
}

#[loom::events]
impl Toy {
    #[internal]
    fn play(&self) {
        self.uses.add(1);
    }
}
