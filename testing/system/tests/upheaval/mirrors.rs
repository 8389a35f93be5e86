//! The Rust client's mirrors stay exact while their contexts move apart and nodes are killed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde_json::json;

use crate::support::{during, path, start, upheaval};

const HEROES: [&str; 3] = ["ann", "bob", "__proto__"];

#[test]
fn a_mirror_never_shows_half_a_gift_and_its_callbacks_tell_of_real_differences() {
    let (mut cluster, caller) = start("skirmish", &[]);
    for arena in ["1", "2"] {
        caller.send("/", "open", json!({"arena": arena}));
    }
    for hero in HEROES {
        caller.send("/arena:1", "summon", json!({"hero": hero}));
    }
    let mut arena = caller.wait(caller.client.mirror(&path("/arena:1"))).unwrap();
    let mut own = caller.wait(caller.client.mirror(&path("/arena:1/hero:ann"))).unwrap();
    let mut gems = BTreeMap::from(HEROES.map(|hero| (hero.to_owned(), 3)));
    let told = Arc::new(Mutex::new(gems.clone()));
    let record = told.clone();
    arena.on_change(&["heroes", "*", "gems"], move |keys, now: Option<i64>, before| {
        let mut told = record.lock().unwrap();
        assert!(now != before && told.remove(&keys[1]) == before);
        told.extend(now.map(|now| (keys[1].clone(), now)));
    });
    arena.on_change(&["heroes"], |_, now: Option<BTreeMap<String, BTreeMap<String, i64>>>, _| {
        let heroes = now.unwrap();
        assert!(heroes.len() < HEROES.len() || heroes.values().map(|hero| hero["gems"]).sum::<i64>() == 9);
    });

    let contexts = ["/arena:1".to_owned(), "/arena:1/hero:ann".to_owned()];
    during(
        || upheaval(&mut cluster, &contexts),
        |random| {
            let [from, to] = [(); 2].map(|()| HEROES[random.below(3) as usize]);
            caller.send("/arena:1", "give", json!({"from": from, "to": to, "gems": 1}));
            *gems.get_mut(from).unwrap() -= 1;
            *gems.get_mut(to).unwrap() += 1;
            if random.below(10) == 0 {
                caller.wait(arena.sync()).unwrap();
                assert_eq!(*told.lock().unwrap(), gems);
            }
        },
    );

    caller.wait(own.sync()).unwrap();
    caller.send("/", "travel", json!({"hero": "ann", "from": "1", "to": "2"}));
    caller.wait(own.sync()).unwrap();
    assert_eq!((own.context(), own.get(&["gems"]).unwrap()), (&path("/arena:2/hero:ann"), gems.remove("ann")));
    caller.wait(arena.sync()).unwrap();
    assert_eq!(*told.lock().unwrap(), gems);
    caller.send("/arena:2", "dismiss", json!({"hero": "ann"}));
    assert_eq!(caller.wait(own.sync()).unwrap_err().code(), Some("no_such_context"));
}
