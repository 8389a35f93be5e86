# bond-3: when many addresses change hands at once, most stay in doubt for minutes

2027-01-10 · timers, follow-ups, tasks and names · open

**Who found it.** A model that read [the binding of follow-ups](../decisions/a-follow-up-is-bound-before-it-leaves.md), on real nodes. It came with that design, and b59f42ed passes.

**How it shows.** 2,000 rooms are replaced, and all is quiet and well for 65 s. Their node is then down while each is sent a coin. 1,024 get theirs, and 976 coins come back with `no_such_context`. Of 1,000 rooms, all get theirs.

**The promise.** P91: the proof that an address has not changed hands exists about half a minute after its last change.

**The cause.** The witness remembers 1,024 newcomers until the next era. The marks of the others wait for the sweep, which begins a pass every half retry window. By the code, so do those of newcomers that leave memory, move or lose their leader before that era comes.

**A fix for its kind.** Log a shard's last few testimonies, let moves carry them, and look up a mark's era when a follow-up arrives. No mark would then need a visit in time.

**The check.** `many_replaced_rooms_stay_in_doubt`. The bug is open.
