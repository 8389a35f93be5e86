/// The dependencies that are in a cycle, in a crate of these files.
fn cycles_in(files: &[(&str, &str)]) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let file = folder.path().join(name);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, text).unwrap();
    }
    let found = super::find(&folder.path().join("lib.rs")).unwrap();
    found.iter().map(|line| line.rsplit_once(": ").unwrap().1.to_owned()).collect()
}

/// Whether there is a cycle when `a` has this code, in a crate where `b` uses `a`.
fn closes_a_cycle(root: &str, a: &str) -> bool {
    let root = format!("mod a; mod b; {root}");
    let a = format!("pub struct A; {a}");
    let b = "use crate::a::A; pub struct B; pub fn b() {}";
    !cycles_in(&[("lib.rs", &root), ("a.rs", &a), ("b.rs", b)]).is_empty()
}

#[test]
fn every_way_of_naming_a_sibling_counts() {
    for (root, a) in [
        ("", "use crate::b::B;"),
        ("", "use super::{b::{self}};"),
        ("", "use crate::b::*;"),
        ("", "fn f(_: Vec<crate::b::B>) {}"),
        ("", "fn f() { use crate::b::B; }"),
        ("", "fn f() { assert!(matches!(1, super::b::B)); }"),
        ("", "mod inner { use super::super::b::B; }"),
        ("pub use b::B;", "use crate::B;"),
        ("pub use b::B as C;", "use crate::C;"),
        ("pub use b::b;", "fn f() { crate::b() }"),
        ("pub use a::*; pub use b::*;", "use crate::B;"),
        ("use b::B;", "use super::*; struct C(B);"),
    ] {
        assert!(closes_a_cycle(root, a), "{root} / {a}");
    }
}

#[test]
fn tests_other_crates_and_the_parent_do_not_count() {
    for (root, a) in [
        ("", "#[cfg(test)] mod tests { use crate::b::B; }"),
        ("", "#[test] fn f() { crate::b::b() }"),
        ("", "use other::b::B;"),
        ("pub use other::C; pub use b::*;", "use crate::C;"),
        ("pub struct Whole(a::A, b::B);", "use crate::Whole;"),
    ] {
        assert!(!closes_a_cycle(root, a), "{root} / {a}");
    }
}

#[test]
fn a_long_cycle_is_found_at_any_depth_and_without_what_only_leads_to_it() {
    let found = cycles_in(&[
        ("lib.rs", "mod part;"),
        ("part/mod.rs", "mod a; mod b; mod c; mod d;"),
        ("part/a.rs", "mod deep; pub struct A;"),
        ("part/a/deep.rs", "use crate::part::b::B;"),
        ("part/b.rs", "pub struct B(super::c::C);"),
        ("part/c.rs", "pub struct C(super::a::A);"),
        ("part/d.rs", "use super::a::A;"),
    ]);
    assert_eq!(found, ["part::a -> part::b", "part::b -> part::c", "part::c -> part::a"]);
}
