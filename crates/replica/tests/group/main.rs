//! Whole groups of replicas on a simulated clock, network and disk.

mod copies;
mod disk;
mod elections;
mod former_members;
mod full_disks;
mod lineages;
mod pledges;
mod random;
mod repair;
mod restarts;
mod retention;
mod standbys;
mod stopped;
mod storage;
mod stuck_disks;
mod world;
