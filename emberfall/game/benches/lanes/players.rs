//! The load: players who have one call open at most, and send it to the node that their room's last reply named.

use std::time::Duration;

use emberfall_check::{Event, Items, Name, Room, Scope};
use loom_protocol::{Call, Encoding, NodeMessage, Outcome};
use loom_units::{Moment, Random};

use crate::cluster::Cluster;

const REGIONS: u32 = 20;
const PLAYERS_IN_ROOM: u32 = 33;
const ITEM_KINDS: u32 = 80;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A client's id is this and its player's number.
const CLIENT_PREFIX: &str = "5c969f.";

#[derive(Default)]
struct Player {
    room: u32,
    seq: u64,
    /// The call, and the room that it was made in.
    open: Option<(Call, u32)>,
}

pub(crate) struct Players {
    pub(crate) cluster: Cluster,
    players: Vec<Player>,
    /// The players who are surely in each room.
    rooms: Vec<Vec<u32>>,
    /// The node for each room.
    routes: Vec<usize>,
    retries: Vec<u32>,
    next_retry: Moment,
    random: Random,
    open: usize,
    answered: u64,
}

impl Players {
    /// Makes a world with so many players.
    pub(crate) fn spawn(cluster: Cluster, count: u32) -> Self {
        let rooms = (count / PLAYERS_IN_ROOM).next_multiple_of(REGIONS).max(2 * REGIONS);
        let mut this = Self {
            next_retry: cluster.now.moment,
            cluster,
            players: (0..count).map(|number| Player { room: number % rooms, ..Player::default() }).collect(),
            rooms: (0..rooms).map(|room| (room..count).step_by(rooms as usize).collect()).collect(),
            routes: vec![0; rooms as usize],
            retries: Vec::new(),
            random: Random(5),
            open: 0,
            answered: 0,
        };
        for region in 0..REGIONS {
            this.send(region, region, &Event::OpenRegion { region: region.into(), treasury: 4_000_000_000 });
        }
        // The regions are spread over the lanes meanwhile.
        let spread = this.cluster.now.moment + Duration::from_secs(5);
        while this.cluster.now.moment < spread {
            this.step();
        }
        (0..rooms).for_each(|room| this.send(room, room, &Event::OpenRoom { room: room_of(room) }));
        this.settle(0);
        let items = Items::of_each(ITEM_KINDS, 10);
        for number in 0..count {
            let (room, player) = (room_of(number % rooms), number.into());
            this.send(number, number % rooms, &Event::Spawn { room, player, gold: 1_000_000, items: items.clone() });
            this.settle(500);
        }
        this.settle(0);
        this
    }

    /// Sends so many events at this rate, and returns how many were answered meanwhile.
    pub(crate) fn play(&mut self, rate: u64, events: u64) -> u64 {
        let (began, answered, mut sent) = (self.cluster.now.moment, self.answered, 0);
        while sent < events {
            while sent < (self.cluster.now.moment - began).as_millis() as u64 * rate / 1000 {
                self.send_next_event();
                sent += 1;
            }
            self.step();
        }
        self.answered - answered
    }

    fn settle(&mut self, open: usize) {
        while self.open > open {
            self.step();
        }
    }

    fn step(&mut self) {
        let (mut frames, encoding) = (Vec::new(), self.cluster.encoding);
        self.cluster.step(|node, frame| frames.push((node, decode_replies(encoding, frame))));
        for (node, messages) in frames {
            self.note_replies(node, messages);
        }
        if self.cluster.now.moment >= self.next_retry {
            self.next_retry = self.cluster.now.moment + RETRY_PAUSE;
            std::mem::take(&mut self.retries).into_iter().for_each(|number| self.transmit(number));
        }
    }

    #[inline(never)]
    fn note_replies(&mut self, node: usize, messages: Vec<NodeMessage>) {
        for message in messages {
            let NodeMessage::Reply(reply) = message else { continue };
            let number: u32 = reply.client[CLIENT_PREFIX.len()..].parse().expect("it names a player");
            let player = &mut self.players[number as usize];
            let home = player.open.as_ref().expect("a reply has a call").1;
            self.routes[home as usize] = reply.via.as_deref().map_or(node, Cluster::number_of);
            if matches!(reply.outcome, Outcome::Error(_)) {
                self.retries.push(number);
                continue;
            }
            if home != player.room {
                self.rooms[player.room as usize].push(number);
            }
            (player.open, self.open, self.answered) = (None, self.open - 1, self.answered + 1);
        }
    }

    fn transmit(&mut self, number: u32) {
        let (call, home) = self.players[number as usize].open.as_ref().expect("it has a call");
        self.cluster.send(self.routes[*home as usize], call);
    }

    fn send(&mut self, number: u32, home: u32, event: &Event) {
        let player = &mut self.players[number as usize];
        player.seq += 1;
        let call = Call {
            client: format!("{CLIENT_PREFIX}{number}").into(),
            seq: player.seq,
            at: self.cluster.now.unix_ms,
            ack: player.seq - 1,
            to: event.target().expect("the event is well formed"),
            event: event.name().into(),
            args: event.args(self.cluster.encoding),
        };
        (player.open, self.open) = (Some((call, home)), self.open + 1);
        self.transmit(number);
    }

    /// Draws from the mix of `scenarios/full-peak.toml`.
    #[inline(never)]
    fn send_next_event(&mut self) {
        assert!(self.open < self.players.len(), "the rate is too high for so few players");
        let mut draw = |below: usize| self.random.below(below as u64) as u32;
        let mut number = draw(self.players.len());
        while self.players[number as usize].open.is_some() {
            number = draw(self.players.len());
        }
        let home = self.players[number as usize].room;
        let (room, player, present) = (room_of(home), Name::number(number), &self.rooms[home as usize]);
        let event = match draw(1000) {
            0..550 => Event::Walk { room, player, x: draw(2000) as i32 - 1000, y: draw(2000) as i32 - 1000 },
            550..800 => {
                let seat = draw(present.len()) as usize;
                let partner = Name::number(present[(seat + usize::from(present[seat] == number)) % present.len()]);
                let (seller, buyer) = if draw(2) == 0 { (player, partner) } else { (partner, player) };
                Event::Trade {
                    room,
                    seller,
                    buyer,
                    item: Name::item(draw(ITEM_KINDS as usize)),
                    count: 1,
                    price: 1 + draw(100),
                }
            }
            800..880 => Event::Say { room, player, text: (0..40).map(|_| char::from(b'a' + draw(26) as u8)).collect() },
            880..970 => Event::Inspect { room, player },
            970..980 => Event::Look { room },
            980..982 => Event::Grant { room, player, gold: 1 + draw(100) },
            kind => {
                let (rooms, is_far) = (self.rooms.len() as u32, kind >= 998);
                let ahead = if is_far {
                    1 + draw(rooms as usize - 1)
                } else {
                    REGIONS * (1 + draw((rooms / REGIONS) as usize - 1))
                };
                let (to, on) = ((home + ahead) % rooms, if is_far { Scope::World } else { Scope::Region(room.region) });
                self.rooms[home as usize].retain(|&other| other != number);
                self.players[number as usize].room = to;
                Event::Travel { on, player, from: room, to: room_of(to) }
            }
        };
        self.send(number, home, &event);
    }
}

#[inline(never)]
fn decode_replies(encoding: Encoding, frame: &[u8]) -> Vec<NodeMessage> {
    let mut messages = Vec::new();
    encoding.decode_node_frame(frame, |it| messages.push(it)).expect("a lane's frames are well formed");
    messages
}

fn room_of(number: u32) -> Room {
    Room::new(number % REGIONS, number / REGIONS)
}
