# quiet-4: a restored context got the follow-ups of a later context at its address

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A second `x` was sent 600 coins, and changed owner. A restore brought the first `x` back to the address, and that got 469 of them.

**The cause.** A restore recorded no succession, and the follow-ups named only the address and a date.

**The fix.** They carry the id of the second `x`, and go after it. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `restored_context_takes_a_later_tenants_letters`.
