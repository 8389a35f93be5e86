//! Whole groups of replicas on a simulated clock, network and disk.

mod disk;
mod elections;
mod open_bugs;
mod random;
mod repair;
mod restarts;
mod storage;
mod world;
