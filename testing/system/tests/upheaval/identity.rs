//! A unique name must have one context, and lead follow-ups to it, whatever happens to the cluster.

use anyhow::ensure;
use loom_client::name_of_subject;
use loom_test_apps::realm::{Annals, bucket_of};
use serde_json::{Value, json};

use crate::support::{during, eventually, path, start, upheaval};

const REGIONS: u64 = 3;

#[test]
fn of_racing_regions_one_gets_a_name_and_letters_to_it_arrive_once_and_in_order() {
    let (mut cluster, caller) = start("realm", &[]);
    let region = |number: u64| format!("/region:{number}");
    let rivals = Vec::from_iter((0..REGIONS).map(|_| caller.client.session()));
    let race_for = |name: &str| {
        let sign_up = |at: u64| {
            rivals[at as usize].call::<Value>(&path("/"), "sign_up", &json!({"region": region(at), "name": name}))
        };
        let mut winners = Vec::new();
        for (at, answer) in Vec::from_iter((0..REGIONS).map(|at| (at, sign_up(at)))) {
            match caller.wait(answer) {
                Ok(_) => winners.push(at),
                Err(error) => assert_eq!(error.code(), Some("taken"), "{error}"),
            }
        }
        winners
    };
    for number in 0..REGIONS {
        caller.send("/", "found", json!({"region": number.to_string()}));
    }
    let ada = name_of_subject("auth0|ada");
    let [mut home] = race_for(&ada)[..] else { panic!("not one winner") };

    let moved = Vec::from_iter((0..REGIONS).map(region).chain([bucket_of(&ada)]));
    let mut letters = 0;
    during(
        || upheaval(&mut cluster, &moved),
        |random| {
            caller.send(&region(0), "write", json!({"to": ada, "first": letters, "count": 2}));
            letters += 2;
            let to = random.below(REGIONS);
            caller.send("/", "emigrate", json!({"name": ada, "from": region(home), "to": region(to)}));
            home = to;
            assert_eq!(race_for(&ada).len(), 0);
            assert_eq!(race_for(&name_of_subject(&format!("{letters}@example.com"))).len(), 1);
        },
    );

    eventually(|| {
        let annals: Vec<Annals> = caller.call("/", "annals", json!({}));
        assert_eq!(annals[0].returned, []);
        let inbox = annals[home as usize].open.iter().find(|inbox| *inbox.name == *ada).unwrap();
        ensure!(inbox.letters.iter().copied().eq(0..letters), "of {letters} letters, {:?} came", inbox.letters);
        Ok(())
    });
    caller.send(&region(home), "close", json!({ "name": ada }));
    eventually(|| {
        ensure!(race_for(&ada).len() == 1, "the name is not free again");
        Ok(())
    });
}
