//! Real node processes, and clients that speak the protocol by hand so that they can get it wrong.

#[cfg(target_os = "linux")]
mod affinity;
mod attacks;
mod bad_input;
mod bans;
mod budgets;
mod copies;
mod damage;
mod extremes;
mod founding;
mod handlers;
mod health;
mod hogs;
mod interface;
mod lanes;
mod logins;
mod mirrors;
mod mishaps;
#[cfg(feature = "prometheus")]
mod monitoring;
mod names;
mod overload;
mod proxies;
mod records;
mod security;
mod stalled_log;
mod starting;
mod support;
mod vanishing;
mod why;
