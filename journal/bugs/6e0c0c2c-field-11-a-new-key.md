# field-11: a new key's token was refused for good

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A login service published a key, and signed with it. The token got `unauthorized` if the set had been fetched in the last 2 s, or if the key had the id of the old one.

**Cause.** The verdict rested on how lately any fetch had ended, and on the `kid`.

**Fix.** A token is called forged only after a fetch that began after the node first saw it.

**Tests.** `a_token_of_a_key_that_has_just_been_published_is_never_called_forged` in the keys, and the checks `field_new_key_*`.

**Cost.** A forged token of such an issuer gets `unavailable` for up to 2 s before it gets `unauthorized`. A node remembers up to 65,536 such tokens for each URL.
