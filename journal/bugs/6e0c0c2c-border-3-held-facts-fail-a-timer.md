# border-3: held facts make a restored timer fail

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a restore in place, a timer of `every_without_skipping` never ran some of its periods. It had 50 MB of facts to record again.

**Cause.** It came with the fix of place-2. A held fact is sent as a follow-up and kept as a dead letter, so past `DEAD_LETTER_BYTES` the event that records it is rejected.

**Fix.** What a restore holds is in no caller's share, and is not checked against the limits on dead letters, so no event fails of it. Held follow-ups had the same fault, and so had the timer's ordinary follow-ups afterwards. At `HELD_BYTES` the repeated work waits for the operator, in `loom waits`.

**Tests.** `held_work` among the API's tests, and `border_held_facts_fail_a_timer`.

**Cost.** An address can hold 128 MiB in place of 16.
