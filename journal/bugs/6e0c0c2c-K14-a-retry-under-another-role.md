# K14: a retry under another role was applied again

2027-01-09 · retries · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** A player's call committed. Her next token had the role `server`, and her retry with it committed too.

**Cause.** The key of a retry record holds the role, and a call looked only under its own.

**Fix.** A call that has no record looks under its subject's other roles. A record there with its `seq`, its `at` and its digest makes it a retry. A higher role gets the outcome. A lower one gets its rule's refusal or `expired`, since a result may hold what only the higher role may see.

| option | verdict |
| --- | --- |
| Take the role out of the key | The protocol scopes ids and `ack` to subject and role. A player named like a server could expire that server's calls with one `ack`. |
| Match by digest alone | Two programs of one subject that both begin with the same call would lose one event. |
| Match by digest and `at`, and share no floor | Chosen. No key changes, so older records are found too. |

Three cases can't be recognized while ids are scoped as the protocol says. A call under another *subject* is another caller's. A call under another role that is also dated anew looks just like a namesake's. So does a copy that comes under one role after an `ack` has freed the record under the other. Loom's own clients never repeat a call under another role or subject.

**Tests.** `a_retry_under_another_role_is_not_applied_again`; `restore_known_retry_with_new_role` on real nodes. `namesakes_in_other_roles_share_no_record` sent one call, to the millisecond, under three roles and demanded three events, which is this bug. Its server's calls are now dated a millisecond earlier.

**Cost.** Up to two more searches among a home's records for each new call. A role that has no record on the shard is skipped.
