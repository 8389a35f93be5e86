//! Small applications for the simulator and the system tests, written on the public API.
//!
//! Each keeps its own evidence in its state, so that a test can ask afterwards whether anything was lost, repeated or
//! reordered.

pub mod arcade;
pub mod archive;
pub mod attic;
pub mod caravan;
pub mod cellar;
pub mod fair;
pub mod guild;
pub mod harbor;
pub mod inn;
pub mod ladders;
pub mod market;
pub mod realm;
pub mod skirmish;
pub mod tavern;
pub mod treasury;
pub mod unruly;
