# The cheaper event against the last release

2027-01-10 · 765e2720 against 7a0581c4 · a virtual EPYC of 32 cores that ran nothing else, with data in memory

**The whole peak is now carried on 24 cores, and an event is 1.36 times cheaper. But every mark that was measured is missed.** The worst p99 of the peak is 0.3 to 2.9 s, and the nodes need a third more memory for it. No answer that was checked was wrong.

## Method

Both are ordinary release builds, with thin link-time optimization and no profile. They took turns, 7a0581c4 first, three times, with no warm-up. No run was left out. Each build used its own runner, with eight threads on eight other cores. The guest saw 1% of steal at most.

    LOOM_DISK_MIB=32000 LOOM_MEMORY_MIB=9000 emberfall play scenarios/full-peak.toml --nodes 6 --cores 4 --max-open 4 \
      --seconds 90 --server-cpus 0-23 --load-cpus 24-31 --threads 8 --data /dev/shm/d --check-millions 5

**Both builds had 32,000 MiB of disk a node,** which is today's budget for `world` and larger than the one that 7a0581c4 was published with.
The small workloads have the flags of [`workloads.rs`](../../xtask/src/measure/workloads.rs), and ran for 30 s. They shared the machine, two at a time on disjoint cores. `game-100k-web` came last, and so ran alone but in the first pair. Rates and CPU leave out the first 10 s.

## `world`: 1.5 million events/s from a cold start

| pair | build | events/s | µs an event | p99 of each 10 s, ms | median, ms | longest wait of those sent | unsent | GB | moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7a0581c4 | 1,064,580 | 22.4 | never | 5,571 | 13.5 s | 34,254,386 | 19.7 | 22 |
| | new | 1,499,987 | 13.4 | 54; 32; 38; 38; 46; **319**; 47; 41; 55 | 15 | 2.2 s | 780 | 22.9 | 13 |
| 2 | 7a0581c4 | 1,194,952 | 20.0 | never | 3,015 | 14.5 s | 21,416,384 | 20.5 | 24 |
| | new | 1,498,524 | 14.7 | 120; 45; 122; 283; **1,835**; 1,229; 1,393; 1,098; 348 | 20 | 5.5 s | 81,056 | 26.6 | 110 |
| 3 | 7a0581c4 | 1,223,701 | 19.6 | never | 3,178 | 11.5 s | 20,905,865 | 20.3 | 0 |
| | new | 1,498,528 | 15.1 | 258; 573; 1,540; **2,884**; 1,311; 590; 340; 541; 868 | 27 | 5.8 s | 120,559 | 27.4 | 149 |

"Never" means that over 1% of the events were not sent, in every window. A run offers 135 million. The checks passed in all six runs; they replay up to five million events, and add up all gold.

The runner took 5.9 to 6.3 µs an event before, and 3.5 to 3.9 now. In every run it reported that it was a limit at some time. How long that lasted was not kept, so a part of the waits may be its own.
The data took up to 45 to 53 GB before, and 44 to 46 now, on top of the memory above. As in [the shorter runs](2027-01-10-the-world-after-the-cheaper-path.md), moves go with the bad runs, and so does memory.

## On eight cores

The three figures in a cell are the three runs.

| workload | | 7a0581c4 | new | medians |
| --- | --- | --- | --- | --- |
| `trades-full`, unchecked | trades/s | 621,668; 669,594; 762,636 | 991,597; 1,057,176; 1,044,559 | 1.56 times more |
| | µs | 12.9; 11.9; 10.5 | 8.1; 7.6; 7.6 | |
| | GB | 2.27; 2.29; 2.44 | 2.18; 2.23; 2.26 | |
| `room-full`, unchecked | trades/s | 101,458; 95,361; 99,106 | 125,699; 132,204; 125,089 | 1.27 times more |
| | µs | 18.9; 19.7; 20.2 | 23.8; 23.3; 24.4 | **1.21 times dearer** |
| | GB | 0.83; 0.83; 0.93 | 0.70; 0.68; 0.67 | |
| `game-100k-web`, checks passed | µs | 40.0; 39.3; 38.0 | 32.0; 30.5; 31.0 | 1.27 times cheaper |
| | worst p99, ms | 16; 15; 15 | 15; 15; 15 | |
| | GB | 4.18; 4.28; 4.19 | 3.77; 3.80; 3.68 | |

**A trade in the flooded room costs more than before.** The nodes use 3.0 cores for it, where they used 1.9. The cause was not looked for. The runner reported a limit of its own in all six runs of `room-full`, and in 7a0581c4's second of `trades-full`.

## `busy-evening`, once

There was time for one pair only. It had seven pinned cores and `--rate-scale 1.25`, which is 172,500 events/s at the height. The three workloads above ran on other cores meanwhile.

| build | µs an event | p99 of each 10 s, ms | longest wait | bystanders' p99; their longest wait | GB | moves |
| --- | --- | --- | --- | --- | --- | --- |
| 7a0581c4 | 25.4 | 18; 21; 21; 39; 22; 21; 94; 20; 18; **385**; 22; 23 | 2,656 ms | 25 ms; 88 ms | 4.00 | 170 |
| new | 17.6 | 16; 17; 18; 33; 20; **87**; 65; 19; 18; 19; 19; 19 | 704 ms | 19 ms; 70 ms | 5.65 | 0 |

The checks passed in both. Each run also had one notice, which says that something did not go as the scenario said. Its text was not kept.
**This does not show that busy clusters are cured.** The new build used 2.6 of the seven cores on average, and 7a0581c4 used 3.8. That build did much better here than the 2.6 to 10.4 s that it had at this rate on another day. The scattered failover is in neither.

## The marks

| mark | done at | measured | |
| --- | --- | --- | --- |
| `world`: CPU for an event | 1.8 times less | 1.36 by medians; 1.67, 1.36 and 1.30 by pairs | **missed** |
| `world`: the whole rate on 24 cores, from a cold start | all of it, at a p99 of 50 ms | over 99.9% of it, at 319 to 2,884 ms | **missed** |
| `trades-full` | twice the rate | 1.56; by pairs 1.60, 1.58 and 1.37 | **missed** |
| `room-full` | twice the rate | 1.27; by pairs 1.24, 1.39 and 1.26 | **missed** |
| `game-100k-web`: CPU | 1.5 times less | 1.27; by pairs 1.25, 1.29 and 1.23 | **missed** |
| memory for a player | at most a quarter more | in `world`, 13.3 KB against 10.1, or 32% more; in `game-100k-web`, 10% less; in `busy-evening`, 41% more | **missed** |
| the runner | 1.5 µs | 3.5 to 3.9 in `world` | **missed** |
| `busy-evening` keeps 100 ms, with no wait over 1 s | three runs, at about 264,000 events/s | one run kept both, at 172,500 | not measured |
| `trades-full` against Aeron Cluster, in the same run | ahead | it carried 896,000 to 1,133,000/s at another time | not measured |
| a real disk; a warm failover; a restart | | | not measured |
