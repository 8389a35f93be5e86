//! Measures the runner itself: a server that answers every call at once, and does nothing else.
//!
//!     cargo run --release --package emberfall-play --example echo -- 127.0.0.1:7900
//!     target/release/emberfall play scenarios/full-peak.toml --cluster 127.0.0.1:7900 --no-check
//!
//! Whatever latency that shows is the runner's own.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::{Context, Result};
use loom_protocol::{ClientMessage, Encoding, NodeMessage, Outcome, Payload, Reply, Stamp};
use serde_json::json;
use tungstenite::Message;
use tungstenite::handshake::server::{Request, Response};

const SUBPROTOCOL: &str = "sec-websocket-protocol";

#[derive(serde::Serialize)]
struct Traded {
    entry: u64,
    fee: u64,
    seller_gold: u64,
    buyer_gold: u64,
}

fn main() -> Result<()> {
    let address = std::env::args().nth(1).context("usage: echo HOST:PORT")?;
    for stream in TcpListener::bind(&address)?.incoming() {
        let (stream, address) = (stream?, address.clone());
        std::thread::spawn(move || serve(stream, &address));
    }
    Ok(())
}

fn serve(mut stream: TcpStream, address: &str) -> Result<()> {
    let mut start = [0; 4096];
    stream.peek(&mut start)?;
    if start.starts_with(b"GET /v1/ws") {
        return echo(stream);
    }
    let _request = stream.read(&mut start)?;
    let node = json!({ "name": "echo", "address": address, "state": "up", "contexts": 0, "events_per_s": 0 });
    let status = json!({ "ready": true, "tolerates": 0, "nodes": [node] }).to_string();
    Ok(write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{status}", status.len())?)
}

fn echo(stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut encoding = None;
    let accepted = tungstenite::accept_hdr(stream, |request: &Request, mut response: Response| {
        if let Some(name) = request.headers().get(SUBPROTOCOL) {
            encoding = name.to_str().ok().and_then(Encoding::from_subprotocol);
            response.headers_mut().insert(SUBPROTOCOL, name.clone());
        }
        Ok(response)
    });
    let mut socket = accepted.ok().context("the handshake failed")?;
    let encoding = encoding.context("no known subprotocol")?;
    let result = Payload::from_value(encoding, &Traded { entry: 9, fee: 2, seller_gold: 999, buyer_gold: 999 })?;
    let mut answers = vec![NodeMessage::Hello { node: "echo".into(), time: 0 }];
    loop {
        let mut frame = Vec::new();
        let start = encoding.open_frame(&mut frame);
        answers.drain(..).for_each(|answer| encoding.append_node_message(&answer, &mut frame));
        encoding.close_frame(start, &mut frame);
        socket.send(if encoding == Encoding::Json {
            Message::Text(frame.try_into()?)
        } else {
            Message::Binary(frame.into())
        })?;
        encoding.decode_client_frame(&socket.read()?.into_data(), |message| match message {
            Ok(ClientMessage::Call(call)) => {
                let outcome = Outcome::Ok(Stamp::default(), result.clone());
                answers.push(NodeMessage::Reply(Reply {
                    client: call.client,
                    seq: call.seq,
                    outcome,
                    via: None,
                    lane: None,
                    stages: None,
                    window: None,
                }));
            }
            Ok(ClientMessage::Subscribe { context, .. }) => {
                answers.push(NodeMessage::Subscribed { context, next: 1, incarnation: 0, cluster: None })
            }
            _ => {}
        });
    }
}
