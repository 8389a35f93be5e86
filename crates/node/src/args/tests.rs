//! One table of cases for all settings. A process can't safely change its own variables, so each case runs in another.

use std::process::Command;

use clap::{Args, FromArgMatches};
use serde_json::json;

use super::*;

/// Tells this test's program which case to run.
const CASE: &str = "SETTINGS_TEST_CASE";

#[derive(Clone, Copy)]
enum Given {
    Absent,
    Empty,
    /// For a switch, this is `false`.
    One,
    Other,
}
use Given::*;

/// The flag, the variable, the file, and what must come of them. `None` is a refusal.
const CASES: [([Given; 3], Option<Given>); 12] = [
    ([Absent, Absent, Other], Some(Other)),
    ([Absent, One, Other], Some(One)),
    ([Absent, Other, One], Some(Other)),
    ([One, Other, Other], Some(One)),
    ([Other, One, One], Some(Other)),
    ([One, Absent, Other], Some(One)),
    ([Other, Empty, One], Some(Other)),
    ([Absent, Empty, Other], Some(Other)),
    ([Absent, Empty, Absent], Some(Absent)),
    ([Empty, Empty, Other], Some(Other)),
    ([Absent, Absent, Empty], Some(Absent)),
    ([Empty, Other, Absent], None),
];

/// A value that the setting can have in the file.
fn sample(name: &str, given: Given) -> Option<Value> {
    let candidates = match given {
        Absent => json!([]),
        Empty => json!(["", [""]]),
        One => json!([false, 1, ["a"], "player", "1111111111111111"]),
        Other => json!([true, 2, ["b"], "server", "2222222222222222"]),
    };
    candidates.as_array()?.iter().find(|value| NodeArgs::deserialize(json!({name: value})).is_ok()).cloned()
}

fn as_typed(value: Value) -> String {
    value.to_string().replace(['"', '[', ']'], "")
}

#[test]
fn every_setting_has_one_order_of_precedence_and_an_empty_value_hides_nothing() {
    let command = NodeArgs::augment_args(clap::Command::new("node").no_binary_name(true));
    let mut names = Vec::from_iter(NodeArgs::default().by_name().unwrap().keys().cloned());
    names.retain(|name| name != "allow-faults"); // It is for tests, and has no variable.
    assert!(names.iter().all(|name| sample(name, One).is_some()));
    let all = |given| Map::from_iter(names.iter().filter_map(|name| Some((name.clone(), sample(name, given)?))));

    let Ok(case) = std::env::var(CASE) else {
        for (case, ([_, variable, _], _)) in CASES.into_iter().enumerate() {
            let mut child = Command::new(std::env::current_exe().unwrap());
            child.args(["--exact", std::thread::current().name().unwrap()]).env_clear().env(CASE, case.to_string());
            for name in names.iter().filter(|_| !matches!(variable, Absent)) {
                let value = sample(name, variable).map(as_typed).unwrap_or_default();
                child.env(format!("LOOM_{}", name.to_uppercase().replace('-', "_")), value);
            }
            let said = String::from_utf8(child.output().unwrap().stdout).unwrap();
            assert!(said.contains("ok. 1 passed"), "case {case}: {said}");
        }
        return;
    };
    let ([flag, _, in_file], expected) = CASES[case.parse::<usize>().unwrap()];
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, toml::to_string(&all(in_file)).unwrap()).unwrap();
    let flags = all(flag).into_iter().map(|(name, value)| format!("--{name}={}", as_typed(value)));
    // Some empty flags are refused outright, which hides nothing either.
    let flags = flags.filter(|it| !matches!(flag, Empty) || command.clone().try_get_matches_from([it]).is_ok());
    let matches =
        command.clone().try_get_matches_from(flags.chain([format!("--config={}", file.path().display())])).unwrap();
    let found = NodeArgs::from_arg_matches(&matches).unwrap().completed().ok();
    let expected = expected.map(|given| NodeArgs::deserialize(all(given)).unwrap());
    assert_eq!(format!("{found:?}"), format!("{expected:?}"));
}
