//! The bytes that nodes send each other: a `handshake`, and then checksummed frames (`frame`).

pub(crate) mod frame;
pub(crate) mod handshake;
