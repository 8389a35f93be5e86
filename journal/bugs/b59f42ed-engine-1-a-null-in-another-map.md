# engine-1: a reused id got another call's result if they differed in where a `null` stood

2027-01-10 · retries · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `{"give":{"sword":null},"take":{}}` was applied. `{"give":{},"take":{"sword":null}}`, with the same id and a later `at`, got its `ok`.

**Cause.** The digest's `form` added up the `null` members of all maps, with nothing about where each map was.

**Fix.** Each list and map folds the hash of the nulls within an item into its own, with that item's key or place.

**Tests.** `no_two_small_values_have_one_digest` and `reused_id_whose_null_is_in_another_map`.

**Cost.** None in the stored form. The `form` counts only where `at` differs, so the records of b59f42ed answer their retries as they did. `0.0` and `-0.0` still have one digest.
