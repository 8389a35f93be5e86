//! What players meet on the way to a cluster: load balancers, lost networks, and libraries that keep connections.

use std::io::{Read, Write};
use std::time::Duration;

use loom_protocol::Role;
use serde_json::json;
use tungstenite::Message;

use crate::support::{Fixture, code, eventually};

#[test]
fn via_is_the_public_address_or_is_left_out() {
    for (flag, via) in [("wss://game.test/n", Some("wss://game.test/n")), ("none", None)] {
        let fixture = Fixture::secure(3, &["--public-address", flag]);
        let host = fixture.cluster.host_of("/").unwrap();
        let reply = fixture.socket((host + 1) % 3, "a").call("count", json!({}));
        assert_eq!((&reply["ok"], reply["via"].as_str()), (&json!(1), via));
    }
}

#[test]
fn at_a_players_limit_the_longest_silent_connection_makes_way() {
    let fixture = Fixture::secure(1, &["--player-connections=2"]);
    let (mut lively, mut silent) = (fixture.player("ada").of("a"), fixture.player("ada"));
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(lively.count(), 1);
    assert_eq!(fixture.player("ada").of("b").count(), 2);
    assert_eq!(code(&silent.next().unwrap()), "overloaded");
    assert_eq!(silent.next(), None);
    assert_eq!(lively.count(), 3);
}

#[test]
fn a_socket_is_closed_with_the_code_that_rfc_6455_gives() {
    let fixture = Fixture::insecure(1);
    let frame =
        |opcode: u8, payload: &[u8]| [&[0x80 | opcode, 0x80 | payload.len() as u8, 0, 0, 0, 0], payload].concat();
    for (bytes, expected) in [
        (frame(8, b""), 1000),
        (frame(8, b"\x03\xe8bye"), 1000),
        (b"\x81\x02{}".to_vec(), 1002),
        (frame(3, b""), 1002),
        (frame(8, b"\x03"), 1002),
        (frame(8, &1005_u16.to_be_bytes()), 1002),
        (frame(2, b"{}"), 1003),
        (frame(1, b"{\"op\":\"\xff\"}"), 1007),
        (frame(1, b"[{\"op\":\"ping\"},{\"op\":\"ping\",\"x\":\"\xff\"}]"), 1007),
        (frame(8, b"\x03\xe8\xff"), 1007),
    ] {
        let mut socket = fixture.socket(0, "a").raw;
        socket.get_mut().write_all(&bytes).unwrap();
        let close = std::iter::repeat_with(|| socket.read().unwrap()).find(Message::is_close);
        assert!(
            matches!(&close, Some(Message::Close(Some(it))) if u16::from(it.code) == expected),
            "{bytes:?}: {close:?}"
        );
    }
}

#[test]
fn the_buffers_of_idle_http_connections_count_against_their_player() {
    let fixture = Fixture::secure(1, &["--player-mib=1"]);
    let ask = |player: &str, padding: usize| {
        let (token, padding) = (fixture.keys().token(player, Role::Player), "a".repeat(padding));
        let request =
            format!("GET /livez HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nPad: {padding}\r\n\r\n");
        let (mut stream, mut head) = (fixture.connect(0), [0; 1000]);
        stream.write_all(request.as_bytes()).unwrap();
        let length = stream.read(&mut head).unwrap();
        let head = String::from_utf8_lossy(&head[..length]);
        assert!(head.starts_with("HTTP/1.1 200"), "{head}");
        (!head.contains("connection: close")).then_some(stream)
    };
    let kept: Vec<_> = (0..20).filter_map(|_| ask("ada", 50_000)).collect();
    assert_eq!(kept.len(), 4);
    assert!(ask("ada", 0).is_some() && ask("bob", 50_000).is_some());
    drop(kept);
    eventually("the memory to be given back", || ask("ada", 50_000).is_some());
}
