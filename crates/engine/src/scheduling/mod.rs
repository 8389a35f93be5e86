//! How an engine's time is shared out, and how long it waits for others.

pub(crate) mod commit_latency;
pub(crate) mod lately;
pub(crate) mod share;
pub(crate) mod time_slice;
