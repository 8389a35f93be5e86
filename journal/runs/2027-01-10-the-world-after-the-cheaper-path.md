# The world after the cheaper path

2027-01-10 · 95ccc166 · a virtual EPYC of 32 cores that ran nothing else, with data in memory

That commit has the quicker engine, the cheaper gateway, batches packed by their shapes, and the longer period. It has one shard a lane.

    LOOM_DISK_MIB=32000 LOOM_MEMORY_MIB=9000 emberfall play scenarios/full-peak.toml --nodes 6 --cores 4 --max-open 4 \
      --seconds 45 --server-cpus 0-23 --load-cpus 24-31 --threads 8 --check-millions 2

The runs marked * had `MIMALLOC_PURGE_DELAY=10000`, which [changed nothing](../decisions/copies-turns-and-pages.md#what-lost). All began cold, at 1.5 million events/s. 7a0581c4 was not run beside them; at another time it carried 1.2 million at 19.6 to 20.6 µs.

| run | events/s | µs an event | p99 of each 10 s, ms | GB | moves | checks |
| --- | --- | --- | --- | --- | --- | --- |
| 1 † | 1,446,000 | 15.9 | 2,327; 3,899; never; 3,539; never | 18.6 | 35 | passed |
| 2 * | 1,499,000 | 14.6 | 126; 51; 614; 303; 893 | 22.4 | 8 | passed |
| 3 | 1,498,000 | 13.8 | 139; 48; 69; 430; 377 | 23.1 | 17 | passed |
| 4 * | 1,499,000 | 14.3 | 51; 73; 250; 463; 373 | 22.8 | 209 | `moves` broke |
| 5 | 1,494,000 | 15.0 | 451; 1,294; 1,040; 852; 1,294 | 24.2 | 416 | `moves` broke |
| 6 * | 1,498,000 | 14.4 | 117; 56; 137; 385; 639 | 22.3 | 19 | `moves` broke |

† The host withheld the most in this run. "Never" means that over 1% of the events were not sent. No answer was wrong.

**The peak is carried, but the marks are missed:** an event is about 1.4 times cheaper where 1.8 was the aim, and the worst p99 is 0.4 to 1.3 s where 50 ms was. The median was 14 to 29 ms, but for the first run.

## Where the time goes

| µs an event, in run 3 | 0 to 3 s | to 10 s | to 27 s | to 44 s |
| --- | --- | --- | --- | --- |
| lanes | 12.3 | 10.3 | 10.4 | 10.5 |
| side jobs | 2.2 | 1.8 | 2.3 | 2.4 |
| the log's thread | 0.7 | 0.6 | 0.7 | 0.7 |
| page files | | | 0.2 | 0.3 |
| of all that, in the kernel | 1.8 | 1.7 | 1.9 | 2.0 |
| bytes that each replica logs | 91 | 83 | 122 | 139 |

The log copied nothing. Each shard began a checkpoint about every 11 s, always because of its memory, so the period of 256 MiB was not reached with 2,250 MiB a lane.

No profile was taken at this size. One of five one-lane nodes on three busy cores, which were overloaded and so had few heirs, came to 15.6 µs: the engine 6.1, calls 2.6, replication 3.6, storage 2.6 and the loop 0.65.

Under `cargo xtask instructions lanes`, an event went from about 81,000 instructions at b5861a78, in a run that had no heirs yet, to 40,400 at 71f563b7.

## Why a nearly full cluster waits

**It is a queue.** At 14 µs the peak needs 21 of the 24 cores. With a tenth to spare, a lane that falls a second behind needs ten to catch up. Players keep up to four calls each, which is five seconds of a lane's work, so nothing is dropped and the backlog shows as waiting.
In the windows with a p99 of over a second, 94% or more of the slowest events' time was spent behind a window at the runner.

- A small cluster showed one such spell whole. All its cores stayed full while its rate fell from 130,000 to about 100,000 events/s for three seconds. The median rose to 0.8 s, and was back after four more. Other programs were busy on that machine.
- Here the slack shrinks as the run goes on. Checkpoints begin after about 10 s, and the cost rises by 1 to 3 µs. In most runs the last two windows were worse than the first two.
- The balancer's moves go with the bad runs. Which causes which was not found.

**A cold start is the same thing, briefly.** The first 3 s cost about 2 µs more an event, on the lanes, which takes up all the slack. The kernel's share is no larger then, so the clearing of new pages is not the cause. The first window's p99 was 51 to 451 ms, but for the first run.

**Not explained.** In windows with a p99 of 50 to 600 ms, the runner could attribute only a part of the slowest events' time, often under half. The rest is `unknown`, at one or two nodes.
