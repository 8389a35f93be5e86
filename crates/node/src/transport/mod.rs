//! What connections to clients and to peers have in common: sockets, TLS and its keys, and injected faults.

pub(crate) mod faults;
pub(crate) mod hang_up;
pub(crate) mod key_watch;
pub(crate) mod socket;
pub(crate) mod stream;
