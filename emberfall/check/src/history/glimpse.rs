//! What a mirror of a room showed, and the digests of views and outputs, which the checks can work out too.

use loom_protocol::Stamp;
use loom_units::Random;
use serde::{Deserialize, Serialize};

use super::{Digest, Emitted, Entry, Name, Room, Time};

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
    /// See [`RoomView::digest`](super::RoomView::digest). None if the update did not fit the copy, or left something that is no room's view.
    pub view: Option<Digest>,
}

fn mixed(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |digest, word| Random(digest ^ word).next_u64())
}

impl Digest {
    /// Stands for one output. A run of outputs has the wrapping sum of theirs.
    pub fn of_output(n: u64, stamp: Stamp, data: Emitted) -> Self {
        let [kind, first, second] = match data {
            Emitted::Traded(entry) => [0, Self(0).with_entry(&entry).0, 0],
            Emitted::Said { player, text } => [1, player.fingerprint(), text.0],
            Emitted::Left { player } => [2, player.fingerprint(), 0],
            Emitted::Arrived { player } => [3, player.fingerprint(), 0],
            Emitted::Tax { percent } => [4, percent.into(), 0],
            Emitted::Garbled => [5, 0, 0],
        };
        Self(mixed([n, stamp.clock, stamp.shard, kind, first, second]))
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
