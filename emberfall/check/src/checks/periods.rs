//! Things that last a while, kept so that those under way at some time are found without looking at the rest.

use std::hash::Hash;

use loom_units::HashMap;

use crate::Time;

/// In the order of their beginnings.
pub(super) struct Periods<T>(Vec<Period<T>>);

struct Period<T> {
    from: Time,
    to: Time,
    /// The latest end of this one and all before it, which never falls and so can be searched.
    latest_end: Time,
    item: T,
}

impl<T> Periods<T> {
    /// Those that have begun by `to` and not ended before `from`, in order.
    pub(super) fn meeting(&self, from: Time, to: Time) -> impl Iterator<Item = &T> {
        self.meeting_since(Time(0), from, to)
    }

    /// The same, but for those that began before `earliest`. In a run that fell far behind, they are millions.
    pub(super) fn meeting_since(&self, earliest: Time, from: Time, to: Time) -> impl Iterator<Item = &T> {
        let first = self.0.partition_point(|period| period.latest_end < from || period.from < earliest);
        let begun = self.0[first..].iter().take_while(move |period| period.from <= to);
        begun.filter(move |period| from <= period.to).map(|period| &period.item)
    }
}

/// Of those that begin together, the first stays first.
impl<T> FromIterator<(Time, Time, T)> for Periods<T> {
    fn from_iter<I: IntoIterator<Item = (Time, Time, T)>>(items: I) -> Self {
        let periods = items.into_iter().map(|(from, to, item)| Period { from, to, latest_end: to, item });
        let mut periods: Vec<_> = periods.collect();
        periods.sort_by_key(|period| period.from);
        let mut latest_end = Time(0);
        for period in &mut periods {
            latest_end = latest_end.max(period.to);
            period.latest_end = latest_end;
        }
        Self(periods)
    }
}

/// [`Periods`] for each of many keys.
pub(super) struct PeriodsBy<K, T>(HashMap<K, Periods<T>>);

impl<K: Eq + Hash, T> PeriodsBy<K, T> {
    pub(super) fn meeting(&self, key: K, from: Time, to: Time) -> impl Iterator<Item = &T> {
        self.meeting_since(key, Time(0), from, to)
    }

    pub(super) fn meeting_since(&self, key: K, earliest: Time, from: Time, to: Time) -> impl Iterator<Item = &T> {
        self.0.get(&key).into_iter().flat_map(move |periods| periods.meeting_since(earliest, from, to))
    }
}

impl<K: Eq + Hash, T> FromIterator<(K, Time, Time, T)> for PeriodsBy<K, T> {
    fn from_iter<I: IntoIterator<Item = (K, Time, Time, T)>>(items: I) -> Self {
        let mut grouped: HashMap<K, Vec<_>> = HashMap::default();
        items.into_iter().for_each(|(key, from, to, item)| grouped.entry(key).or_default().push((from, to, item)));
        Self(grouped.into_iter().map(|(key, items)| (key, items.into_iter().collect())).collect())
    }
}
