//! One WebSocket: bytes in, messages to its session, and what happens when the client misbehaves or stops reading.

use std::io;

use loom_lane::ConnectionId;
use loom_protocol::{CallError, Encoding, ErrorCode, NodeMessage};
use loom_units::Moment;
use tungstenite::protocol::frame::coding::CloseCode;

use super::session::{Desk, Reaction, Session};
use super::websocket::{Incoming, Reader, Violation, Writer};
use super::{Arrival, Seat};
use crate::figures::ClientFigures;
use crate::wire::{Carry, Scratch, Wire};

/// With this much unsent, a connection gets no outputs until it has caught up.
const CONGESTED_BYTES: usize = 256 << 10;
/// With this much unsent, its calls are no longer read.
const DEAF_BYTES: usize = 4 << 20;
/// With this much unsent, it is dropped.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// A connection that takes no byte for this many reviews is dropped.
const STALLED_REVIEWS: u8 = 15;
/// How long a closing connection is still drained. Closing with unread bytes would destroy our last words.
const LINGER_REVIEWS: u8 = 2;
/// How many errors without an event or a context it may earn between reviews. Each costs more than its cause.
const MAX_BAD_MESSAGES: u16 = 256;

pub(super) struct Connection {
    pub(super) session: Session,
    pub(super) wire: Wire,
    carry: Carry,
    reader: Reader,
    writer: Writer,
    /// The reviews since our close frame.
    closing: Option<u8>,
    is_finished: bool,
    stalled: u8,
    bad_messages: u16,
    is_congested: bool,
    pub(super) awaits_read: bool,
    pub(super) awaits_flush: bool,
    _seat: Seat,
}

impl Connection {
    pub(super) fn open(id: ConnectionId, arrival: Arrival, desk: &Desk) -> Self {
        let Arrival { mut wire, early_bytes, encoding, grant, callers_seat, seat } = arrival;
        let mut writer = Writer::new(encoding);
        let hello =
            NodeMessage::Hello { node: desk.node.config.settings.identity.name.clone(), time: desk.cluster_time };
        writer.alone(&hello, wire.buffer());
        Self {
            session: Session::new(id, grant, callers_seat, desk.now.moment),
            wire,
            carry: Carry::holding(early_bytes),
            reader: Reader::default(),
            writer,
            closing: None,
            is_finished: false,
            stalled: 0,
            bad_messages: 0,
            is_congested: false,
            awaits_read: false,
            awaits_flush: false,
            _seat: seat,
        }
    }

    pub(super) fn wants_read(&self) -> bool {
        self.wire.is_readable() && self.wire.backlog() < DEAF_BYTES
    }

    /// Reads once, and returns how many bytes came.
    pub(super) fn read(
        &mut self,
        desk: &mut Desk,
        scratch: &mut Scratch,
        limit: usize,
        figures: &mut ClientFigures,
    ) -> io::Result<usize> {
        let fresh = self.wire.read(scratch, limit)?;
        let length = fresh.len();
        let (mut carry, mut reader) = (std::mem::take(&mut self.carry), std::mem::take(&mut self.reader));
        let parsed = carry.feed(fresh, |bytes| {
            let mut used = 0;
            while self.closing.is_none() {
                let limit = self.session.message_limit();
                match reader.read(&mut bytes[used..], limit, |incoming| self.receive(desk, incoming, figures))? {
                    Some(length) => used += length,
                    None => return Ok::<_, Violation>(used),
                }
            }
            Ok(bytes.len())
        });
        match parsed {
            Ok(()) => (self.carry, self.reader) = (carry, reader),
            Err(violation) => {
                let code = if violation == Violation::Malformed { ErrorCode::BadRequest } else { ErrorCode::TooLarge };
                self.react(Reaction::Evict(CallError::new(code, violation.to_string())), figures);
            }
        }
        Ok(length)
    }

    fn receive(&mut self, desk: &mut Desk, incoming: Incoming, figures: &mut ClientFigures) {
        match incoming {
            Incoming::Ping(payload) => self.writer.pong(payload, self.wire.buffer()),
            Incoming::Close => self.close(CloseCode::Normal),
            Incoming::Message(encoding, frame) if encoding == self.writer.encoding() => {
                encoding.decode_client_frame(frame, |message| {
                    if self.closing.is_none() {
                        let reaction = self.session.receive(desk, message);
                        self.react(reaction, figures);
                    }
                });
            }
            Incoming::Message(encoding, _) => {
                let kind = if encoding == Encoding::Json { "text" } else { "binary" };
                let why = format!("{} has no {kind} frames", self.writer.encoding().subprotocol());
                self.react(Reaction::Evict(CallError::new(ErrorCode::BadRequest, why)), figures);
            }
        }
    }

    fn react(&mut self, reaction: Reaction, figures: &mut ClientFigures) {
        match reaction {
            Reaction::Nothing => {}
            Reaction::Answer(NodeMessage::Error { context: None, error }) if self.bad_messages >= MAX_BAD_MESSAGES => {
                self.react(Reaction::Evict(error), figures);
            }
            Reaction::Answer(message) => {
                self.bad_messages += u16::from(matches!(message, NodeMessage::Error { context: None, .. }));
                if let NodeMessage::Reply(reply) = &message {
                    figures.count_reply(reply, None);
                }
                self.append(&message);
            }
            Reaction::Evict(_) if self.closing.is_some() => {}
            Reaction::Evict(error) => {
                let code = if error.code == ErrorCode::TooLarge { CloseCode::Size } else { CloseCode::Policy };
                self.writer.alone(&NodeMessage::Error { context: None, error }, self.wire.buffer());
                self.close(code);
                figures.evicted += 1;
            }
        }
    }

    /// Sends a message of the lane's.
    pub(super) fn send(&mut self, message: &NodeMessage, now: Moment, figures: &mut ClientFigures) {
        match message {
            NodeMessage::Reply(reply) => {
                figures.count_reply(reply, self.session.answered(reply).map(|arrived| now - arrived));
            }
            NodeMessage::Output(_) => figures.outputs += 1,
            _ => {}
        }
        self.append(message);
    }

    fn append(&mut self, message: &NodeMessage) {
        // Past the bound, the next flush ends the connection without sending anything more.
        if self.closing.is_none() && self.wire.backlog() <= MAX_UNSENT_BYTES {
            self.writer.append(message, self.wire.buffer());
        }
    }

    pub(super) fn close(&mut self, code: CloseCode) {
        if self.closing.is_none() {
            self.closing = Some(0);
            self.writer.close(code, self.wire.buffer());
        }
    }

    /// Sends what it can. Returns whether the connection is congested, if that changed.
    pub(super) fn flush(&mut self, figures: &mut ClientFigures) -> io::Result<Option<bool>> {
        let has_overflowed = self.wire.backlog() > MAX_UNSENT_BYTES;
        self.writer.seal(self.wire.buffer());
        if has_overflowed {
            figures.evicted += 1;
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        if self.wire.flush()? > 0 {
            self.stalled = 0;
        }
        if self.closing.is_some() && self.wire.is_flushed() && !std::mem::replace(&mut self.is_finished, true) {
            self.wire.finish();
        }
        let mark = if self.is_congested { CONGESTED_BYTES / 4 } else { CONGESTED_BYTES };
        let is_congested = self.wire.backlog() > mark;
        Ok((std::mem::replace(&mut self.is_congested, is_congested) != is_congested).then_some(is_congested))
    }

    /// Called about once a second. False if the connection must go.
    pub(super) fn review(&mut self, desk: &mut Desk, figures: &mut ClientFigures) -> bool {
        self.bad_messages = 0;
        self.wire.shrink();
        if self.wire.is_blocked() {
            self.wire.unblock();
            self.stalled += 1;
        }
        if let Some(reviews) = &mut self.closing {
            *reviews += 1;
            return *reviews <= LINGER_REVIEWS;
        }
        let reaction = self.session.review(desk);
        self.react(reaction, figures);
        figures.evicted += u64::from(self.stalled >= STALLED_REVIEWS);
        self.stalled < STALLED_REVIEWS
    }

    /// The bytes that are buffered for it, in both directions.
    pub(super) fn held(&self) -> usize {
        self.carry.len() + self.reader.held() + self.wire.backlog()
    }
}
