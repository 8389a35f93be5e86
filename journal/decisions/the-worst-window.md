# The worst window of a festival with a kill

2027-01-01 · testing and measuring · current

**The problem.** The number that matters had no short scenario of its own, so we wrote `festival-kill.toml`. We expected its worst 10 s to be those
with the kill. In six of eight runs they were the next ten.

## Repair was worse than the failure
A profile and the nodes' logs showed why. Ten seconds after a kill, five shards each get a new copy. A log that has never been trimmed was sent whole, and
the receiving lanes applied it at full speed, 512 KB at a poll, while their own shards waited. Our first guess had been that leaders were slowed by reading old
entries for the node that came back. That was 1.4% of the profile.

| a shorter form of the scenario, on a busy machine | p99 in the two seconds of repair |
| --- | --- |
| as it was | 487 and 647 ms |
| an empty copy gets a snapshot if the log is over 1 MB; a follower applies 32 KB at a poll, and twice as much for each second that it is behind | 24 and 20; 53 and 20 in a second run |

The two changes were not measured apart. We did not pace a follower by sleeping, since one that is behind fails over slowly, and an idle lane should catch up at once.

## Gaps between turns
One run each on a quiet machine, unchecked, before the above. The figures are of the window from 40 to 50 s, at 210,000 events/s.

| node flags | p50 | p99 | µs an event |
| --- | --- | --- | --- |
| none: gaps of up to 1 ms, batches of up to 5 | 9.3 | 22.0 | 47.6 |
| `--batch-us 10000` | 10.1 | 21.2 | 41.8 |
| `--batch-us 2000` | 8.7 | 18.7 | 47.6 |
| `--eager-replication` | 8.1 | 16.9 | 44.9 |
| `--gather-us 300` | 7.2 | 14.5 | 47.8 |
| `--batch-us 1000 --gather-us 300` | 6.3 | 12.8 | 54.4 |
| `--batch-us 2500 --gather-us 500 --eager-replication` | 6.5 | 12.7 | 51.1 |
| none, with no disk flushed | 5.1 | 10.4 | 36.4 |

The first row was probably unlucky: later runs of the same settings had 18 to 19 ms and 44 to 45 µs. Shorter gaps were the cheapest gain here, but had [made things
worse](../runs/2027-01-01-separate-machines.md#shorter-waits-made-latency-longer) where packets are dear. So a gap is now at most a tenth of the time that a commit takes anyway, between 0.25 and 1 ms.
What that does on separate machines was not measured.

## Together
Alternately, on a quiet machine, with every answer checked.

| | worst 10 s p99, ms | µs an event |
| --- | --- | --- |
| 25f4422 | 38.4 (the runner lagged), 20.7, 24.3, 32.8 | 51.2, 47.7, 47.8, 49.4 |
| 697a2ed, before it was rebased onto other fixes | 18.4, 21.5, 16.9, 26.4 | 52.7, 53.4, 52.7, 52.0 |

The median fell by 30%, but the ranges overlap, and the window of repair is still the worst. **It costs 8% more CPU** here, and up to a quarter more on lanes that are half
idle. Near saturation it costs nothing: `trade.toml` at 258,000 events/s took 26.2, 25.7 and 24.8 µs, against 27.6, 25.7 and 24.9.

**It may have a cost in `failures.toml`.** Just after the cut, bystanders' worst second had a p99 of 7, 39 and 53 ms, against 27, 9 and 13. We have not found out why.
