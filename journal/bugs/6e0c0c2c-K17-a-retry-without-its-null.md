# K17: a retry that left out a `null` got `expired`

2027-01-09 · retries · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** A call with `{"note":null}` committed. Its retry had `{}` and a new `at`, and got `expired`.

**Cause.** Whether `null` means the same as nothing depends on the argument's type, which the comparison did not know.

**Fix.** If two calls differ only in that, and in `at`, the event's stored schema decides (`Kind::ignores_form`). They are the same unless some type in the arguments can tell them apart, such as a map of options or a raw value. Always taking them for the same would give a reused id another call's outcome. A digest of the decoded arguments would change with every build that adds an optional one.

**Tests.** `assert_repeats` in the conformance tests repeats every call so; `restore_known_retry_without_null` on real nodes.

**Cost.** None for a new call. Records with the short digest keep the old rule until they expire.
