//! What a node remembers of the others: who they are, and which of them it could not reach or work with.

pub(crate) mod failed_dials;
pub(crate) mod identities;
pub(crate) mod redialling;
pub(crate) mod refusals;
