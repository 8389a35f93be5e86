# record-3: a late follow-up reached a namesake at an address that had forgotten its receiver

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** It was what remained of [record-3](6e0c0c2c-record-3-a-follow-up-reaches-a-namesake.md). A model then saw that it needs no outage, if an operator retries a dead letter.

**How it showed.** A follow-up was rejected, since its receiver had been deleted. An hour later a namesake came, and got the retried dead letter.

**Cause.** An address notes a succession only while it knows of the last context's end, which it forgets after a retry window.

**Fix.** Since [bind-2](6e0c0c2c-bind-2-a-late-subscriber-meets-a-namesake.md) a path knows whether it may have forgotten a context: its count is above 0, and it has no end. A context that comes then notes the time beside that count.
A follow-up that was sent over a retry window before is rejected there. That is never wrong, since this context did not have the address at the sending.

Three kinds of old follow-up must still arrive.

- A dead letter that found an empty address, whose operator creates the context and retries. Its first rejection now says that nobody has been there since the sending.
- One that a restore has brought back, and one that has waited for a context which a restore brings back.
- One of an earlier release, which has no date.

A succession at each such arrival would have needed no new code at the receiver. But it takes about 50 bytes for each context, and they would count against `EVENT_BYTES` on some shards and not on others.

**What stays open.** A namesake that comes within the clocks' error, or in an overlapping event. [No exact rule exists](../decisions/a-context-is-its-identity.md#whom-a-follow-up-is-for), and `a_letter_from_another_shard_passes_a_namesake_though_the_clocks_differ` is expected to fail.

**Tests.** `namesakes::a_retried_dead_letter_reaches_no_namesake_at_an_address_that_has_forgotten_its_receiver`, among the API's tests.

**Cost.** Nine more bytes in the count's cell, and one look for that cell for each follow-up. A follow-up that an outage holds back for over a window may be rejected by the first context at an unused address. A stored addressee has one more form.
