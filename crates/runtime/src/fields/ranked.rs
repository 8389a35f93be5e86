//! A map that is also ordered by its values.
//!
//! Each entry is two cells. One is that of a [`Map`]. The other has no value, and its key is the entry's *place*: the score
//! with every bit flipped, and then the entry's key. A rank is the number of cells before a place, which the page knows without
//! visiting them. No cell holds a count, so writers of different keys share none.

use std::ops::Bound;

use loom_engine::{Collection, End, FieldId, Scope};
use serde_json::json;

use super::key::{Bytes, MapKey};
use super::{Field, FieldVisitor, MAX_INSPECTED, Map};
use crate::Data;
use crate::cell::unreadable;
use crate::context::conversion::is_whole;
use crate::members::Used;

/// A leaderboard: a score for each key, with the highest score first. Of equal scores, the lesser key comes first.
///
/// A score is an integer, or anything else that may be [a key](MapKey). A tuple breaks ties, as `(points, -time)` does for the
/// earlier player. Events that write different keys never wait for each other.
///
/// ```
/// # use loom::{prelude::*, testing::Sandbox};
/// #[loom::context]
/// struct Board {
///     scores: Ranked<Name, u64>,
/// }
///
/// #[loom::events]
/// impl Board {
///     #[event]
///     fn submit(&self, player: Name, score: u64) -> Option<u64> {
///         self.scores.insert(&player, score);
///         self.scores.rank(&player)
///     }
/// }
///
/// let board = Sandbox::<Board>::new();
/// assert_eq!(board.root().submit(loom::name!("ada"), 70), Some(1));
/// assert_eq!(board.root().submit(loom::name!("bob"), 50), Some(2));
/// ```
pub struct Ranked<K, S> {
    scores: Map<K, S>,
}

/// One line of a leaderboard, as [`Ranked::page`] gives it. An event may return it.
///
/// ```
/// let winner = loom::Standing { rank: 1, key: loom::name!("ada"), score: 70_u64 };
/// ```
#[loom::data]
#[schemars(description = "One line of a leaderboard.")]
pub struct Standing<K, S> {
    /// The best is 1.
    pub rank: u64,
    /// Whose line it is.
    pub key: K,
    /// What it is ranked by.
    pub score: S,
}

impl<K: MapKey, S: MapKey + Data> Ranked<K, S> {
    /// The score of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<S> {
        self.scores.get(key)
    }

    /// Whether `key` has a score.
    pub fn contains(&self, key: &K) -> bool {
        self.scores.contains(key)
    }

    /// Sets the score of `key`, and returns the one that it replaces.
    pub fn insert(&self, key: &K, score: S) -> Option<S> {
        let to = place(key, &score);
        let former = self.scores.insert(key, score);
        let from = former.as_ref().map(|former| place(key, former));
        if from.as_ref() != Some(&to) {
            self.scores.scope.reorder(self.scores.id, from.as_deref(), Some(&to));
        }
        former
    }

    /// Changes the score of `key`, starting from the default if there is none. Returns what `change` does.
    pub fn update<R>(&self, key: &K, change: impl FnOnce(&mut S) -> R) -> R
    where
        S: Default,
    {
        let mut score = self.get(key).unwrap_or_default();
        let result = change(&mut score);
        self.insert(key, score);
        result
    }

    /// What `#[loom::events]` makes of an `update` that uses only some members. A score is always written whole.
    #[doc(hidden)]
    pub fn update_members<R>(&self, _: Used, key: &K, change: impl FnOnce(&mut S) -> R) -> R
    where
        S: Default,
    {
        self.update(key, change)
    }

    /// Removes and returns the score of `key`.
    pub fn remove(&self, key: &K) -> Option<S> {
        let score = self.scores.remove(key)?;
        self.scores.scope.reorder(self.scores.id, Some(&place(key, &score)), None);
        Some(score)
    }

    /// The rank of `key`. The best is 1, and no two keys share one. This conflicts only with changes at that rank or above.
    pub fn rank(&self, key: &K) -> Option<u64> {
        let place = place(key, &self.get(key)?);
        let above = Collection::Order(self.scores.id).between(Bound::Unbounded, Bound::Excluded(&place));
        Some(self.scores.scope.count(&above) as u64 + 1)
    }

    /// Up to `most` lines, the best first, of those whose rank is `from` or more. This conflicts only with changes down to the last.
    pub fn page(&self, from: u64, most: usize) -> Vec<Standing<K, S>> {
        let (scope, from) = (&self.scores.scope, from.max(1));
        let standing = |(entry, rank): (Option<(K, S)>, u64)| {
            let (key, score) = entry.unwrap_or_else(|| unreadable(scope, "a key or a score is of another type"));
            Standing { rank, key, score }
        };
        self.entries_from(from).take(most).zip(from..=u64::MAX).map(standing).collect()
    }

    /// How many keys have a score. This conflicts with every change.
    pub fn len(&self) -> usize {
        self.scores.len()
    }

    /// Whether no key has a score.
    pub fn is_empty(&self) -> bool {
        self.scores.is_empty()
    }

    /// Removes every score, in about the same short time however many there are.
    pub fn clear(&self) {
        self.scores.clear();
        self.scores.scope.clear_order(self.scores.id);
    }

    /// Removes and returns every score, by key.
    pub fn take(&self) -> Vec<(K, S)> {
        let entries = self.scores.entries();
        self.clear();
        entries
    }

    /// The entries from this rank on. One that is of other types is `None`.
    fn entries_from(&self, rank: u64) -> impl Iterator<Item = Option<(K, S)>> {
        let (scope, mut rest) = (&self.scores.scope, Collection::Order(self.scores.id).all());
        scope.skip(&mut rest, End::Front, usize::try_from(rank - 1).unwrap_or(usize::MAX));
        std::iter::from_fn(move || scope.next(&mut rest, End::Front, |place, _| entry_at(place)))
    }

    /// Whether each entry has its place, and there is no other. An upgrade may have left either kind of cell behind.
    fn is_in_order(&self) -> bool {
        let (scope, order) = (&self.scores.scope, Collection::Order(self.scores.id));
        let has_place = |(key, score): &(K, S)| {
            let place = place(key, score);
            scope.count(&order.between(Bound::Included(&place), Bound::Included(&place))) == 1
        };
        scope.count(&order.all()) == self.len() && self.scores.entries().iter().all(has_place)
    }
}

#[inline]
fn place<K: MapKey, S: MapKey>(key: &K, score: &S) -> Bytes {
    let mut place = Bytes::new();
    score.write_parts(&mut place);
    place.iter_mut().for_each(|byte| *byte = !*byte);
    place.extend_from_slice(key.stored().as_ref());
    place
}

fn entry_at<K: MapKey, S: MapKey>(place: &[u8]) -> Option<(K, S)> {
    let flipped: Bytes = place.iter().map(|byte| !byte).collect();
    let mut rest = &flipped[..];
    let score = S::read_parts(&mut rest)?;
    Some((K::from_stored(&place[place.len() - rest.len()..])?, score))
}

impl<C, K: MapKey + Data, S: MapKey + Data> Field<C> for Ranked<K, S> {
    #[inline]
    fn bind(scope: &Scope, id: FieldId) -> Self {
        Self { scores: Field::<C>::bind(scope, id) }
    }

    #[inline]
    fn scope(&self) -> &Scope {
        &self.scores.scope
    }

    fn accept(name: &'static str, visitor: &mut impl FieldVisitor<C>) {
        visitor.data::<K, S>(name, "ranked", |scope, id| {
            let board: Self = Field::<C>::bind(scope, id);
            let show = |entry: Option<(K, S)>| entry.map_or_else(|| json!("unreadable"), |entry| json!(entry));
            let mut best: Vec<_> = board.entries_from(1).take(MAX_INSPECTED).map(show).collect();
            let more = board.len().saturating_sub(best.len());
            best.extend((more > 0).then(|| json!(format!("… and {more} more"))));
            best.into()
        });
        visitor.has_keys(name, super::map::inspect_entry::<K, S>);
        visitor.reads(name, |key, score| K::from_stored(key).is_some() && is_whole::<S>(score));
        visitor.orders(name, |scope, id| <Self as Field<C>>::bind(scope, id).is_in_order());
    }
}
