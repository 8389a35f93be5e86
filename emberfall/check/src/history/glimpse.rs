//! What a mirror of a room showed, as a digest that the model can work out too.

use loom_protocol::Stamp;
use loom_units::Random;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Digest, Entry, Name, Room, Time};

/// A server's copy of a room's view, just after an update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Glimpse {
    /// Of which room.
    pub room: Room,
    /// When the update came.
    pub at: Time,
    /// The update's.
    pub stamp: Stamp,
    /// The stamp that the copy had until then.
    pub before: Option<Stamp>,
    /// If it was a mirror's first update: read just before that was asked for.
    pub asked: Option<Time>,
    /// See [`Digest::of_view`]. None if the update did not fit the copy, or left something that is no room's view.
    pub view: Option<Digest>,
}

fn mixed(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |digest, word| Random(digest ^ word).next_u64())
}

impl Digest {
    /// Stands for a room's view, as a server sees it. None if it has any other shape.
    pub fn of_view(view: &Value) -> Option<Self> {
        let mut entries = Vec::new();
        for (number, trade) in view["ledger"].as_object()? {
            let (seller, buyer, item, count, price) = <(&str, &str, &str, u32, u32)>::deserialize(trade).ok()?;
            let [seller, buyer, item] = [seller, buyer, item].map(Name::new);
            entries.push(Entry { entry: number.parse().ok()?, seller, buyer, item, count, price });
        }
        entries.sort_by_key(|entry| entry.entry);
        let mut players = Vec::new();
        for (name, player) in view["players"].as_object()? {
            let (x, y, steps) = <(i32, i32, u64)>::deserialize(&player["position"]).ok()?;
            let mut items = Self(0);
            for (item, count) in player["items"].as_object().filter(|_| has_members(player, 3))? {
                items = items.with_items(Name::new(item), count.as_u64().filter(|&count| count > 0)?);
            }
            players.push(Self::of_player(Name::new(name), player["gold"].as_u64()?, items, (x, y), steps));
        }
        let digest = Self::of_room(view["tax"].as_u64()?, view["till"].as_u64()?, entries.into_iter(), players);
        Some(digest).filter(|_| has_members(view, 4))
    }

    pub(crate) fn of_player(name: Name, gold: u64, items: Self, (x, y): (i32, i32), steps: u64) -> Self {
        Self(mixed([name.fingerprint(), gold, items.0, x.cast_unsigned().into(), y.cast_unsigned().into(), steps]))
    }

    /// The ledger's entries come oldest first, and the players in any order.
    pub(crate) fn of_room(tax: u64, till: u64, ledger: impl Iterator<Item = Entry>, players: Vec<Self>) -> Self {
        let ledger = ledger.fold(Self(0), |digest, entry| digest.with_entry(&entry));
        Self(mixed([tax, till, ledger.0, players.iter().fold(0, |sum: u64, player| sum.wrapping_add(player.0))]))
    }
}

fn has_members(object: &Value, count: usize) -> bool {
    object.as_object().is_some_and(|object| object.len() == count)
}
