//! Leaving nodes, against one that the test plays on the same thread.

use std::net::{TcpListener, TcpStream};
use std::time::Instant;

use rand::SeedableRng;
use tungstenite::handshake::server::{Request, Response};
use tungstenite::{Message, WebSocket};

use super::*;

struct Stage {
    network: Network,
    listener: TcpListener,
    /// The node's ends of the links whose pings it answers.
    answering: Vec<WebSocket<TcpStream>>,
}

impl Stage {
    /// A runner that is connected to the first of two nodes.
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = [listener.local_addr().unwrap().to_string(), "no address".to_owned()];
        let dialer = Dialer::new(Encoding::Json, None).unwrap();
        let network = Network::new(dialer, &addresses, Rng::seed_from_u64(1)).unwrap();
        let mut stage = Self { network, listener, answering: Vec::new() };
        let socket = stage.greet();
        stage.answering.push(socket);
        stage.run_until(|network| network.link_to(0).is_some());
        stage
    }

    fn greet(&mut self) -> WebSocket<TcpStream> {
        let listener = self.listener.try_clone().unwrap();
        let agree = |_: &Request, mut response: Response| {
            response.headers_mut().insert("sec-websocket-protocol", "loom.json".parse().unwrap());
            Ok(response)
        };
        let greeter = std::thread::spawn(move || tungstenite::accept_hdr(listener.accept().unwrap().0, agree).unwrap());
        while !greeter.is_finished() {
            // The clock of the sweeps stands still, so that a slow handshake is not given up.
            self.network.flush(Time(0));
            self.network.receive(clock::after(clock::now(), SWEEP_EVERY), &mut Vec::new()).unwrap();
        }
        let mut socket = greeter.join().unwrap();
        socket.get_ref().set_nodelay(true).unwrap();
        socket.send(Message::text(r#"{"op":"hello","node":"n0","time":1}"#)).unwrap();
        socket.get_ref().set_nonblocking(true).unwrap();
        socket
    }

    fn run_until(&mut self, is_done: impl Fn(&Network) -> bool) {
        let began = Instant::now();
        while !is_done(&self.network) {
            assert!(began.elapsed() < Duration::from_secs(30), "it never happened");
            for socket in &mut self.answering {
                while socket.read().is_ok() {}
            }
            self.network.receive(clock::after(clock::now(), SWEEP_EVERY / 5), &mut Vec::new()).unwrap();
            self.network.flush(clock::now());
        }
    }

    fn dial_lane(&mut self) -> LinkId {
        let now = clock::now();
        for _ in 0..1000 {
            self.network.link_for(Route { node: 0, lane: Some(0) }, now);
        }
        self.network.nodes[0].lanes[0].link.unwrap()
    }
}

#[test]
fn one_silent_lane_costs_no_link_but_a_silent_node_does() {
    let mut stage = Stage::new();
    let lane = stage.dial_lane();
    let _silent = stage.greet();
    stage.run_until(|network| network.nodes[0].lanes[0].ready);
    stage.network.send_call(lane, &Call::default());
    let began = Instant::now();
    stage.run_until(|_| began.elapsed() > Duration::from_millis(700));
    assert_eq!(stage.network.connections_lost, 0);

    let _silent_too = stage.answering.pop();
    stage.run_until(|network| network.link_to(0).is_none());
}

#[test]
fn a_lanes_link_that_never_opens_leaves_the_others_alone() {
    let mut stage = Stage::new();
    let (whole, lane) = (stage.network.link_to(0), stage.dial_lane());
    drop(stage.listener.accept());
    stage.run_until(|network| network.broken.contains(&lane));
    assert_eq!(stage.network.link_to(0), whole);
}

#[test]
fn a_player_with_a_call_open_dials_elsewhere_as_soon_as_a_client_would() {
    let mut stage = Stage::new();
    let own = stage.network.open_own(Some(0));
    let _silent = stage.greet();
    stage.run_until(|network| network.links[&own].greeted);
    stage.network.send_call(own, &Call::default());
    let began = clock::now();
    (1..=20).for_each(|sweep| stage.network.flush(clock::after(began, SWEEP_EVERY * sweep)));
    assert!(stage.network.redials > 0, "it has borne half a second of silence");
}
