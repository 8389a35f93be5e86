# bond-1: follow-ups were rejected when many clients each replaced a context and sent to it

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that read [the binding of follow-ups](../decisions/a-follow-up-is-bound-before-it-leaves.md), on real nodes. It came with that design, and b59f42ed passes.

**How it showed.** Nothing failed, and flushes took 20 ms. Every 10 ms another client sent two calls at once: one replaced its room on another shard, and one sent that room a coin. 192 and 196 of 200 coins came back with `no_such_context` (P91). With a fast disk, 103 of 300 did in one burst.

**The cause.** The question about a room waited for the resolution of its replacement. That was held for the question of the client before, which waited in the same way. So the holds formed a chain, and each ran out of time.

**The fix.** If the event that brings the other context was decided earlier by the asker, the asker asks again with that event's intents, and places the sending at its end. No question then waits for a resolution that its own shard holds. It costs such a sending one more round trip. No message has changed its form.

**The tests.** `a_letter_reaches_a_lodger_whose_shard_has_yet_to_hear_of_the_senders_decision_to_bring_it` in the simulator, and `pipelined_letters_to_replaced_rooms_are_rejected`.
The second was seen to fail before the fix, and the first has been run only with it.
