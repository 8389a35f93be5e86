//! Random views whose members, rules and seats keep changing, and viewers who miss some of their steps.

use compact_str::CompactString;
use loom_protocol::{Caller, Role, Stamp};
use loom_units::{Moment, Random};
use serde_json::Value;

use super::*;
use crate::view::cache::Audience;
use crate::view::deferred_drop::DeferredDrop;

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
            let audience = audience.narrowed((random.below(3) == 0).then(|| some_groups(random)));
            cache.put(&keys, (keys.len() == 3).then(|| vec![random.below(3) as u8]), audience);
        }
        change_members(cache, random, &keys);
    }
}

#[test]
fn shared_changes_give_each_viewer_exactly_what_it_may_see() {
    let (mut random, mut cache) = (Random(1), ViewCache::default());
    let callers = NAMES.map(|name| Caller::new(name, Role::Player)).into_iter().chain([Caller::new("s", Role::Server)]);
    let mut mirrors = Vec::from_iter(callers.map(|caller| (Viewer::new(&caller, true), None, Value::Null)));
    cache.put(&[], None, Audience::default());
    for clock in 1..3000 {
        change_members(&mut cache, &mut random, &[]);
        if random.below(4) == 0 {
            cache.set_seat(&[], NAMES[random.below(3) as usize], Some(some_groups(&mut random)));
        }
        cache.publish(Moment(clock << 32), Stamp { clock, shard: 0 }, &mut DeferredDrop::default());
        mirrors.rotate_left(1);
        for (viewer, stamp, copy) in mirrors.iter_mut().filter(|_| random.below(3) == 0) {
            let changes = match cache.split_changes_since(viewer, *stamp) {
                Some(split) => split.public.iter().flat_map(|it| it.changes()).chain(&split.own).cloned().collect(),
                None => cache.changes_since(viewer, *stamp),
            };
            for change in changes {
                let is_known = change.keys().iter().try_fold(&*copy, |object, key| object.get(key.as_str())).is_some();
                assert!(is_known || change.value().is_some(), "step {clock}: {change:?} names what was hidden");
                change.apply(copy).unwrap();
            }
            let (seat, mut visible) = (cache.seat_of(viewer).map_or(&[][..], |seat| seat), Value::Null);
            for entry in cache.entries.values().filter(|entry| entry.audience.admits(viewer, seat)) {
                entry.put.apply(&mut visible).unwrap();
            }
            assert_eq!(*copy, visible, "step {clock}");
            *stamp = cache.stamp();
        }
    }
}
