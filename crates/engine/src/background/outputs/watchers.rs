//! Feeds the gateways that watch a context's outputs, and answers their questions.

use std::time::Duration;

use loom_protocol::{Path, Stamp};
use loom_units::Moment;
use serde_bytes::ByteBuf;

use super::{Outputs, output_counter, read_outputs};
use crate::background::outputs::incarnations::Incarnations;
use crate::core::Core;
use crate::message::{Existence, Feed, GatewayId, Incarnation, Multicast, ToGateway, Watch};
use crate::outbox::Outbox;
use crate::state::layout::EXISTS;
use crate::state::{Holder, Slot, Usage};

/// How long a context counts as having subscribers after the last has gone.
pub(super) const STILL_WATCHED: Duration = Duration::from_secs(30);
/// A gateway that wants to go on watching says so more often than this.
pub(super) const LEASE: Duration = Duration::from_secs(4);
const MAX_FEED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Watched {
    pub(super) gateways: Vec<Lease>,
    pub(super) last_renewed: Moment,
    /// The incarnation that emitted `fresh`, and the number of the first.
    pub(super) incarnation: u64,
    pub(super) first_fresh: u64,
    pub(super) fresh: Vec<(Stamp, ByteBuf)>,
}

pub(super) struct Lease {
    pub(super) gateway: GatewayId,
    pub(super) ends: Moment,
    shuns_relays: bool,
}

impl Watched {
    /// Queues the fresh outputs for the gateways. If `current` is a later incarnation, the gateways ask about it.
    pub(super) fn feed(&mut self, context: Path, current: u64, outbox: &mut Outbox) {
        let (first, outputs) = (self.first_fresh, std::mem::take(&mut self.fresh));
        let feed = Feed {
            context,
            token: 0,
            current,
            existence: Existence::Unknown,
            incarnation: Incarnation { number: self.incarnation, first: 0, end: None },
            oldest: 0,
            next: first + outputs.len() as u64,
            first,
            outputs,
        };
        let mut others = Vec::new();
        for lease in &self.gateways {
            if lease.shuns_relays {
                outbox.to_gateway_after_commit(lease.gateway, ToGateway::Feed(Box::new(feed.clone())));
            } else {
                others.push(lease.gateway);
            }
        }
        match others[..] {
            [] => {}
            [gateway] => outbox.to_gateway_after_commit(gateway, ToGateway::Feed(Box::new(feed))),
            _ => outbox.to_gateways_after_commit(Multicast::Outputs(feed, others)),
        }
    }
}

impl Outputs {
    /// Queues the open batch's outputs for the gateways that watch.
    pub(crate) fn feed_watchers(&mut self, core: &mut Core) {
        for context in self.fresh.drain(..) {
            if let Some(watched) = self.watched.get_mut(&context).filter(|watched| !watched.fresh.is_empty()) {
                watched.feed(context, watched.incarnation, &mut core.outbox);
            }
        }
    }

    pub(crate) fn handle_watch(
        &mut self,
        core: &mut Core,
        from: GatewayId,
        Watch { context, token, from: wanted, incarnation, rivals, shuns_relays }: Watch,
    ) {
        if core.state.frozen_by(context.as_str()).is_some() {
            // No hint: the gateway is to ask again in a moment, when the move has ended one way or the other.
            return core.outbox.to_gateway(from, ToGateway::Redirect(context, None));
        }
        let Some(slot) = core.state.open(&context) else {
            let hint = core.state.redirect(&context).cloned();
            return core.outbox.to_gateway(from, ToGateway::Redirect(context, hint));
        };
        let watched = self.watched.entry_ref(&context).or_default();
        watched.gateways.retain(|lease| lease.gateway != from);
        watched.gateways.push(Lease { gateway: from, ends: core.now.moment + LEASE, shuns_relays });
        watched.last_renewed = core.now.moment;

        let (counter, incarnations) = (output_counter(core, slot), Incarnations::load(&core.state, slot));
        let (current, next) = (incarnations.current(), counter.emitted + 1);
        let number = match (incarnation, wanted) {
            (Some(number), _) => number,
            (None, Some(wanted)) => incarnations.containing(&core.state, slot, wanted),
            (None, None) => current,
        };
        let incarnation = incarnations.describe(&core.state, slot, number);
        let oldest = counter.oldest().max(incarnation.first);
        let first = wanted.map_or(next, |wanted| wanted.max(oldest));
        let end = incarnation.end.as_ref().map_or(next, |end| end.next);
        let outputs = read_outputs(core, slot, first, end, MAX_FEED_BYTES.div_ceil(rivals.saturating_add(1)));
        let existence = existence(core, slot, &incarnations);
        let feed = Feed { context, token, current, existence, incarnation, oldest, next, first, outputs };
        core.outbox.to_gateway_after_commit(from, ToGateway::Feed(Box::new(feed)));
    }
}

fn existence(core: &mut Core, slot: Slot, incarnations: &Incarnations) -> Existence {
    let page = &core.state.pages[slot];
    if page.locks.conflicting(EXISTS, Usage::Read).any(|holder| matches!(holder, Holder::Intent { .. })) {
        Existence::Unknown
    } else if page.path.is_root() || page.cells.get(EXISTS).is_some() {
        Existence::Exists
    } else {
        Existence::Missing(incarnations.last_moved_to(&core.state, slot))
    }
}
