# order-1: a newcomer's follow-ups were thought to overtake

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model suspected it by reading, when the order of follow-ups came to go with the context. It was never seen.

**What was suspected.** That a new context's follow-ups pass those that an earlier one has sent from the same address.

**Why they don't.** A queue belongs to the sender's address and the receiver's, whichever context sends. A context that leaves takes nothing out of it, and only gets a marker at its new address. Two events that send into one queue conflict on its key, so they join it in their order.
The queue then ends its cells from the first on. The only cell that goes out of turn is a marker that a later one of the same context replaces, and a marker runs no handler.

What the earlier context sends from its *new* address is another context's, from another address. No order has ever been promised between those.

**Fix.** None was needed, and the known issue is withdrawn.

**Tests.** `a_newcomers_letters_do_not_overtake_those_that_were_sent_from_its_address` in the simulator holds the first follow-up back, gives two addresses to newcomers, and kills either sender's node.

**Cost.** None.
