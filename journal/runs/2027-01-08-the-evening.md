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
