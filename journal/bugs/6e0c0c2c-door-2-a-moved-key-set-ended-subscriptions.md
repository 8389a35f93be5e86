# door-2: a new place for the same keys ended every subscription

2027-01-09 · security · current

**Who found it.** A model that tested the fix of [K45](6e0c0c2c-k45-a-connection-outlasted-its-key.md), which caused it.

**How it showed.** `door_key_set_moves_to_a_url` and `door_key_set_is_named_before_it_is_copied`: a subscriber got `unauthorized`, though his token was good.

**Cause.** A changed issuer had all open connections checked again, before its new set had been fetched or read. No keys yet were taken for withdrawn ones.

**Fix.** Such a connection is judged once the set has been read. Sparing every token whose key is awaited was rejected, since a withdrawn key counts as awaited whenever its URL fails.

**Tests.** `a_grant_lasts_until_its_issuers_new_set_has_been_read`.

**Cost.** If the new set never comes, open connections last until their tokens expire, or the issuer is removed. New ones are not let in, and `loom status` names the set.
