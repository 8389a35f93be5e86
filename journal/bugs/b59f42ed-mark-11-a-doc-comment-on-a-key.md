# mark-11: A variant with a doc comment could not be added to a map's keys

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** The deploy check refused the build, and asked for a conversion.

**Cause.** A map whose keys are variants is recorded as a struct only while none of them has a comment.

**Fix.** The comparison reads either form as the other.

**Tests.** `let_in_builds::a_doc_comment_on_a_variant_makes_no_difference_to_keys` in the `api` tests, and the check `variant_with_a_doc_comment_can_be_added_to_keys`.

**Cost.** None.
