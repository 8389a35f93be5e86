//! Runs every fuzz target on damaged copies of its seeds.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, TestRunner};

fn damage(mut bytes: Vec<u8>, edits: Vec<(Index, u8, u8)>) -> Vec<u8> {
    for (at, kind, byte) in edits {
        let at = at.index(bytes.len() + 1);
        match (kind, bytes.get_mut(at)) {
            (0..3, Some(old)) => *old = byte,
            (3..5, Some(old)) => *old ^= 1 << (byte % 8),
            (5, Some(_)) => drop(bytes.remove(at)),
            (6, _) => bytes.truncate(at),
            (7, _) => bytes.extend_from_within(at..),
            _ => bytes.insert(at, byte),
        }
    }
    bytes
}

#[test]
fn no_decoder_panics_or_is_fooled() {
    std::thread::scope(|scope| {
        for target in loom_fuzzing::targets() {
            scope.spawn(move || {
                let damaged = (select((target.seeds)()), vec((any::<Index>(), 0..9_u8, any::<u8>()), 0..6));
                let inputs = prop_oneof![9 => damaged.prop_map(|(seed, edits)| damage(seed, edits)), 1 => vec(any::<u8>(), 0..64)];
                let config = Config { cases: target.test_cases, failure_persistence: None, ..Config::default() };
                let outcome = TestRunner::new(config).run(&inputs, |input| {
                    (target.run)(&input);
                    Ok(())
                });
                outcome.unwrap_or_else(|finding| panic!("{}: {finding:?}", target.name));
            });
        }
    });
}

#[test]
fn every_target_can_be_run_under_libfuzzer() {
    let manifest = include_str!("../libfuzzer/Cargo.toml");
    for target in loom_fuzzing::targets() {
        assert!(
            manifest.contains(&format!("name = \"{}\"", target.name)),
            "add {} to libfuzzer/Cargo.toml",
            target.name
        );
    }
}
