//! When the open requests of other lanes came. There is one entry for each run of them, which has a range of ids to itself.

use std::collections::VecDeque;
use std::time::Duration;

use loom_engine::{GatewayId, RequestId};
use loom_units::{HashMap, Moment};

use super::Receipt;

/// Some requests are never answered. Their gateways have given up well before this.
const FORGET_AFTER: Duration = loom_protocol::Timeouts::STANDARD.forgotten();

#[derive(Default)]
pub(super) struct Receipts {
    /// In the order of their ids.
    runs: HashMap<GatewayId, VecDeque<Run>>,
    next_sweep: Moment,
}

struct Run {
    first: u64,
    last: u64,
    unanswered: usize,
    receipt: Receipt,
}

impl Receipts {
    pub(super) fn note(&mut self, gateway: GatewayId, ids: impl Iterator<Item = RequestId>, receipt: Receipt) {
        let mut run = Run { first: u64::MAX, last: 0, unanswered: 0, receipt };
        for RequestId(id) in ids {
            run = Run { first: run.first.min(id), last: run.last.max(id), unanswered: run.unanswered + 1, ..run };
        }
        let runs = self.runs.entry(gateway).or_default();
        runs.insert(runs.partition_point(|other| other.first <= run.first), run);
        if receipt.at >= self.next_sweep {
            self.next_sweep = receipt.at + FORGET_AFTER / 4;
            self.runs.retain(|_, runs| {
                runs.retain(|run| run.unanswered > 0 && receipt.at - run.receipt.at <= FORGET_AFTER);
                !runs.is_empty()
            });
        }
    }

    /// The request is answered. Returns how it came, unless that is forgotten.
    #[inline]
    pub(super) fn take(&mut self, gateway: GatewayId, RequestId(id): RequestId) -> Option<Receipt> {
        let runs = self.runs.get_mut(&gateway)?;
        let at = runs.partition_point(|run| run.first <= id).checked_sub(1)?;
        let run = Some(&mut runs[at]).filter(|run| id <= run.last)?;
        run.unanswered = run.unanswered.saturating_sub(1);
        let receipt = run.receipt;
        while runs.pop_front_if(|run| run.unanswered == 0).is_some() {}
        Some(receipt)
    }
}

#[test]
fn requests_find_their_runs_in_any_order_and_answered_runs_are_dropped() {
    use loom_units::{LaneKey, NodeId};

    let (mut receipts, gateway) = (Receipts::default(), GatewayId(NodeId(1), LaneKey::FIRST));
    for (ids, at) in [([30, 35], 1), ([10, 15], 2), ([50, 55], 3)] {
        let receipt = Receipt { from: gateway.0, at: Moment(at), unsent: 0, relayed: 0, unread: 0 };
        receipts.note(gateway, ids.into_iter().map(RequestId), receipt);
    }
    let came = [55, 5, 10, 40, 35, 30, 15, 50].map(|id| receipts.take(gateway, RequestId(id)).map_or(0, |it| it.at.0));
    assert_eq!(came, [3, 0, 2, 0, 1, 1, 2, 3]);
    assert!(receipts.runs[&gateway].is_empty());
}
