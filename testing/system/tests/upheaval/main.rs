//! Follow-ups, timers, finding and upgrades on five real nodes, while contexts move and nodes are killed.

mod finding;
mod follow_ups;
mod identity;
mod mirrors;
mod placement;
mod support;
mod timers;
mod upgrades;
