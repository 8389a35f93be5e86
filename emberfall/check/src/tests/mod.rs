//! For each check, histories that break it and no other, and look-alikes that break nothing.

pub(crate) mod generated;
mod large;
mod mirrors;
mod payloads;
mod safety;
mod seams;
mod timing;

use loom_protocol::Stamp;

use crate::*;

/// A history written by hand. It starts with regions 0 and 1, each with rooms 0 and 1 and a treasury of 1,000, and
/// players 1 and 2 in room 0 and 3 and 4 in room 1 of region 0, each with 100 gold and one `item0`.
struct Story {
    history: History,
    next_client: u32,
}

fn room(name: u32) -> Room {
    Room::new(0, name)
}

fn ms(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

fn stamp(clock: u64) -> Stamp {
    Stamp { clock: 100 + clock, shard: 0 }
}

fn room_of(player: u32) -> Room {
    room((player - 1) / 2)
}

fn walk(player: u32, steps: u64) -> (Event, Answer) {
    (Event::Walk { room: room_of(player), player: player.into(), x: 1, y: 2 }, Answer::Walked { steps })
}

fn say(player: u32) -> (Event, Answer) {
    (Event::Say { room: room_of(player), player: player.into(), text: "hello".into() }, Answer::Done)
}

/// The first trade of its room: the seller's item goes to the next player for 40 gold.
fn trade(seller: u32) -> (Event, Answer) {
    let (room, item) = (room_of(seller), Name::item(0));
    let event = Event::Trade { room, seller: seller.into(), buyer: (seller + 1).into(), item, count: 1, price: 40 };
    (event, Answer::Traded { entry: 1, fee: 2, seller_gold: 138, buyer_gold: 60 })
}

/// Of a player who has not traded.
fn inspect(player: u32, steps: u64) -> (Event, Answer) {
    let (x, y) = if steps == 0 { (0, 0) } else { (1, 2) };
    let items = Digest(0).with_items(Name::item(0), 1);
    (
        Event::Inspect { room: room_of(player), player: player.into() },
        Answer::Inspected { gold: 100, items, x, y, steps },
    )
}

impl Story {
    fn new() -> Self {
        let regions = [0, 1].map(|region| Event::OpenRegion { region: Name::number(region), treasury: 1_000 });
        let rooms =
            [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(region, name)| Event::OpenRoom { room: Room::new(region, name) });
        let spawn = |player| Event::Spawn {
            room: room_of(player),
            player: player.into(),
            gold: 100,
            items: Items::of_each(1, 1),
        };
        let mut history = History::default();
        for (seq, event) in (1..).zip(regions.into_iter().chain(rooms).chain((1..=4).map(spawn))) {
            let ending = Ending::Decided(Stamp { clock: seq, shard: 0 }, Answer::Done);
            history.record(Record { client: 0.into(), seq, event, node: None, sent: Time(0), ended: Time(1), ending });
        }
        Self { history, next_client: 100 }
    }

    /// Adds an event of a new client, sent and answered at these milliseconds.
    fn add(&mut self, clock: u64, (sent, ended): (u64, u64), (event, answer): (Event, Answer)) -> &mut Record {
        self.next_client += 1;
        let (client, ending) = (self.next_client.into(), Ending::Decided(stamp(clock), answer));
        self.history.record(Record {
            client,
            seq: 1,
            event,
            node: Some("n0".into()),
            sent: ms(sent),
            ended: ms(ended),
            ending,
        });
        self.history.records.last_mut().unwrap()
    }

    #[track_caller]
    fn breaks(&mut self, expected: &[&str]) -> Report {
        let report = check(&mut self.history, &Limits::default());
        assert_eq!(report.broken().collect::<Vec<_>>(), expected, "\n{report}");
        report
    }
}

impl Record {
    fn by(&mut self, client: u32, seq: u64) {
        (self.client, self.seq) = (client.into(), seq);
    }
}
