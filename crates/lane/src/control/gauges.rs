//! The gauges that take some work to find out, and so are brought up to date only now and then.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::Overview;
use loom_units::{LaneKey, Moment, ShardId};

use crate::Lane;

const INTERVAL: Duration = Duration::from_millis(500);
/// Summing up the directory costs in proportion to the cluster, so it is done as much less often.
const OVERVIEW_INTERVAL_PER_SHARD: Duration = Duration::from_millis(10);
/// A node counts as cut off only after this long. A stall of the network that all nodes share must not take them all out of service.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct SlowGauges {
    next: Moment,
    next_overview: Moment,
    /// Since when the node has heard too few others.
    lonely_since: Option<Moment>,
    /// The bytes read and sent for repair that are counted already, since a replica takes its counters with it.
    repaired: BTreeMap<ShardId, (u64, u64)>,
}

impl Lane {
    pub(super) fn refresh_gauges(&mut self, now: Moment) {
        let (slow, gauges) = (&mut self.control.slow_gauges, &mut self.counted);
        if now < slow.next {
            return;
        }
        slow.next = now + INTERVAL;
        gauges.serving = true;
        gauges.checkpoints = self.host.budget.checkpoints();
        self.control.costs.borrow_mut().tick(now);
        gauges.costs = self.control.costs.borrow().totals().collect();
        let mut nearly_full = Vec::new();
        for (shard, shard_control) in &mut self.control.led {
            let engine = self.hosted.get_mut(shard).and_then(|hosted| hosted.engine());
            let found = engine.map(|engine| engine.nearly_full_contexts()).unwrap_or_default();
            shard_control.placer.set_near_a_limit(!found.is_empty());
            nearly_full.extend(found);
            if let Some(leading) = self.hosted.get(shard).and_then(|hosted| hosted.leading.as_ref()) {
                let relied_on = leading.engine.earlier_reliances(leading.timeline);
                shard_control.placer.check_reliances(relied_on, self.control.membership.directory());
            }
        }
        gauges.nearly_full = nearly_full.into();
        let counted = std::mem::take(&mut slow.repaired);
        for (&shard, hosted) in &self.hosted {
            let view = hosted.replica.view(now);
            let (read, sent) = (view.counters.repair_bytes_read, view.counters.repair_bytes_sent);
            let before = counted.get(&shard).copied().unwrap_or_default();
            gauges.repair_bytes_read += read.saturating_sub(before.0);
            gauges.repair_bytes_sent += sent.saturating_sub(before.1);
            gauges.serving &= view.disk_trouble.is_none();
            slow.repaired.insert(shard, (read, sent));
        }
        if self.outbox.me().1 == LaneKey::FIRST && now >= slow.next_overview {
            let (me, directory) = (self.outbox.me().0, self.control.membership.directory());
            let overview = Overview::of(directory);
            gauges.has_caught_up |= overview.has_caught_up(me);
            let membership = &self.control.membership;
            let is_isolated = membership.is_isolated(now);
            let is_member = directory.config().is_some() && membership.has_passed_schema_check();
            let is_lonely = is_member && (is_isolated || !overview.has_any_quorum);
            slow.lonely_since = is_lonely.then(|| slow.lonely_since.unwrap_or(now));
            gauges.is_cut_off = slow.lonely_since.is_some_and(|since| now - since >= CUT_OFF_AFTER);
            gauges.may_restart_a_node = overview.may_restart_a_node && !is_isolated;
            gauges.draining = directory.node(me).is_some_and(|node| node.draining);
            slow.next_overview = now + OVERVIEW_INTERVAL_PER_SHARD * overview.shards.len() as u32;
            gauges.cluster_tolerates = overview.tolerates as u64;
            gauges.cluster_should_tolerate =
                self.control.directory().config().map_or(0, |config| config.tolerate.into());
            gauges.cluster_unavailable_shards = overview.unavailable_shards() as u64;
            gauges.cluster_full_shards = overview.full_shards() as u64;
            gauges.cluster_cores = overview.capacity.cores as u64;
            gauges.cluster_cores_wanted = overview.capacity.cores_wanted as u64;
        }
    }
}
