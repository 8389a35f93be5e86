//! The outputs that a lane holds for a topic's subscribers, cut into the batches in which they are encoded.

use std::collections::VecDeque;
use std::sync::Arc;

use loom_engine::Feed;
use loom_protocol::delivery::{Delivery, SharedOutputs};
use loom_protocol::receivers::Receivers;
use loom_protocol::{Encoding, NodeMessage, Output, Payload};

use super::addressee::Addressee;
use crate::ConnectionId;
use crate::gateway::client_outbox::ClientOutbox;

/// A batch is sealed once it has this size, or when a round begins.
const BATCH_BYTES: usize = 16 << 10;
/// About what an output's message takes beside its context and its data.
const ENVELOPE_BYTES: usize = 96;
/// An old output for others has been read for the subscriber, but is neither encoded nor sent. It counts for this fraction of its size.
const WITHHELD_DISCOUNT: usize = 2;

/// Consecutive outputs of one incarnation.
#[derive(Default)]
pub(super) struct Stretch {
    incarnation: u64,
    /// The number of its first output, and of the one after its last.
    first: u64,
    end: u64,
    batches: VecDeque<Batch>,
    /// The outputs after those, and their size.
    open: Vec<Arc<Output>>,
    open_bytes: usize,
    open_receivers: Receivers,
    sealed_bytes: usize,
}

struct Batch {
    outputs: Arc<SharedOutputs>,
    /// The same for all its outputs.
    receivers: Receivers,
    end: u64,
    bytes: usize,
}

impl Stretch {
    pub(super) fn is_empty(&self) -> bool {
        self.first == self.end
    }

    pub(super) fn has(&self, incarnation: u64, n: u64) -> bool {
        incarnation == self.incarnation && (self.first..self.end).contains(&n)
    }

    /// Adds a feed's outputs. It starts over with them, unless they follow its own or overlap them.
    pub(super) fn extend(&mut self, feed: Feed) {
        if feed.incarnation.number != self.incarnation || !(self.first..=self.end).contains(&feed.first) {
            *self =
                Self { incarnation: feed.incarnation.number, first: feed.first, end: feed.first, ..Self::default() };
        }
        for (stamp, data) in feed.outputs.into_iter().skip((self.end - feed.first) as usize) {
            let (receivers, bytes) = Receivers::split(data.into_vec());
            let data = Payload { encoding: Encoding::Binary, bytes };
            let output = Output { context: feed.context.clone(), n: self.end, stamp, data };
            if self.open_bytes + size(&output) > BATCH_BYTES || receivers != self.open_receivers {
                self.seal();
            }
            self.open_receivers = receivers;
            self.open_bytes += size(&output);
            self.open.push(Arc::new(output));
            self.end += 1;
        }
    }

    /// Makes the latest outputs ready to be given out.
    pub(super) fn seal(&mut self) {
        if !self.open.is_empty() {
            let (outputs, bytes) = (std::mem::take(&mut self.open), std::mem::take(&mut self.open_bytes));
            let (outputs, receivers) =
                (Arc::new(SharedOutputs::new(outputs)), std::mem::take(&mut self.open_receivers));
            self.sealed_bytes += bytes + receivers.bytes();
            self.batches.push_back(Batch { outputs, receivers, end: self.end, bytes });
        }
    }

    /// Gives a connection the sealed outputs from `n` on, until it has had `limit` bytes. Returns how many bytes those are.
    pub(super) fn give(
        &self,
        clients: &mut ClientOutbox,
        (to, addressee): (ConnectionId, &mut Addressee),
        n: &mut u64,
        limit: usize,
    ) -> usize {
        let mut bytes = 0;
        for batch in self.batches.range(self.batches.partition_point(|batch| batch.end <= *n)..) {
            if bytes >= limit {
                break;
            }
            if addressee.passes_over(&batch.receivers, batch.end) {
                if *n < addressee.live_from {
                    clients.charge(to, (batch.bytes + batch.receivers.bytes()) / WITHHELD_DISCOUNT);
                }
                *n = batch.end;
                continue;
            }
            let outputs = batch.outputs.outputs();
            addressee.tell_of_withheld(clients, to, &outputs[0].context);
            if *n < addressee.live_from {
                clients.note_replay(to, batch.end.min(addressee.live_from) - *n);
            }
            let lacking = &outputs[outputs.len() - (batch.end - *n) as usize..];
            if lacking.len() == outputs.len() {
                clients.deliver(to, Delivery::Outputs(batch.outputs.clone()));
                bytes += batch.bytes;
            } else {
                for output in lacking {
                    clients.send(to, NodeMessage::Output(output.clone()));
                    bytes += size(output);
                }
            }
            *n = batch.end;
        }
        bytes
    }

    /// Drops the batches that end by `wanted`, and the oldest of the others as far as they exceed `max_bytes`.
    pub(super) fn trim(&mut self, wanted: u64, max_bytes: usize) {
        while let Some(batch) = self.batches.pop_front_if(|it| it.end <= wanted || self.sealed_bytes > max_bytes) {
            self.sealed_bytes -= batch.bytes + batch.receivers.bytes();
            self.first = batch.end;
        }
    }
}

fn size(output: &Output) -> usize {
    ENVELOPE_BYTES + output.context.as_str().len() + output.data.bytes.len()
}
