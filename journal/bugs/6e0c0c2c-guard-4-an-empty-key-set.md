# guard-4 (also field-7): an empty key set at a URL withdrew nothing

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `guard_last_key_is_withdrawn_at_its_url`: the withdrawn key's token got 200, after a restart too.

**Cause.** A fetched set without a usable key counted as a bad answer, and the last good keys stayed.

**Fix.** A well-formed set is always taken, and what is odd about it is only reported. Reading for the same mistake found four more, all fixed: a set whose remaining keys are unusable, a set with a secret in it,
an `issuers.toml` without entries, and an entry that is refused or lacks its file, which kept every removed issuer in force. If the set can't be saved, the older saved one is removed.

**Tests.** `a_key_that_has_left_its_set_is_withdrawn_whatever_else_the_set_has` and `an_issuer_is_withdrawn_whatever_is_wrong_with_the_others`. Both failed before.
An older test demanded that a set with only an unusable key keep the old key. That case now demands the opposite.

**Cost.** A service that publishes an empty set by mistake locks its players out until the next fetch, which their tokens cause within 2 s.
