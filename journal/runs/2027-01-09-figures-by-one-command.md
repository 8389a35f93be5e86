# The figures, by one command

2027-01-09 · runs · current

`cargo xtask measure` made these on shared virtual machines of 32 cores (AMD EPYC, family 25), with data in memory. Each build used its own runner.

## 323c4f4f beside efc0df5e

Three alternating runs were planned, and two fitted. They lasted 20 s, or 30 s for `world`, which is too short to show the full cost of cleaning. Two workloads of eight cores ran at once, on the machine's halves.

| | efc0df5e | 323c4f4f | with a profile |
| --- | --- | --- | --- |
| `world`, events/s | 396,457; 422,439 | 1,239,628; 1,200,751 | 1,444,944; 1,431,760 |
| its µs | 59.2; 54.8 | 19.2; 19.8 | 16.5; 16.6 |
| `world-1m`, p99 in ms | | 1,229; 1,376 | |
| `trades-full` | 620,286; 476,213 | 740,512; 708,508 | 875,740; 754,254 |
| `trades-450k`, p99 | | 36; 219 | |
| `trades-600k`, p99 | | | 614; never |
| `room-full` | 92,797; 88,598 | 111,780; 104,663 | 133,851; 118,482 |
| `game-300k`, µs | 24.2; 25.2 | 19.0; 22.5 | 15.7; 17.1 |
| its p99 | 217; 238 | 22; 38 | 18; 19 |
| `game-100k`, µs | | 33.8; 35.7 | |
| `five-nodes`, p99 | | 6; 6 | |

The profile by itself saves 14 to 16% at full size, 17 to 24% on `game-300k`, and 6 to 16% on trades.
`moves` failed in both of efc0df5e's runs of `world` (one also failed `waits`), and in the first of `world-1m` and of `trades-600k`. Why `world-1m` waits for over a second was not found.

On a quieter host, bf6906f8 carried 1,390,000 to 1,417,000 in three runs of `world`, and 1,488,000 to 1,504,000 with a profile, at a p99 of over 3 s. One of those failed `moves`. The runner's CPU was a limit in most seconds.
The manual's rows on failures, moves and deliveries are of f1343901.

## Others, three runs each

- **The first working version,** 9d8fa1b, on a contended host: 127,000 to 151,000 trades/s, and 12,700 to 19,000 in one room. Its runner lacks `--check-millions`, so the paced workloads could not be played.
- **Aeron Cluster,** one trade a message: 1,133,017, 895,857 and 1,005,203/s, at 6.2 to 7.0 µs. On two cores its followers had failed to join the log within the heartbeat timeout of 500 ms, so these runs use 10 s.
  On the contended host its open-loop p99 was over 400 ms from about 170,000/s on. That may be the generator's fault, so its paced rate is not established.

## Why trades vary

On the contended host, cdc5679d's code carried 390,000, 527,000 and 664,000 trades/s, at 18.9, 14.9 and 12.0 µs. The runner, on other cores, took 5.4, 4.6 and 3.6 µs, so both slowed alike.
The nodes used nearly all their cores each time, and efc0df5e varied as much above. So the host is the likely cause.

## The game's profile

Five lanes of 80,000 players have no hot spot. The largest parts are compressing segments (4.8%), compressing the log (3.8%) and sending (2.6%). Nothing was changed for it.

## Sizing

`real-players` makes about 230,000 deliveries a second, and takes 2.9 cores more than `five-nodes`. `watched-hot-room` makes about 13.5 million on at most 2.7 cores.
