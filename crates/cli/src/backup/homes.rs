//! An event that any remembered build had without a `home` runs at its target, and has its retry records there. Two clusters of one
//! build may so differ, and a subtree that goes from one to the other must not move the records of the world around it.

use loom_protocol::schema::{Kind, Remembered};

/// Takes from a subtree's `kinds` their say in where the cluster's events run.
///
/// Returns whether any ran elsewhere in the old cluster, so that this one would not find its records.
pub(super) fn yield_to(cluster: &Remembered, kinds: &mut [Kind]) -> bool {
    let (old, ours) = (kinds.to_vec(), || cluster.kinds.iter().chain(&cluster.build.kinds));
    let mut is_any_elsewhere = false;
    for (kind, was) in kinds.iter_mut().zip(&old) {
        for (name, method) in kind.methods.iter_mut().filter(|(_, method)| method.is_event) {
            let is_ours = ours().any(|it| it.name == was.name && it.event(name).is_some());
            if is_ours && was.runs_at_target(name, &old) != was.runs_at_target(name, ours()) {
                is_any_elsewhere = true;
                // Its arguments still count, since timers may have stored them.
                method.is_event = cluster.kinds.contains(was);
            }
        }
    }
    is_any_elsewhere
}
