//! Reaches a `host:port`, for nodes, the Rust client and the `loom` command alike.
//!
//! Resolving is kept apart from dialling. A [`Resolver`] looks names up on threads of its own and keeps each name's last
//! good addresses, so a name server that is slow or down delays only the first dial of a name. A dial races all the
//! addresses, much as RFC 8305 describes, so a dead one costs a quarter of a second.

mod address;
mod race;
mod resolver;

pub use address::Address;
pub use race::{Fault, Unreachable, connect};
pub use resolver::{Order, Resolver, Unresolved};
