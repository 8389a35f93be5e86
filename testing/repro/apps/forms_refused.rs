//! A build whose clients would meet types that do not survive JSON.

use std::collections::BTreeMap;

use loom::prelude::*;

#[loom::context]
#[allow(dead_code, reason = "it never runs")]
struct World {
    #[visible]
    motto: Value<Option<Option<String>>>,
}

#[loom::events]
impl World {
    #[event]
    fn give(&self, to: BTreeMap<Option<Name>, u32>, note: Box<serde_json::value::RawValue>) -> String {
        format!("{to:?} {note}")
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
