//! A cluster remembers its builds' schemas for ever, so each form must be described as earlier releases recorded it.

mod application;

use loom_protocol::schema::{Build, Kind, Type};

#[test]
fn an_unchanged_application_takes_over_what_release_0_1_0_recorded_of_it() {
    let recorded: Build = serde_json::from_str(include_str!("recorded_forms/0.1.0.json")).unwrap();
    let build = loom::application::<application::Root>().stored_schema();
    assert_eq!(build.differences(&recorded.kinds), []);

    let [is, was] = [&build, &recorded].map(|build| build.kind("same").unwrap());
    let [alone, formerly] = [is, was].map(|kind| Build { kinds: vec![kind.clone()] });
    assert!(alone.ids(&formerly.kinds).contains(&formerly.id()), "it is not taken for the same application");

    // That release did not tell special types from their forms, and recorded no rules.
    let is = &mut Kind { is_exact: false, rules: Default::default(), ..is.clone() };
    is.each_type(|part| match part {
        Type::OneOf(options) if *options[0].form() == Type::Any => *part = Type::Any,
        _ => *part = part.form().clone(),
    });
    for (name, definition) in &was.types {
        assert_eq!(is.types.get(name), Some(definition), "{name}");
    }
    assert_eq!(is, was);
}
