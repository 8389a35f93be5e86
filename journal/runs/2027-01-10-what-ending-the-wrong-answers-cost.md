# What ending the wrong answers cost

2027-01-10 · runs · current

**The question.** Do the fixes of wrong answers, the rations for searches and dials, and the split into crates make an event dearer or a failover slower?

**The method.** 7a0581c4 and 5e296402 ran alternately, three times each, on a virtual machine of 32 cores that ran nothing else. Both were ordinary release builds, with their own runners and with data in memory.
`world` was played for 40 s with the nodes on 24 cores, and `silent-machine` with the nodes on eight. Up to five million events of each run were checked.

| run | `world`: events/s | µs an event | its checks | `silent-machine`: longest wait, ms | p99, ms | µs an event | seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7a0581c4, 1 | 1,105,000 | 21.6 | passed | 519 | 20.2 | 24.1 | 6 |
| 5e296402, 1 | 1,231,000 | 19.4 | passed | 510 | 20.2 | 26.6 | 7 |
| 7a0581c4, 2 | 1,125,000 | 21.1 | `moves` broke | 523 | 22.0 | 25.4 | 20 |
| 5e296402, 2 | 1,077,000 | 21.7 | passed | 545 | 22.5 | 32.1 | 93 |
| 7a0581c4, 3 | 1,022,000 | 22.1 | `moves` broke | 667 | 63.5 | 31.3 | 268 |
| 5e296402, 3 | 1,252,000 | 19.1 | passed | 513 | 19.7 | 24.9 | 54 |

**No cost shows at full size, and no gain is claimed,** since the ranges overlap. No run of `world` carried its 1.5 million events/s, and the runner's own CPU was a limit in nearly every second. No answer was wrong.

The longest wait in `silent-machine` is 510 to 545 ms, against 519 to 667. Its CPU may have risen: the one pair on a quiet host differs by a tenth. The two handshakes a second by which a node [shows that it can be dialled](../decisions/fit-for-a-vote.md) are a suspect, and were not measured apart.
