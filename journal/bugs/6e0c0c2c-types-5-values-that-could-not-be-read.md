# types-5: a value committed, and could never be read

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `types_raw_in_tag` and `types_skip_in_tag`: after the event had committed, each read of the entry failed.

**Cause.** Serde reads an internally tagged enum through a buffer, which no `RawValue` accepts. And it writes no `content` for a variant whose only field is skipped, but demands one.

**Fix.** Neither compiles any more. A variant that holds nothing reads what the second has stored. Nothing reads what the first has stored: its field can only be retired.

**Tests.** A `compile_fail` example of `Data`, and `mistakes/lossy_data.rs`. They replace the two checks, whose application compiled before and no longer does. In the search for siblings, the round trips in `data/tests.rs` and `tests/libraries.rs` now take the other leaf types through a tag.

**Cost.** Programs with such a type no longer compile.
