# quiet-2: a new context rejected the follow-up of its own creation

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An event created a room on another shard and sent it a coin. After a blackout of over a retry window, 5 to 16 rooms never got theirs.

**The cause.** An arrival was dated when its resolution came, so the sending seemed a window older than its receiver.

**The fix.** The branch that makes the room reads its id, and no date is looked at. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `late_arrival_rejects_the_letter_of_its_own_creation`.
