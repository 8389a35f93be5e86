//! Measures the checker on a made-up run of the trade benchmark at 2 million events/s, with a fault and a move.
//!
//!     MILLIONS=240 /usr/bin/time cargo test --release -p emberfall-check -- --ignored --nocapture

use std::time::{Duration, Instant};

use loom_units::Random;

use super::*;
use crate::model::Model;

const ROOMS: u32 = 2_000;
const PLAYERS_IN_A_ROOM: u32 = 33;
const NANOS_APART: u64 = 500;
const START: u64 = 1_800_000_000_000_000_000;

#[test]
#[ignore = "takes minutes and gigabytes"]
fn one_stale_trade_is_found_among_many_millions() {
    let trades = 1_000_000 * std::env::var("MILLIONS").map_or(10, |millions| millions.parse::<u64>().unwrap());
    let (mut history, mut model, mut random) = (History::default(), Model::new(Focus::Everything), Random(1));
    let mut seqs = vec![0; (ROOMS * PLAYERS_IN_A_ROOM) as usize];
    let (mut clock, node) = (0, Some("n0".into()));
    let mut add = |client: u32, event: Event, delay: u64, random: &mut Random| {
        clock += 1;
        seqs[client as usize] += 1;
        let at = START + clock * NANOS_APART + delay;
        let (sent, ended) = (Time(at - random.below(5_000_000)), Time(at + 3_000_000 + random.below(12_000_000)));
        let ending = Ending::Decided(Stamp { clock, shard: 7 }, model.run(&event, Answer::Garbled));
        history.record(Record { client: client.into(), seq: seqs[client as usize], event, node, sent, ended, ending });
    };
    let room_of = |number: u32| Room::new(number / 200, number % 200);
    for region in 0..ROOMS / 200 {
        add(0, Event::OpenRegion { region: region.into(), treasury: 0 }, 0, &mut random);
    }
    for number in 0..ROOMS {
        add(0, Event::OpenRoom { room: room_of(number) }, 0, &mut random);
    }
    for player in 0..ROOMS * PLAYERS_IN_A_ROOM {
        let (room, items) = (room_of(player / PLAYERS_IN_A_ROOM), Items::of_each(8, 10));
        add(player, Event::Spawn { room, player: player.into(), gold: 1_000_000, items }, 0, &mut random);
    }
    for trade in 0..trades {
        let mut below = |bound: u32| random.below(bound.into()) as u32;
        let number = ((f64::from(below(1_000_000)) / 1e6).powi(4) * f64::from(ROOMS)) as u32;
        let [seller, buyer] = [(); 2].map(|()| number * PLAYERS_IN_A_ROOM + below(PLAYERS_IN_A_ROOM));
        let (room, item, price) = (room_of(number), Name::item(below(8)), 1 + below(100));
        let event = Event::Trade { room, seller: seller.into(), buyer: buyer.into(), item, count: 1, price };
        add(seller, event, if trade == trades / 2 { 1_000_000_000 } else { 0 }, &mut random);
    }
    let second = |second: u64| Time(START + second * 1_000_000_000);
    let hosted = Some(vec!["/region:0/room:1".parse().unwrap()]);
    history.fault(Fault { node: "n1".into(), what: "kill".into(), from: second(30), until: Some(second(50)), hosted });
    let context = "/region:0".parse().unwrap();
    history.moved(Move { context, began: second(1), ended: second(2), pause: Duration::ZERO });

    let began = Instant::now();
    let report = check(&mut history, &Limits::default());
    println!("{report}\nChecked {} events in {:.0?}.", history.event_count(), began.elapsed());
    assert_eq!(Vec::from_iter(report.broken()), ["order"]);
}
