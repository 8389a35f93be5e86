//! The bytes of each attack. All keep within the limits on the size of a message, so only other limits can stop them.

use std::time::SystemTime;

use loom_protocol::{Call, ClientMessage, Encoding, Payload};
use serde_json::json;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::Args;

/// A socket's frames begin this small and double, so that a rate is not all spent on bytes before any message is served.
const FIRST_FRAME_BYTES: usize = 1 << 10;
/// Just under the largest messages that a node takes from a player, and from a stranger.
const PLAYERS_FRAME_BYTES: usize = (4 << 20) - 4096;
const STRANGERS_FRAME_BYTES: usize = (64 << 10) - 4096;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(crate) enum Attack {
    /// Frames full of one call, over and over.
    Repeats,
    /// Frames full of `ping` messages.
    Pings,
    /// The WebSocket protocol's own pings.
    WebsocketPings,
    /// A message of endless empty fragments, and pongs that nobody asked for.
    EmptyFrames,
    /// Calls that each have a new client name.
    FreshNames,
    /// Calls of an event that does not exist.
    RefusedCalls,
    /// Arrays of things that are not messages.
    BadFrames,
    /// Single messages of the greatest size, which are slow to parse.
    LargeMessages,
    /// `auth` messages: the player's own token, or a forged one.
    Auth,
    /// Subscribing from the first output, and unsubscribing.
    Subscriptions,
    /// Calls whose replies are never read.
    UnreadReplies,
    /// Calls over HTTP, sent without waiting for their responses.
    HttpCalls,
    /// Connections that are dropped as soon as they are open.
    Handshakes,
}

impl Attack {
    fn encoding(self) -> Encoding {
        match self {
            Self::BadFrames | Self::LargeMessages | Self::RefusedCalls | Self::Subscriptions => Encoding::Json,
            _ => Encoding::Binary,
        }
    }

    /// The request that opens a connection.
    pub(crate) fn first_request(self, args: &Args) -> Vec<u8> {
        if self == Self::HttpCalls {
            return request("GET /healthz", args, "", "");
        }
        let headers = format!(
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
             Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {}\r\n",
            self.encoding().subprotocol()
        );
        request("GET /v1/ws", args, &headers, "")
    }

    /// What to send once all that came before has been taken, which was so many rounds.
    pub(crate) fn next_bytes(self, args: &Args, rounds: u32) -> Vec<u8> {
        let largest = if args.token.is_some() { PLAYERS_FRAME_BYTES } else { STRANGERS_FRAME_BYTES };
        let frame_bytes = largest.min(FIRST_FRAME_BYTES << rounds.min(16));
        let name = format!("{:x}", rand::random::<u64>());
        let at = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let call = |client: &str, seq: u64, event: &str| {
            let (to, args) = (args.to.clone(), Payload::empty_object(self.encoding()));
            ClientMessage::Call(Call { client: client.into(), seq, at, ack: 0, to, event: event.into(), args })
        };
        let text = |text: String| masked(Frame::message(text, OpCode::Data(Data::Text), true));
        match self {
            Self::Repeats => self.fill(frame_bytes, |_| call(&name, 1, &args.event)),
            Self::Pings => self.fill(frame_bytes, |_| ClientMessage::Ping),
            Self::WebsocketPings => masked(Frame::ping("")).repeat(10_000),
            Self::EmptyFrames => {
                let fragment = |kind, is_final| masked(Frame::message("", OpCode::Data(kind), is_final));
                let middle = [fragment(Data::Continue, false), masked(Frame::pong(""))].concat().repeat(100_000);
                [fragment(Data::Binary, false), middle, fragment(Data::Continue, true)].concat()
            }
            Self::FreshNames => self.fill(frame_bytes, |n| call(&format!("{name}.{n}"), 1, &args.event)),
            Self::RefusedCalls => self.fill(frame_bytes, |n| call(&name, n, "no_such_event")),
            Self::BadFrames => text(format!("[{}0]", "0,".repeat(frame_bytes / 2))),
            Self::LargeMessages => text(format!(r#"{{{}"op":"ping"}}"#, r#""":0,"#.repeat(frame_bytes / 5))),
            Self::Auth => {
                let forged = "eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJhIiwicm9sZSI6Im9wZXJhdG9yIn0.AAAA";
                self.fill(frame_bytes, |_| ClientMessage::Auth(args.token.as_deref().unwrap_or(forged).into()))
            }
            // Two in a row, so that some are still there when the node's turn ends.
            Self::Subscriptions => self.fill(frame_bytes, |n| match n % 3 {
                0 => ClientMessage::Unsubscribe(args.to.clone()),
                _ => ClientMessage::Subscribe {
                    context: args.to.clone(),
                    from: Some(1),
                    incarnation: None,
                    cluster: None,
                },
            }),
            Self::UnreadReplies => self.fill(frame_bytes, |n| call(&name, n, &args.event)),
            Self::HttpCalls => {
                let body = json!({"to": args.to, "event": args.event}).to_string();
                request("POST /v1/call", args, "", &body).repeat(100)
            }
            Self::Handshakes => Vec::new(),
        }
    }

    /// A WebSocket frame of about this size, with messages that count from 1.
    fn fill(self, bytes: usize, message: impl Fn(u64) -> ClientMessage) -> Vec<u8> {
        let (encoding, mut payload) = (self.encoding(), Vec::new());
        let start = encoding.open_frame(&mut payload);
        for n in 1.. {
            encoding.append_client_message(&message(n), &mut payload);
            if payload.len() >= bytes {
                break;
            }
        }
        encoding.close_frame(start, &mut payload);
        let kind = if encoding == Encoding::Json { Data::Text } else { Data::Binary };
        masked(Frame::message(payload, OpCode::Data(kind), true))
    }
}

fn masked(mut frame: Frame) -> Vec<u8> {
    frame.header_mut().mask = Some([0; 4]);
    let mut bytes = Vec::new();
    frame.format(&mut bytes).expect("a vector takes any frame");
    bytes
}

fn request(start: &str, args: &Args, headers: &str, body: &str) -> Vec<u8> {
    let token = args.token.as_ref().map_or(String::new(), |token| format!("Authorization: Bearer {token}\r\n"));
    format!("{start} HTTP/1.1\r\nHost: node\r\n{token}{headers}Content-Length: {}\r\n\r\n{body}", body.len()).into()
}
