//! The keys that one holder has read as ranges, on one page.
//!
//! An event may read very many stretches, and each access to the page must be compared with them. So they are kept sorted and
//! joined, and a comparison is a search.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use super::layout::Key;

/// The end of each stretch, which is left out, by its start. No two touch.
#[derive(Default)]
pub(crate) struct Stretches(BTreeMap<Key, Key>);

impl Stretches {
    pub(crate) fn add(&mut self, start: &[u8], end: &[u8]) {
        assert!(start < end, "a stretch that is locked has keys");
        let touched = self.last_up_to(start).filter(|&(_, its_end)| start <= its_end);
        let (start, mut end) = (Key::from_slice(touched.map_or(start, |it| it.0)), Key::from_slice(end));
        for (_, its_end) in self.0.extract_if(start.clone()..=end.clone(), |_, _| true) {
            end = end.max(its_end);
        }
        self.0.insert(start, end);
    }

    /// The start and the end of each stretch, in order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.iter().map(|(start, end)| (&start[..], &end[..]))
    }

    /// The stretches that it lacks of the keys from `start` on and before `end`.
    pub(crate) fn gaps<'a>(&'a self, start: &'a [u8], end: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let from = self.last_up_to(start).map_or(start, |(_, its_end)| its_end.max(start));
        let within = self.0.range::<[u8], _>((Excluded(start), Excluded(end)));
        let starts = std::iter::once(from).chain(within.clone().map(|(_, its_end)| &its_end[..]));
        let ends = within.map(|(its_start, _)| &its_start[..]).chain([end]);
        starts.zip(ends).filter(|(start, end)| start < end)
    }

    /// Whether it has all the keys from `start` on and before `end`.
    pub(super) fn contains(&self, start: &[u8], end: &[u8]) -> bool {
        self.last_up_to(start).is_some_and(|(_, its_end)| end <= its_end)
    }

    /// The least of its keys that is `key` or later.
    pub(super) fn first_from<'a>(&'a self, key: &'a [u8]) -> Option<&'a [u8]> {
        if self.last_up_to(key).is_some_and(|(_, end)| key < end) {
            return Some(key);
        }
        self.0.range::<[u8], _>((Included(key), Unbounded)).next().map(|(start, _)| &start[..])
    }

    /// The last stretch that starts no later than `key`.
    fn last_up_to(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        self.0.range::<[u8], _>((Unbounded, Included(key))).next_back().map(|(start, end)| (&start[..], &end[..]))
    }
}

#[test]
fn stretches_have_just_the_keys_that_were_added() {
    let mut random = loom_units::Random(1);
    for _ in 0..200 {
        let (mut stretches, mut added) = (Stretches::default(), std::collections::BTreeSet::new());
        for _ in 0..10 {
            let (start, length) = (random.below(40) as u8, 1 + random.below(9) as u8);
            assert_eq!(
                stretches.contains(&[start], &[start + length]),
                (start..start + length).all(|key| added.contains(&key))
            );
            let (from, to) = ([start], [start + length]);
            let lacking = stretches.gaps(&from, &to).flat_map(|(start, end)| start[0]..end[0]);
            assert!(lacking.eq((start..start + length).filter(|key| !added.contains(key))));
            stretches.add(&from, &to);
            added.extend(start..start + length);
            for key in 0..50 {
                assert_eq!(stretches.first_from(&[key]).map(|first| first[0]), added.range(key..).next().copied());
            }
        }
    }
}
