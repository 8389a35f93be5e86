# A runner that fetches ahead

2027-01-10 · testing and measuring · current

**The problem.** At full size the runner took 5 µs an event. Its eight cores were then the limit in most seconds, so every figure at that size was partly the runner's.

**Where it went,** in one thread with 400,000 players, on a busy machine, of 4.7 µs:

| | µs |
| --- | --- |
| waiting for memory: a client, its oldest call, a room's list of players | 2.2 |
| writing a call | 0.5 |
| reading a reply, or an output | 0.5 |
| the tally and the history | 0.5 |
| a list of stages for each call that a window had held back | 0.2 |

The plan had been to write calls from templates and read replies in place. That would have saved at most a fifth, for a second copy of the protocol.

**The choice.** Events and replies are handled in groups of 32. A tight loop first looks up each group's rooms, clients and calls, so that their misses overlap. A call keeps its first wait in its own clock, and an output is decoded
for a postmark only if it has eight digits in a row. The draws have the same distribution as before, and no check has changed.

A prototype kept the clients in a list by number, to prefetch them without a lookup. With two million players and eight threads that list would take 1.3 GB, so the hash table stayed.

**The result** was 3.1 µs in the same setting, at 130,000 events/s. [At full size](../runs/2027-01-10-the-world-after-the-cheaper-path.md) it was 3.7 to 3.9 µs, so **the aim of 1.5 is missed.**
Eight threads there keep up in most seconds, and were the limit in 0 to 14 of 45. No profile was taken at that size. A thread there also has a link to each of 24 lanes, and a system call for each frame on it, which is the likeliest next thing to save.
