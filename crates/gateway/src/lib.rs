//! Serves one lane's client connections, and carries their calls to the shards, free of I/O.
//!
//! The [`Gateway`] rests on two parts that the rest of the lane uses too: the [`network`] between lanes, and the [`timing`] of calls.

mod gateway;
#[expect(missing_docs, reason = "its messages are public only so that `loom-lane` can use them")]
pub mod network;
mod parcel;
#[expect(missing_docs, reason = "its accounts are public only so that `loom-lane` can use them")]
pub mod timing;
mod transport;

pub use crate::gateway::{ConnectionState, Gateway, Settings, Start, Uplink, unsent_share};
pub use crate::parcel::Parcel;
pub use crate::transport::{Answered, ConnectionId, PacketClass, Transport};
