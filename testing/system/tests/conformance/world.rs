//! Clusters, and a region of its own for each test.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use loom_local::{LocalCluster, Options};
use serde_json::{Value, json};

use crate::wire::{Socket, settle_request};

pub(crate) fn options() -> Options {
    Options::new(env!("CARGO_BIN_EXE_emberfall-node"))
}

/// The cluster of the tests that harm no node. It ends with the process.
pub(crate) fn shared() -> &'static LocalCluster {
    static CLUSTER: LazyLock<LocalCluster> = LazyLock::new(|| LocalCluster::start(options()).unwrap());
    &CLUSTER
}

fn fresh_name(prefix: &str) -> String {
    static COUNT: AtomicUsize = AtomicUsize::new(0);
    format!("{prefix}{}", COUNT.fetch_add(1, Ordering::Relaxed))
}

/// Numbers one client's calls.
pub(crate) struct Caller {
    name: String,
    pub(crate) seq: u64,
    pub(crate) at: u64,
}

impl Caller {
    pub(crate) fn new(socket: &Socket) -> Self {
        Self { name: fresh_name("client"), seq: 0, at: socket.hello["time"].as_u64().unwrap() }
    }

    pub(crate) fn call(&mut self, to: &str, event: &str, args: Value) -> Value {
        self.seq += 1;
        json!({"op": "call", "client": self.name, "seq": self.seq, "at": self.at, "to": to, "event": event, "args": args})
    }

    pub(crate) fn walk(&mut self, player: &str) -> Value {
        self.call(player, "walk", json!({"x": 1, "y": 1}))
    }

    pub(crate) fn say(&mut self, room: &str, text: impl ToString) -> Value {
        self.call(room, "say", json!({"player": "p", "text": text.to_string()}))
    }
}

/// A new region with two rooms. The player `p` is in the first.
pub(crate) struct Region {
    pub(crate) path: String,
    pub(crate) rooms: [String; 2],
    pub(crate) player: String,
    /// To the first node.
    pub(crate) socket: Socket,
    /// Has sent nothing yet.
    pub(crate) caller: Caller,
}

impl Region {
    pub(crate) fn open(cluster: &LocalCluster) -> Self {
        let name = fresh_name("r");
        let path = format!("/region:{name}");
        let rooms = [0, 1].map(|room| format!("{path}/room:{room}"));
        let mut socket = Socket::open(&cluster.address(0));
        let mut founder = Caller::new(&socket);
        for call in [
            founder.call("/", "open_region", json!({"region": name, "treasury": 1000})),
            founder.call(&path, "open_room", json!({"room": "0"})),
            founder.call(&path, "open_room", json!({"room": "1"})),
            founder.call(&rooms[0], "spawn", json!({"player": "p", "gold": 0, "items": {}})),
        ] {
            let reply = socket.settle(&call);
            assert_eq!(reply["ok"], json!({}), "{reply}");
        }
        Self { player: format!("{}/player:p", rooms[0]), path, rooms, caller: Caller::new(&socket), socket }
    }

    /// The same, with the region on node 1 and its rooms on nodes 2 and 3.
    pub(crate) fn spread(cluster: &LocalCluster) -> Self {
        let region = Self::open(cluster);
        move_to(cluster, &region.path, 1);
        move_to(cluster, &region.rooms[0], 2);
        move_to(cluster, &region.rooms[1], 3);
        region
    }

    /// How many of the player's walks have taken effect, as another client sees it.
    pub(crate) fn steps(&mut self) -> Value {
        let inspect = Caller::new(&self.socket).call(&self.player, "inspect", json!({}));
        self.socket.settle(&inspect)["ok"]["steps"].take()
    }
}

pub(crate) fn move_to(cluster: &LocalCluster, context: &str, node: usize) {
    let body = json!({"context": context, "node": cluster.name(node)});
    let response = settle_request(&cluster.address(0), "/v1/move", Some(&body));
    assert!(response.status == 200 && response.body["pause_ms"].is_number(), "{}", response.body);
}
