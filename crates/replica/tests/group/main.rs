//! Whole groups of replicas on a simulated clock, network and disk.

mod copies;
mod disk;
mod elections;
mod lineages;
mod pledges;
mod random;
mod repair;
mod restarts;
mod retention;
mod room;
mod standbys;
mod stopped;
mod storage;
mod stuck_disks;
mod world;
