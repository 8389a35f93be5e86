# quiet-7: a `delete_self_if` that was held back vanished

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A room asked for its deletion behind a backlog. Its owner travelled on with it, and the forwarding address expired. The room stayed for good, and nothing told of that.

**The cause.** `no_such_context` was taken for proof that the owner had been deleted. It also means that the way is lost.

**The fix.** The request is dropped only where an address knows that the asker or its owner was deleted. Otherwise it becomes a dead letter, which an operator can send to the owner's new address. The cost is a needless dead letter if both have been deleted and forgotten.

**The test.** `held_back_self_deletion_vanishes`.
