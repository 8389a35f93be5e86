//! Watches the application's code for the watchdog, and remembers the calls that hung or aborted.

pub(crate) mod aborts;
pub(crate) mod guarded;
pub(crate) mod poisoned;
pub(crate) mod quarantines;
