//! Keeps the addresses of all names that this node may have to dial, so that an outage of the name server finds it prepared.
//!
//! Each name is looked up when it is learnt, and not only when it is first dialled. The answers are saved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use crate::config::saved_names::{Saved, save};
use crate::node::Node;

const ROUND: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_secs(10);
/// Each look-up takes a thread, and a large cluster has a thousand names.
const LOOK_UPS_AT_ONCE: usize = 32;

/// Runs for as long as the node does.
pub(crate) async fn keep(node: Arc<Node>) {
    let (resolver, seeds) = (&node.config.resolver, &node.config.settings.identity.seeds);
    let mut saved = Saved::new();
    // When each name is to be looked up again. Once one has resolved, its dials keep it fresh.
    let mut retries = BTreeMap::<String, Option<Instant>>::new();
    let mut look_ups = JoinSet::new();
    loop {
        let all = node.peer_addresses().into_iter().chain(seeds.iter().chain(&node.config.listens).cloned());
        let names: BTreeSet<_> = all.filter(|address| address.parse::<SocketAddr>().is_err()).collect();
        for name in &names {
            let is_due = retries.get(name).is_none_or(|retry| retry.is_some_and(|at| at <= Instant::now()));
            if is_due && look_ups.len() < LOOK_UPS_AT_ONCE {
                retries.insert(name.clone(), None);
                let (resolver, name) = (resolver.clone(), name.clone());
                look_ups.spawn(async move { (resolver.confirm(&name).await, name) });
            }
        }
        sleep(ROUND).await;
        while let Some(Ok((outcome, name))) = look_ups.try_join_next() {
            let Err(why) = outcome else { continue };
            // A mistyped seed is named even if the other seeds have made it needless.
            if seeds.contains(&name) && resolver.last_good(&name).is_empty() {
                node.failed_dials.note_unresolved(&name, &why);
            }
            retries.insert(name, Some(Instant::now() + RETRY));
        }

        let mut known: Saved = names.into_iter().map(|name| (name.clone(), resolver.last_good(&name))).collect();
        known.retain(|_, found| !found.is_empty());
        known.values_mut().for_each(|found| found.sort_unstable());
        if known != saved {
            let (data, copy) = (node.config.data.clone(), known.clone());
            // A disk that fails is reported by those who need it.
            if matches!(spawn_blocking(move || save(&data, &copy)).await, Ok(Ok(()))) {
                saved = known;
            }
        }
    }
}
