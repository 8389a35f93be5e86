//! Subscribers that come, go and stall, at a context that is deleted again and again, and whose feeds are lost, late and repeated.

use loom_units::Random;

use super::*;

/// A path whose outputs are all kept.
struct Emitter {
    next: u64,
    /// The number after the last output of each incarnation that has ended.
    ends: Vec<u64>,
    output_bytes: usize,
}

impl Emitter {
    fn current(&self) -> u64 {
        self.ends.len() as u64
    }

    fn feed(&self, token: u64, incarnation: Incarnation, numbers: std::ops::Range<u64>) -> Feed {
        let output = |clock| (Stamp { clock, shard: 0 }, vec![0; self.output_bytes].into());
        let (context, current, next, existence) = (Path::root(), self.current(), self.next, Existence::Exists);
        let (oldest, first, outputs) = (incarnation.first, numbers.start, numbers.map(output).collect());
        Feed { context, token, current, existence, incarnation, oldest, next, first, outputs }
    }

    fn emit(&mut self, count: u64, is_last: bool) -> Feed {
        let incarnation = Incarnation { number: self.current(), first: 0, end: None };
        self.next += count;
        self.ends.extend(is_last.then_some(self.next));
        self.feed(0, incarnation, self.next - count..self.next)
    }

    fn answer(&self, watch: &Watch) -> Feed {
        let containing = |n| self.ends.partition_point(|&end| end <= n) as u64;
        let number = watch.incarnation.or(watch.from.map(containing)).unwrap_or(self.current());
        let oldest = number.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        let end = self.ends.get(number as usize).copied();
        let first = watch.from.map_or(self.next, |from| from.max(oldest));
        let mut incarnation = Incarnation { number, first: oldest, end: None };
        if let Some(end) = end {
            incarnation.end.get_or_insert_default().next = end;
        }
        self.feed(watch.token, incarnation, first..end.unwrap_or(self.next).min(first + 40))
    }
}

#[test]
fn each_subscriber_gets_all_its_outputs_once_and_then_its_end_and_nothing_stays_held() {
    const WILD_STEPS: usize = 600;
    const QUIET_STEPS: usize = 800;
    for seed in 0..90 {
        let (mut random, mut now) = (Random(seed), Moment(0));
        let (mut subscriptions, mut lane) = (Subscriptions::new(seed, 1 << 20), Bench::new().lane);
        let mut emitter = Emitter { next: 1, ends: Vec::new(), output_bytes: [10, 1000, 30_000][seed as usize % 3] };
        let (mut feeds, mut cursors) = (Vec::<Feed>::new(), HashMap::<ConnectionId, Option<(u64, u64)>>::default());
        let mut last_news = WILD_STEPS;
        for step in 0.. {
            let (clients, connection) = (&mut ClientOutbox::default(), ConnectionId(random.below(40)));
            match if step < WILD_STEPS { random.below(12) } else { u64::MAX } {
                0..2 => {
                    let from = (random.below(2) == 0).then(|| 1 + random.below(emitter.next));
                    subscriptions.subscribe(
                        now,
                        (connection, Default::default()),
                        Path::root(),
                        Start { from, ..Start::default() },
                    );
                    cursors.insert(connection, None);
                }
                2 => {
                    subscriptions.handle_close(connection);
                    cursors.remove(&connection);
                }
                3 => subscriptions.handle_congestion(connection, true),
                4 => {
                    let released = subscriptions.release(connection);
                    subscriptions.adopt(now, connection, released);
                }
                5..8 => feeds.push(emitter.emit(random.below(20), random.below(40) == 0)),
                8 => _ = feeds.pop(),
                9 => feeds.extend(feeds.first().cloned()),
                _ => subscriptions.handle_congestion(connection, false),
            }
            while !feeds.is_empty() && (step >= WILD_STEPS || random.below(3) == 0) {
                let feed = feeds.remove(random.below(feeds.len() as u64) as usize);
                subscriptions.handle_feed(&lane.uplink(now), clients, feed);
            }
            let (due, mut asked) = (subscriptions.poll(&mut lane.uplink(now), clients), VecDeque::new());
            lane.outbox.take_local(&mut asked);
            for envelope in asked {
                if let Envelope::FromGateway(_, FromGateway::Watch(watch)) = envelope {
                    feeds.push(emitter.answer(&watch));
                }
            }
            if step > last_news + QUIET_STEPS {
                assert!(due > now, "seed {seed}: the lane never rests");
                break;
            }
            now = now + PAUSE;
            lane.router.hear(now, SHARD, NODE);

            clients.spell_out_deliveries();
            for (connection, message) in clients.take_messages() {
                last_news = last_news.max(step);
                let end_of = |incarnation: u64| emitter.ends.get(incarnation as usize).copied();
                match (message, cursors.get_mut(&connection).unwrap()) {
                    (NodeMessage::Subscribed { next, incarnation, .. }, new @ None) => *new = Some((incarnation, next)),
                    (NodeMessage::Output(output), Some((incarnation, n))) => {
                        assert_eq!((output.n, output.stamp.clock), (*n, *n), "seed {seed}");
                        assert!(end_of(*incarnation).is_none_or(|end| *n < end), "seed {seed}");
                        *n += 1;
                    }
                    (NodeMessage::Ended { .. }, &mut Some((incarnation, n))) => {
                        assert_eq!(end_of(incarnation), Some(n), "seed {seed}");
                        cursors.remove(&connection);
                    }
                    (message, cursor) => panic!("seed {seed}: {message:?} at {cursor:?}"),
                }
            }
        }
        assert!(cursors.values().all(|&it| it == Some((emitter.current(), emitter.next))), "seed {seed}: {cursors:?}");
        assert!(subscriptions.topics.values().all(|it| it.live.is_empty() && it.fetched.is_empty()), "seed {seed}");
    }
}
