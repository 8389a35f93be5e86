# State that outlives its code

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
- **A bounded list's slots carry their entries' numbers.** With the number implied by the slot, changing `N` would
  have misnumbered every entry. It costs a few bytes a push.
