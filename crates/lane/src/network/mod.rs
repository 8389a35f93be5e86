//! What lanes send each other, and how it finds its way.

pub(crate) mod census;
pub(crate) mod control_message;
pub(crate) mod detours;
pub(crate) mod outbox;
pub(crate) mod packet;
mod relays;
pub(crate) mod router;
