# What a caller is told when Loom does not know

2027-01-10 · events · current

## An HTTP call without an id
Its node retries it under an id of its own, and sometimes has to give up. It then said `expired`, which a script reads as "too old, so send it anew". With flushes of 15 s and a window of 8 s, a call got 410 and was applied.

| | verdict |
| --- | --- |
| Refuse writes without an id | It would delete 130 lines, and the plain `curl` with them. Any lost connection leaves such a caller in doubt anyway. |
| A retryable error | Libraries and proxies repeat 429 and 503, which would pay twice. |
| **`outcome_unknown`, status 409** | Chosen. It is final, and says just what is known. A shard's `expired` is turned into it too, since a gateway may have sent even the first copy twice. |

A call with an id keeps `expired`. Released clients know that this says nothing about an earlier copy, and would not know that of a new code.

## A home that is given by position
Serde reads a number in place of a key as a position, which no stored schema has. A build without the event could not find such a call's record, and answered its retry with `expired`.
Refusing numbers in all arguments would add a pass over every binary call. Only events with a home refuse them now, and only at the shard, after it has looked for a record. So a call that an earlier release applied still gets its outcome.

## An upgraded context at an old node
An old build rejected a call for good if the context's version was above its own, while it let the same call wait for a new member. It now waits in both cases.

## Three cases that were attacked, and stand
| case | the attack | why it stands |
| --- | --- | --- |
| An id is reused at another home. | The protocol promised `expired` for an id that "belongs to another call". | Keeping that promise needs one place for each client's ids, and so a second shard in every event. A retry has the first call's home, in every build. Both calls are applied once and answered truly, so the sentence was narrowed. |
| A record of 0.1.0 answers another call with its id and `at`. | Answer `expired` wherever there is no digest. | That would withhold the outcome from every true retry across the upgrade, to protect a client that has used one id twice in one millisecond, and that 0.1.0 answered alike. |
| A retried query reads anew. | "One order" promised agreement with each client's `seq`, without an exception. | Only a record could give the first answer, and `read_only` is the event that keeps one. Each copy is a true read at its stamp. The promise now names the exception. |
