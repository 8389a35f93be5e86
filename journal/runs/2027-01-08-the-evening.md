# The whole evening on separate machines

2027-01-08 · runs · current

## The question

One machine of 32 cores can't carry 1.5 million events/s at today's cost of about 39 µs each, so it can't show what fails at that load.
Do twelve machines of eight cores carry `evening.toml`? If not, what gives way first: the processors, the packets, the disks of 8 GiB, the balancer, or recovery?
Twelve machines for nodes and four for the load are the smallest cluster that can tell, since the load needs about 60 cores and two machines fail at once.

## The first attempt, at 3f082dfc

It played the first 70 s, with TLS and tokens, and without faults, watchers or a backup. The hosts withheld 0 to 44% of a machine's time. The floor's p99 was 80 to 110 ms, with 24 client sockets a node.

The cluster answered 1.49 million events/s, but the p99 was 1 s in the first window, and 13 s once the festival rose. `waits` and `moves` failed. No answer was wrong.

- An event took 29 µs on its lane, 3 to 5 in side jobs, 2 in the log's writer and 2 in the page writer. The kernel's threads and the tunnels took 13 more.
- Lanes waited for a core as long as they ran: see [pinned lanes](../decisions/pinned-lanes.md).
- Every shard made a checkpoint each second for want of disk, with half of the disk free. An event wrote five pages and 1,580 bytes.
- The balancer made 1,720 moves, with a pause of 658 ms at p99. A machine that had 56% of its time kept 90% of the mean load, and the festival's node was flooded while others had room.

## With faults

Later attempts had six load machines, for the crowd's 1.4 GB/s. Each is one run, on a new set of machines, with TLS and tokens and without a profile. The checker followed as many regions as 8 to 30 million events a load machine allow.
The world's node lost power at 100 s, at the festival's peak, and started again at 120 s. Another was frozen from 180 to 190 s. Two more were cut off at 220 s, lost power, and returned at 240 s.
So the first fault did not hit the festival's own node, as the scenario has it on one machine.

Each cell is the worst p99 of 10 s at any load machine that reported, in ms. The first load machine, which plays the main stage, never finished its check in time, so its figures are mostly missing.

| build | load | the floor | before 60 s | the festival | one lost | one frozen | two lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 08598a58, without link-time optimization | 0.7 | 505 to 1,119 | 471 | 737 | 28,312 | 8,651 | 39,846 |
| 0686d046 with paced repair, likewise; from two machines' lines of progress | 1 | 51 to 93 | 320 | 803 | collapsed | | never caught up |
| 7cf1e448 with the first versions of yielding repair and of links that last | 1 | 45 to 73 | 89 | 7,733 | 35,127, and events left unsent | 1,802 | 7,602 |

Every check that finished found all answers right, and `waits`, `bystanders` and `moves` broken.

- **The first run** showed repair at up to 520 MB/s, and a balancer that made 31,000 moves among machines that were equally busy.
- **The second** carried the festival, the crowd and the backup with about 400 moves. After the first fault the survivors served 1.6 million events/s for 10 s, and 1.3 million once repair began.
  Disks filled 118 times, 83 leaders handed over for slow disks, and clients left nodes that were only slow.
- **The third** kept its rate through every fault, with a median of 21 to 215 ms, and was back near the floor after each. Machines were 15 to 34% idle, and lanes took 18 µs an event.
  What is left is local. A few lanes fall behind at the festival's peak, probably those that also serve the crowd on a machine with 30 to 40% of steal, and some calls then wait for half a minute.
  Repair still began after 10 s, since the machines did not count as busy, and disks still filled 22 times. Two lost machines' 16 shards went to only four others.

Some events of the first run were never answered, and I suspected a lost call. But the runner's thread for the main stage was at its limit. A later profile had a third of its time in handling broken links, each of which made it scan its whole backlog.
The checker took minutes where one room had a large backlog, since it judged each holder again for each waiting event. It now does so once for a disturbance.

## The whole evening, at 48a8b275

The same faults were played, and all six load machines finished. The floor had 87 to 148 ms, and hosts withheld up to 58% of a machine's time. The nodes ran as root, so their logs' threads had priority.
The cluster answered 1.58 million events/s at 26 µs each, on 41 cores. The festival's region spread over all twelve nodes, and folded back onto one. The backup took 37 s.

| | worst p99 of 10 s | bystanders' worst p99 of 1 s, at the first load machine |
| --- | --- | --- |
| before any fault | 778 ms; 85 to 219 in eight windows of ten | |
| one machine loses power at the peak | 1,376 ms, and 5,571 in the next window | 3,834 ms |
| one is frozen | 524 ms | 487 ms |
| two are lost | 5,308 ms | 2,359 ms |

63 million of the 425 million events were checked exactly, and 1.5 billion deliveries. All were right. `waits` broke with 14.3 s, and so did `bystanders` and `moves`. The runner left 13,539 events unsent, since their players had 256 open.

- The worst window is the one in which repair begins. The cause was not traced.
- Two lost machines' shards fall on few heirs, and a shard whose heir is lost too starts cold.
- The runner bears a slow lane for longer than the Rust client does, so real clients may fare worse.

## Past the retry window

The question: at the whole peak, do the p99, the memory and the disks level off once records begin to expire, after ten minutes? One machine can't carry that load.

They do not, within 15 minutes. The third build above played `full-peak.toml` on its machines, with at most eight calls open for a player, which left 2,481 events unsent. Every load machine's check passed, for the few regions that it followed.
The p99 of 10 s was mostly 40 to 110 ms, and 471 at worst. It rose to 344 in the last window.

| from second | 30 | 300 | 580 | 850 |
| --- | --- | --- | --- | --- |
| bytes written for an event | 860 | 1,190 | 1,510 | 1,950 |
| checkpoints a second, all for want of disk | 13 | 19 | 23 | 27 |
| GB left of the disks' budgets | 65 | 51 | 46 | 42 |
| one node's memory, in GB | 2.4 | 2.9 | 3.2 | 3.9 |

The likely cause is what travels leave behind. A fuller disk means shorter periods and more cleaning. Lanes took about five more cores around seconds 590 to 640, probably for the sweep, with little effect on the p99.
