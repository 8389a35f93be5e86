//! A fuzz target for every decoder that faces a socket or a disk, and one that holds the plain readers and writers against Serde.
//!
//! The tests run each briefly on damaged copies of its seeds, and `libfuzzer/` runs the same ones under libFuzzer.

mod disk;
mod network;
mod plain;

/// A decoder, with whatever must hold of what it accepts.
#[derive(Clone, Copy)]
pub struct Target {
    /// As `cargo fuzz run` knows it.
    pub name: &'static str,
    /// Takes any bytes. A panic is a finding.
    pub run: fn(&[u8]),
    /// Well-formed inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// How many inputs a test can afford.
    pub test_cases: u32,
}

/// Every target.
pub fn targets() -> impl Iterator<Item = Target> {
    network::TARGETS.iter().chain(disk::TARGETS).chain(plain::TARGETS).copied()
}
