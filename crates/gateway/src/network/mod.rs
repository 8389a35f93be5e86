//! What lanes send each other, and how it finds its way.

pub(crate) mod census;
pub mod control_message;
pub mod outbox;
pub mod own_requests;
pub mod packet;
pub mod router;
mod search;
