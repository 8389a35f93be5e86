# State that outlives its code

2027-01-01 · authors and clients · replaced in part by [A new `version` excuses only what it names](a-version-excuses-only-what-it-names.md)

**Problem.** Builds change while state stays, and during a rolling upgrade two builds serve one world.

- **Added and removed fields** need nothing: a field is cells under the hash of its name, and an absent cell is the
  default. Values are MessagePack with named members. Postcard is smaller, but misreads a changed struct silently.
- **Unreadable state is never overwritten.** Failing on a read is not enough, since `set` needs no read. So `set`,
  `insert`, `remove` and `take` all decode the old value first. The exception is the oldest entry of a `Recent`, which is
  dropped by design.
- **The version is one cell, absent for version 1.** Every method reads it, even in a type that has never had a second
  version. Skipping that read would save a lookup for each context, but then a version 1 build would not notice version 2
  state, and would write `silver` beside the upgraded `copper`. A wrong answer is worse than a lookup.
- **An old build rejects upgraded state** with `handler_failed`. Answering `unavailable` would hide a rolling upgrade
  better, but after a rollback a client would repeat the call for ever, with its later events stuck behind it.
  Timers and follow-ups [wait instead](postponing.md).
- **A bounded list's slots carry their entries' numbers.** With the number implied by the slot, changing `N` would
  have misnumbered every entry. It costs a few bytes a push.

## Upgrades in read-only events
An upgrade writes, and its first use may be a read, even a wide one that reads a snapshot on another shard.
- Upgrading in memory and throwing the result away: every read pays again, and a snapshot has nowhere to put it.
- Rejecting the read, with a follow-up that upgrades: a client sees a failure for no fault of its own.
- **Chosen:** the read ends with `Failure::Outdated`, which travels up to its coordinator, and starts over as an event
  that takes locks. Only the body of the upgrade may then write. A wide read pays for locks once for each version.

The simulator's guild workload creates state with one build and uses it with the next. With the version's write taken
out on purpose, 99 of its 100 seeds failed.
