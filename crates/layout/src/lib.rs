//! What an engine shares with those who read its pages or talk to it: the keys of cells, stored values, and messages.
//!
//! | module | has |
//! | --- | --- |
//! | [`layout`] | the keys of pages, and the table of the kinds of cell |
//! | [`records`] | the values of those cells, each with its version |
//! | [`fragment`] | how a backup holds cells |
//! | [`limits`] | the bounds that applications meet |
//! | [`routes`] | which shard owns a path |
//! | [`addressee`], [`departure`] | which context is meant at an address, and where one has gone |
//! | [`expiry`], [`lifetime`] | for how long calls and their records count |
//! | [`task`] | what an engine says to its driver about tasks |
//! | [`fact`] | how facts travel to their feeds |
//! | [`replay`] | the mark of work that a restore runs again |
//! | [`message`] | what engines and gateways say to each other |

#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod addressee;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod departure;
pub mod directory;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod expiry;
pub mod fact;
pub mod fragment;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod layout;
pub mod lifetime;
pub mod limits;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod message;
#[cfg(feature = "planted")]
pub mod planted;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod records;
pub mod replay;
pub mod routes;
#[expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]
pub mod task;
