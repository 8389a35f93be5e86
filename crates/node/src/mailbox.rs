//! How other threads reach a lane. Posting costs a system call only if the lane is asleep.

use loom_engine::Verdict;
use loom_lane::{Flush, LinkNews, OperatorRequest, ResponseWriter};
use loom_protocol::{Call, Caller, Reply};
use loom_replica::Completion;
use loom_units::NodeId;
use mio::Waker;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::clients::Arrival;
use crate::peers::{DialFailure, Established, Packet};

/// How much may wait as packets; further ones are dropped. All other mail is bounded by its senders: each letter
/// stands for an open connection, a dial or a disk job.
const MAX_PACKET_BYTES: usize = 128 << 20;

pub(crate) enum Mail {
    /// A packet for this lane.
    Inbound(Packet),
    /// A packet for a peer that this lane looks after.
    Outbound(Packet),
    Linked(Box<Established>),
    DialFailed(NodeId, DialFailure),
    News(LinkNews),
    FaultsChanged,
    /// The flush of the log that the next completions come from.
    Flush(Flush),
    Disk(Completion),
    WebSocket(Box<Arrival>),
    HttpCall(Box<(Caller, Call)>, oneshot::Sender<Reply>),
    Operator(Box<OperatorRequest>, oneshot::Sender<ResponseWriter>),
    Verdict(u64, Verdict),
    Shutdown,
}

pub(crate) struct Mailbox {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Default)]
struct State {
    letters: Vec<Mail>,
    packet_bytes: usize,
    is_asleep: bool,
}

impl Mailbox {
    pub(crate) fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    pub(crate) fn post(&self, mail: Mail) {
        self.post_all([mail]);
    }

    /// Returns how many packets were dropped.
    pub(crate) fn post_all(&self, letters: impl IntoIterator<Item = Mail>) -> u64 {
        let mut dropped = 0;
        let mut state = self.state.lock();
        for mail in letters {
            if let Mail::Inbound(packet) | Mail::Outbound(packet) = &mail {
                if state.packet_bytes >= MAX_PACKET_BYTES {
                    dropped += 1;
                    continue;
                }
                state.packet_bytes += packet.weight();
            }
            state.letters.push(mail);
        }
        let was_asleep = std::mem::take(&mut state.is_asleep);
        drop(state);
        if was_asleep {
            self.waker.wake().expect("a lane can be woken");
        }
        dropped
    }

    /// Asks to be woken by the next letter. False if there is one already.
    pub(crate) fn fall_asleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_asleep = state.letters.is_empty();
        state.is_asleep
    }

    /// Trades an empty vector for the waiting letters.
    pub(crate) fn collect(&self, into: &mut Vec<Mail>) {
        let mut state = self.state.lock();
        (state.is_asleep, state.packet_bytes) = (false, 0);
        std::mem::swap(&mut state.letters, into);
    }
}
