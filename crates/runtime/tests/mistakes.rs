//! Compiler errors are part of the API, so each likely mistake has its message on record.
//!
//! After a change, review what `TRYBUILD=overwrite cargo test -p loom-runtime --test mistakes` writes.

#[test]
fn likely_mistakes_are_explained() {
    trybuild::TestCases::new().compile_fail("tests/mistakes/*.rs");
}
