# The baseline

2027-01-01 · testing and measuring · current

Commit **30676fb**, tagged `baseline`, is where the convoy's collapse was mended. It was chosen afterwards, and only
then run through `convoy.toml`; the first clean run had been at the later c8c10b6. Later
versions are measured against it: `emberfall play SCENARIO --binary ITS_BUILD` runs its nodes under today's runner.

| scenario | machine | result |
| --- | --- | --- |
| `convoy --seconds 40` | 32 cores, beside two light runs; one run | worst-window p99: play 15.7 ms, hot room 18.9, grants 15.2, travel 43, sweeps 78; every check passed |
| `trade --rate-scale 0.43 --seconds 20`, nodes on 8 cores | the same, alone; one run | 258,000 events/s at 29.0 µs; p99 360 ms; `moves` broken |
| `trade --rate-scale 0.5 --seconds 20 --no-check`, nodes on 8 cores | one that ran nothing else; three runs | 257,000, 241,000 and 300,000 events/s, at 30.4, 32.6 and 26.1 µs; p99 0.7 to 6.7 s |

It already has the first round of [work on the cost of an event](../decisions/cost-of-an-event.md), which was done while the convoy was
being mended. `peak.toml` was not run at this commit.
