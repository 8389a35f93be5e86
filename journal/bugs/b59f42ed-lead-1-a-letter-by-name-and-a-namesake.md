# lead-1: a follow-up by name reached a later namesake

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Ada wrote to `bob`, whose shard was down. He was deleted, another signed up under his name and owner, and that one got the letter, 8 s after it had passed the directory.

**The cause.** An alias forwarded to an address, for whoever was there.

**The fix.** The alias holds the id. An id follows from the event's seed, so `create_unique` knows it when it takes the name, and needs no further call. An alias that a restore or an earlier release has made has no id. The sender then binds the follow-up when it gets the redirect, which costs it a round trip and a commit. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `letter_by_name_reaches_a_later_namesake`.
