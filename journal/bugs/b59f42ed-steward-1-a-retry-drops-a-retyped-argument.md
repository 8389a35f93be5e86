# A dead letter's retry drops what a retyped argument lacks

2027-01-10 · deploys · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** A timer that pays `Bag { coins: 10, gems: 500 }` fails, and becomes a dead letter. No timer is pending, so the next build gives `Bag` other members,
and declares `retired = ["pay.bag"]`, as the manual says. `loom dead-letters retry` ends with 0. The hero gets 10 coins and no gem, and the letter is gone.
If the build renames the argument instead, the retry is refused.

**Promise.** `docs/recovery.md`: "A retry is also refused if a dead letter has a value for an argument that has been retired since."

**Cause.** `objection` asks `Kind::drops_argument`, which holds only if the method no longer has an argument of that name. A letter does not record which build wrote it.

**A fix for its kind.** Store with pending work how much of its method the writing build had retired, and compare that at a retry and a restore. That would end steward-2 too.

**Check.** `retried_letter_keeps_a_retyped_argument`. The bug is open.
