# field-5: an empty variable hid the cluster's id

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_empty_variable_hides_the_clusters_id`: a wiped node was founded anew.

**Cause.** The empty value won the merge, and was only then taken for absent. That was so for every setting that is text or a list.

**Fix.** An empty variable, flag or entry is dropped before the merge. An empty flag beside a variable is refused, since the parser never shows that variable. An empty `LOOM_WITNESS_DIR` meant the working directory, and now means the default.

**Tests.** That of [field-6](6e0c0c2c-field-6-false-did-not-override.md). The empty `LOOM_WITNESS_DIR` has none.

**Cost.** An empty variable can no longer clear a list in the file.
