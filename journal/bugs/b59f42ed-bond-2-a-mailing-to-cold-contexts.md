# bond-2: a mailing to many contexts that were not in memory is partly rejected

2027-01-10 · timers, follow-ups, tasks and names · open

**Who found it.** A model that read [the binding of follow-ups](../decisions/a-follow-up-is-bound-before-it-leaves.md), on real nodes. It came with that design, and b59f42ed passes.

**How it shows.** The nodes were unoptimized. One node had one shard, and flushes of 20 ms. 4,000 rooms were replaced, and the node was restarted. One event then sent each a coin, and 1,952 came back with `no_such_context` (P91). With no restart, a fast disk and `--resident-mib 1`, 8,083 of 10,000 rooms on another shard got nothing.

**The cause.** One answer reads 256 pages at most, and takes a commit. The question ends after 100 ms or six commits, however well it is going, and leaves the rest unbound.

**What was tried.** An answer that bound some sendings and put off others renewed the question's time. The check still failed in two runs of three, and twice in two with 6,000 rooms. Some round must have taken over 100 ms, and why was not found. The change was taken back.

**A fix for its kind.** Bring the receivers' pages into memory before the event is decided, so that one answer does. A shard should also never time out on itself.

**The check.** `mailing_to_cold_rooms_is_rejected`. The bug is open.
