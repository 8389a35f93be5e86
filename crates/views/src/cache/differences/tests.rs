//! Random views whose members, rules and seats keep changing, and viewers who miss some of their steps.

use compact_str::CompactString;
use loom_protocol::{Caller, Role, Stamp};
use loom_units::{Moment, Random};
use serde_json::Value;

use super::*;
use crate::cache::{Audience, Gate, Viewer};
use crate::deferred_drop::DeferredDrop;

const NAMES: [&str; 3] = ["a", "b", "c"];

fn some_groups(random: &mut Random) -> Vec<Group> {
    [Group::of(0), Group::of(1), Group::named("a")].into_iter().filter(|_| random.below(2) == 0).collect()
}

/// Changes some members of the object at `keys`. Those at the third level are numbers.
fn change_members(cache: &mut ViewCache, random: &mut Random, keys: &[CompactString]) {
    let Some(audience) = cache.audience_of(keys).filter(|_| keys.len() < 3) else { return };
    for name in NAMES {
        let keys = [keys, &[name.into()]].concat();
        if random.below(6) == 0 {
            cache.remove(&keys, usize::MAX);
        }
        if cache.audience_of(&keys).is_none() && random.below(3) > 0 {
            let audience = audience.narrowed((random.below(3) == 0).then(|| some_groups(random)), Gate::Field, &keys);
            cache.put(&keys, (keys.len() == 3).then(|| vec![random.below(3) as u8]), audience);
        }
        change_members(cache, random, &keys);
    }
}

/// Mostly these are groups that no viewer has.
fn rare_groups(random: &mut Random) -> Vec<Group> {
    if random.below(40) == 0 { some_groups(random) } else { vec![Group::of(2 + random.below(5))] }
}

/// The same for two fields with children, who have two fields with numbers. The field `a` is long, and shows its members by group.
fn change_collections(cache: &mut ViewCache, random: &mut Random, keys: &[CompactString]) {
    let Some(audience) = cache.audience_of(keys).filter(|_| keys.len() < 4) else { return };
    let is_grouped = keys.last().is_some_and(|field| field == "a");
    let names = match keys.len() {
        0 | 2 => vec!["a".to_owned(), "b".to_owned()],
        depth => (0..if !is_grouped {
            2
        } else if depth == 1 {
            12
        } else {
            150
        })
            .map(|n| n.to_string())
            .collect(),
    };
    for name in names {
        let keys = [keys, &[name.into()]].concat();
        if random.below(30) == 0 {
            cache.remove(&keys, usize::MAX);
        }
        if cache.audience_of(&keys).is_none() && random.below(3) > 0 {
            let audience = match keys.len() {
                2 => audience.narrowed(is_grouped.then(|| some_groups(random)), Gate::Member, &keys),
                4 => audience.narrowed(is_grouped.then(|| rare_groups(random)), Gate::Member, &keys),
                _ => audience.narrowed((random.below(3) == 0).then(|| some_groups(random)), Gate::Field, &keys),
            };
            cache.put(&keys, (keys.len() == 4).then(|| vec![random.below(3) as u8]), audience);
        }
        change_collections(cache, random, &keys);
    }
}

#[test]
fn shared_changes_give_each_viewer_exactly_what_it_may_see() {
    check_viewers(change_members, 3000);
}

#[test]
fn nothing_is_missed_by_leaping_over_what_is_hidden() {
    check_viewers(change_collections, 600);
}

#[test]
fn a_seat_costs_the_same_however_many_its_name_has() {
    let (mut cache, began) = (ViewCache::default(), std::time::Instant::now());
    for table in 0..100_000 {
        cache.seats.set(&["tables".into(), table.to_string().into()], "dealer", Some(vec![Group::of(1)]));
        assert!(began.elapsed().as_secs() < 60, "seating takes a few tenths of a second in all");
    }
    assert_eq!(cache.seats.of("dealer").len(), 200_000);
    assert_eq!(cache.seats.clear(&[], usize::MAX), 100_000);
    assert!(cache.seats.of("dealer").is_empty());
}

fn check_viewers(change: fn(&mut ViewCache, &mut Random, &[CompactString]), steps: u64) {
    let (mut random, mut cache) = (Random(1), ViewCache::default());
    let callers = NAMES.map(|name| Caller::new(name, Role::Player)).into_iter().chain([Caller::new("s", Role::Server)]);
    let mut mirrors = Vec::from_iter(callers.map(|caller| (Viewer::new(&caller, true), None, Value::Null)));
    cache.put(&[], None, Audience::default());
    for clock in 1..steps {
        change(&mut cache, &mut random, &[]);
        if random.below(4) == 0 {
            cache.seats.set(&[], NAMES[random.below(3) as usize], Some(some_groups(&mut random)));
        }
        cache.publish(Moment(clock << 32), Stamp { clock, shard: 0 }, &mut DeferredDrop::default());
        mirrors.rotate_left(1);
        for (viewer, stamp, copy) in mirrors.iter_mut().filter(|_| random.below(3) == 0) {
            let changes = match cache.split_changes_since(viewer, *stamp) {
                Some(split) => split.public.iter().flat_map(|it| it.changes()).chain(&split.own).cloned().collect(),
                None => cache.changes_since(viewer, *stamp),
            };
            let mut unshared = copy.clone();
            cache.changes_since(viewer, *stamp).iter().for_each(|change| change.apply(&mut unshared).unwrap());
            let mut snapshot = Value::Null;
            cache.changes_since(viewer, None).iter().for_each(|change| change.apply(&mut snapshot).unwrap());
            for change in changes {
                let is_known = change.keys().iter().try_fold(&*copy, |object, key| object.get(key.as_str())).is_some();
                assert!(is_known || change.value().is_some(), "step {clock}: {change:?} names what was hidden");
                change.apply(copy).unwrap();
            }
            let (sight, mut visible) = (cache.sight_of(viewer), Value::Null);
            for (_, entry) in cache.entries.after(None).filter(|(_, entry)| entry.audience.admits(sight)) {
                entry.put.apply(&mut visible).unwrap();
            }
            assert_eq!([&*copy, &unshared, &snapshot], [&visible; 3], "step {clock}");
            *stamp = cache.stamp();
        }
    }
}
