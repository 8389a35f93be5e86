//! Which context is meant, of those that use one address one after another.
//!
//! Whatever outlasts an event and is for one context carries an [`Addressee`]. Loom's own work knows the context's id. A handler
//! that sends a follow-up knows only an address, and the engine binds that to an id. A [`Postmark`] chooses a receiver only for the
//! follow-ups that a release before format 11 has left.

use loom_units::{ShardId, stable_hash};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A follow-up that another shard has dated so little after a deletion may have been sent before it.
pub const DOUBT_MS: u64 = 100;
/// While most clocks are right, no node dates anything further ahead.
const MOST_AHEAD_MS: u64 = 10_000;

/// Whether the dates of a sending and of a change can be compared. The time is `now_ms` at most.
///
/// A change that lies in the future shows that the clocks have been set back, and an earlier date may be from after that. One that
/// lies in the future too is not.
pub fn are_comparable(sent_ms: u64, change_ms: u64, now_ms: u64) -> bool {
    change_ms <= now_ms || sent_ms > now_ms.saturating_add(MOST_AHEAD_MS)
}

/// The context that something is for. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Addressee {
    /// The one at the address, or else the last to have left it.
    #[default]
    Whoever,
    /// The one of which that was true at this moment.
    AsOf(Box<Postmark>),
    /// The one with this [id](Journey::id), which has changed owner at least so often.
    Context(Journey),
    /// Like [`Self::AsOf`], from a backup that was restored at this Unix ms. A backup has no trace of deleted contexts, so it is
    /// for none that has come to the address since.
    Restored(Box<Postmark>, u64),
    /// Like [`Self::AsOf`], but an operator has said at this Unix ms that no context is meant which the address had forgotten by then.
    Vouched(Box<Postmark>, u64),
    /// Like [`Self::AsOf`], but the address may have forgotten that context, and can't tell whether it has. So it is for none there.
    Forgotten(Box<Postmark>),
    /// The one that the address stood for at the sending, of which its shard has not told in time.
    Unbound(Box<Unbound>),
    /// The first to come to an address that was unused. Its incarnation has this number, or else the `era` of the sending must do.
    First { incarnation: u64, era: Era },
    /// An unbound one of this era, from a backup. That has no trace of deleted contexts, so it is for none that has come since.
    RestoredUnbound(Era),
}

/// A sending whose receiver is not known. It is for no context, unless its address has provably not changed hands since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unbound {
    pub place: Place,
    /// This had begun before the sending.
    pub era: Era,
}

/// Whom an address stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenant {
    /// The context with this id. It is there, or is the last to have gone from there to another owner.
    Context(u64),
    /// The next context to come, whose incarnation will have this number unless the path has no count.
    Next(u64),
    /// It can't be told.
    Unknown,
}

/// A number that the root shard has given out. A higher one was given out later. Part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

/// What a shard knows of them. Part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eras {
    /// The latest that it has heard of.
    pub known: Era,
    /// This began after each change of hands that its addresses have forgotten.
    pub forgotten: Era,
    /// This is above those of all follow-ups in the backups that it has loaded.
    pub restored: Era,
}

impl Addressee {
    /// The context with this id. Work that has none is older than every succession that is recorded.
    #[inline]
    pub fn of(id: Option<u64>) -> Self {
        id.map_or_else(|| Self::AsOf(Box::default()), |id| Self::Context(Journey { id, leg: 0 }))
    }

    /// The moment of the sending, if only that says which context is meant.
    #[inline]
    pub fn postmark(&self) -> Option<&Postmark> {
        match self {
            Self::AsOf(sent) | Self::Restored(sent, _) | Self::Vouched(sent, _) | Self::Forgotten(sent) => Some(sent),
            Self::Whoever | Self::Context(_) | Self::Unbound(_) | Self::First { .. } | Self::RestoredUnbound(_) => None,
        }
    }

    /// Takes in whom the address of an [unbound](Self::Unbound) one stood for.
    pub fn bind(&mut self, tenant: Tenant) {
        match (&*self, tenant) {
            (Self::Unbound(_), Tenant::Context(id)) => *self = Self::of(Some(id)),
            (Self::Unbound(sent), Tenant::Next(incarnation)) => *self = Self::First { incarnation, era: sent.era },
            _ => {}
        }
    }

    /// The same, once it has been [restored](Self::Restored). The first restore is the one that counts.
    pub fn restored_at(self, unix_ms: u64) -> Self {
        // A backup does not count incarnations.
        match &self {
            Self::First { era, .. } => return Self::RestoredUnbound(*era),
            Self::Unbound(sent) => return Self::RestoredUnbound(sent.era),
            _ => {}
        }
        match self.postmark() {
            Some(sent) if !matches!(self, Self::Restored(..) | Self::Forgotten(_)) => {
                Self::Restored(Box::new(sent.clone()), unix_ms)
            }
            _ => self,
        }
    }

    #[inline]
    pub fn id(&self) -> Option<u64> {
        if let Self::Context(journey) = self { Some(journey.id) } else { None }
    }
}

impl From<Journey> for Addressee {
    fn from(journey: Journey) -> Self {
        if journey == Journey::ANY { Self::Whoever } else { Self::Context(journey) }
    }
}

/// Tells a context from others of its name, and counts its changes of owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Journey {
    /// The context's identity, or else a number that stands for it.
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    /// A follow-up is redirected only to a later leg, so it can't go round in a circle.
    pub leg: u64,
}

impl Journey {
    /// That of an alias which does not know the id of its context.
    pub const ANY: Self = Self { id: 0, leg: 0 };

    pub fn next_leg(self) -> Self {
        Self { leg: self.leg.saturating_add(1), ..self }
    }

    /// The client's name for the follow-ups that are after this leg and come from the sender's queue `queue`. Each
    /// queue acknowledges at its own pace, and a follow-up may visit an address twice, so both are part of the name.
    pub fn client_name(self, queue: &[u8]) -> String {
        let queue: String = queue.iter().map(|byte| format!("{byte:02x}")).collect();
        format!("{:x}.{:x}.{queue}", self.id, self.leg)
    }

    /// Reads a [`Self::client_name`].
    pub fn from_client_name(name: &str) -> Option<Self> {
        let mut numbers = name.split('.').map(|number| u64::from_str_radix(number, 16).ok());
        Some(Self { id: numbers.next()??, leg: numbers.next()?? })
    }
}

/// A moment within an event: when a follow-up was sent, or when an address passed to another context. The default precedes all others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Postmark {
    /// Some bits that stand for the event.
    #[serde(with = "postcard::fixint::le")]
    pub event: u32,
    pub place: Place,
    /// Some bits that stand for the shard that ran this step, and that shard's clock.
    #[serde(with = "postcard::fixint::le")]
    pub shard: u32,
    pub clock: u64,
    /// For a sending, the latest that the time may have been. Otherwise the likeliest.
    pub unix_ms: u64,
    /// Only if the event spanned shards, and so may have been decided long after this step.
    pub commit: Option<Commit>,
}

/// When an event took effect at the shard of a [`Postmark`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// The clock of the event's stamp.
    pub stamp: u64,
    pub clock: u64,
    /// The latest that the time may have been when its coordinator decided it. The shard may have heard of that much later.
    pub unix_ms: u64,
}

impl Postmark {
    /// A step of the event with this `seed`. Shards that have a common clock count as one, and give no `shard`.
    pub fn new(seed: u64, place: Place, shard: Option<ShardId>, clock: u64, unix_ms: u64) -> Self {
        let digest = |number: u64| (stable_hash(&number.to_le_bytes()) >> 16) as u32;
        Self {
            event: digest(seed),
            place,
            shard: shard.map_or(0, |shard| digest(shard.0)),
            clock,
            unix_ms,
            commit: None,
        }
    }

    /// Whether it stands for a sending of which nothing is known but that it came before every recorded succession.
    #[inline]
    pub fn is_blank(&self) -> bool {
        self.unix_ms == 0
    }

    /// The latest that the time may have been when this sending took effect.
    #[inline]
    pub fn latest_ms(&self) -> u64 {
        self.commit.map_or(0, |commit| commit.unix_ms).max(self.unix_ms)
    }

    /// Whether its event or its shard shows that this sending came before `change`, whatever the wall clocks say.
    pub fn surely_precedes(&self, change: &Self) -> bool {
        if self.event == change.event {
            return self.place < change.place;
        }
        // An earlier event's deletion may have another shard's clock.
        self.shard == change.shard && change.place != Place::default() && self.last_clock() < change.clock
    }

    /// Its shard's clock when its event took effect there.
    #[inline]
    pub fn last_clock(&self) -> u64 {
        self.commit.map_or(0, |commit| commit.clock).max(self.clock)
    }

    /// Whether this sending is known to have come before `change`. The time is `now_ms` at most.
    ///
    /// The clocks of two shards say nothing about which of their events came first, so between those only the time can tell.
    /// If the sending event was still open at the change, it may have seen the newcomer, and the stamps decide.
    pub fn precedes(&self, change: &Self, now_ms: u64) -> bool {
        if self.event == change.event {
            return self.place < change.place;
        }
        let is_earlier_in_time =
            |unix_ms: u64| unix_ms < change.unix_ms && are_comparable(unix_ms, change.unix_ms, now_ms);
        let is_same_shard = self.shard == change.shard;
        let was_sent_earlier = if is_same_shard {
            // An earlier event's deletion may have the clock of a shard that had the address before a move.
            let is_deletion = change.place == Place::default();
            self.clock < change.clock || is_deletion && is_earlier_in_time(self.unix_ms.saturating_add(DOUBT_MS))
        } else {
            is_earlier_in_time(self.unix_ms)
        };
        let last_stamp_before = change.commit.map_or(change.clock, |commit| commit.stamp.saturating_sub(1));
        // Its coordinator's clock and the stamps together outweigh the clock of this step, which may be fast.
        if self.commit.is_some_and(|it| is_earlier_in_time(it.unix_ms) && it.stamp <= last_stamp_before)
            && !is_same_shard
        {
            return true;
        }
        was_sent_earlier
            && self.commit.is_none_or(|it| {
                is_same_shard && it.clock < change.clock
                    || is_earlier_in_time(it.unix_ms)
                    || it.stamp <= last_stamp_before
            })
    }
}

/// A place in an event, numbered as the sections of a book are. Places sort as they would run on one shard.
///
/// A call to another shard and an item of `at_once` each have a section, so no number depends on how far those have got.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place(SmallVec<[u32; 4]>);

impl Place {
    /// Stands for one of several steps that belong to no event.
    pub fn numbered(number: usize) -> Self {
        Self(SmallVec::from_slice(&[number as u32]))
    }

    /// One that comes after every step of an event.
    pub fn last() -> Self {
        Self(SmallVec::from_slice(&[u32::MAX]))
    }

    /// Goes to the start of the section `within`.
    #[inline(always)]
    pub fn reset(&mut self, within: Option<&Self>) {
        if within.is_some() || self.0[..] != [0] {
            self.0.clear();
            self.0.extend_from_slice(within.map_or(&[], |within| &within.0));
            self.0.push(0);
        }
    }

    /// Goes on to the next place.
    #[inline]
    pub fn advance(&mut self) -> &Self {
        *self.0.last_mut().expect("a run is within a section") += 1;
        self
    }

    /// Begins a section, and returns what [`Self::leave`] needs.
    #[inline]
    pub fn enter(&mut self) -> usize {
        self.advance();
        self.0.push(0);
        self.0.len() - 1
    }

    #[inline]
    pub fn leave(&mut self, depth: usize) {
        self.0.truncate(depth);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clock of the change's shard is behind, as after an outage. Its step came at 5,000 ms.
    fn change(place: Place) -> Postmark {
        Postmark { event: 1, place, shard: 1, clock: 10, unix_ms: 5000, commit: None }
    }

    #[test]
    fn a_sending_counts_from_its_decision_however_late_its_shard_hears_of_that() {
        let decided_at = |unix_ms| {
            let commit = Some(Commit { stamp: 900, clock: 901, unix_ms });
            Postmark { event: 2, clock: 9, unix_ms: 3000, commit, ..change(Place::default()) }
        };
        let change = change(Place(SmallVec::from_slice(&[1])));
        assert_eq!([4000, 6000].map(|ms| decided_at(ms).precedes(&change, 9000)), [true, false]);
    }

    #[test]
    fn a_fast_clock_at_the_sender_is_outweighed_only_by_both_its_decision_and_its_stamp() {
        let precedes = |(stamp, unix_ms)| {
            let commit = Some(Commit { stamp, clock: stamp + 1, unix_ms });
            let sent = Postmark { event: 2, place: Place::default(), shard: 2, clock: 1, unix_ms: 5200, commit };
            sent.precedes(&change(Place(SmallVec::from_slice(&[1]))), 9000)
        };
        assert_eq!([(9, 4900), (11, 4900), (9, 5100)].map(precedes), [true, false, false]);
    }

    #[test]
    fn a_deletion_on_a_former_shard_is_dated_by_the_time() {
        let deletion = change(Place::default());
        let sent_at = |unix_ms| Postmark { event: 2, clock: 900, unix_ms, ..deletion.clone() };
        assert_eq!([4000, 4900].map(|ms| sent_at(ms).precedes(&deletion, 9000)), [true, false]);
    }
}
