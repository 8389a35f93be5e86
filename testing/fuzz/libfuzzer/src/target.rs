//! Runs the target of `loom-fuzzing` that has this program's name, from that target's seeds.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use loom_fuzzing::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    loom_fuzzing::targets().find(|target| target.name == env!("CARGO_BIN_NAME")).expect("a target of this name")
});

libfuzzer_sys::fuzz_target!(init: prepare(), |input: &[u8]| (TARGET.run)(input));

fn prepare() {
    // libFuzzer's hook would abort on the panics that storage catches on purpose. One that escapes still aborts.
    drop(std::panic::take_hook());
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(TARGET.name);
    std::fs::create_dir_all(&corpus).expect("a folder for the corpus");
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        std::fs::write(corpus.join(format!("seed-{number}")), seed).expect("room for a seed");
    }
}
