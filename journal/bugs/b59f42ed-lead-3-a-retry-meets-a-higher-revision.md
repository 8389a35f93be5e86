# lead-3: a higher `revision` of an issuer had a retry applied twice (K222)

2027-01-10 · retries · open

**Who found it.** It was a known issue. A model that wrote none of the code showed it on a real node.

**How it showed.** A call was applied. The operator gave its issuer another prefix, and its retry with the same token was applied again.

**Cause.** Retry records were kept under the caller's present subject.

**The bug is open again.** The fix below was undone, since it brought in [toll-1](b59f42ed-toll-1-one-subject-with-two-sets-of-records.md) and [toll-2](b59f42ed-toll-2-two-players-share-their-ids.md). Those give wrong answers at any time after a change of prefix, also to an operator who has
followed the manual, while this bug needs one who has not. It is kept as [a patch](../patches/retry-records-under-the-first-subject.patch) for 2562f087. A next try must find a caller's records by its subject and role alone.

**The fix that was undone.** They are kept under the first subject that the root shard's log gives the token. That log only grows, so every node agrees, whichever entry it has and whenever it hears of the change. The token's subjects go to the shard with its claims.
The shard also looks under the later ones, where b59f42ed has put records, and where a restored cluster finds those of its backup. So a backup now has the replaced entries too. A change of role was covered already, by the search in a subject's other roles.

**An option that lost.** The report advised logging the time of the change, and expiring calls that are dated before it. A node that has not heard of it yet takes later calls under the old subject, and a call may be dated a retry window ahead. To be right, the issuer's callers would have had to stay out for that long.

**Tests.** `a_call_is_applied_once_whichever_of_its_tokens_subjects_sends_it`, `retry_records_stay_under_a_tokens_first_subject_and_a_restored_cluster_looks_there` and `retry_meets_a_higher_revision`.

**Cost.** Such a caller's calls carry its subjects between nodes, and search once more for each later one. If a prefix that one issuer has left is given to another, equal `sub`s of the two share their ids and their bound on records.
