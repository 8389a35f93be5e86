//! How a lane passes on what other lanes send.

pub(crate) mod detours;
mod relays;
