//! Runs a shard's events at its leader.
#![allow(unused)]

mod application;
mod scope;

pub use application::*;
pub use scope::*;
