# The node: one loop for each lane, and a front for everything slow

2027-01-01 · nodes and the cluster · replaced in part by [One loop for each lane](one-loop-for-each-lane.md)

**The problem.** A lane must spend its core on events, not on wakeups and system calls; hold 100,000 WebSockets at
20 KB each; and cost under 1% of a core and 40 MB when idle.

All figures are from a shared 32-core virtual machine with a load average of 55 to 140. Sizes and shares of CPU hold
up under that. Latencies and peak rates do not.

## Options

- **A tokio runtime for each lane, with a task for each socket** (the first design). Its timer rounds to a millisecond, and a
  task can't be told "read only this much, then let the lane turn". Not built, so not measured.
- **`mio` for everything.** HTTP, DNS and TLS handshakes would be written by hand, on the events' own core.
- **Both (chosen).** A lane's thread is a plain `mio` loop over established sockets. A tokio *front* accepts, dials,
  shakes hands and speaks HTTP, and then hands the bare socket to a lane with its TLS session. The price is two
  thread hops for an HTTP call (not measured).

`tungstenite`'s connection keeps each buffer at the largest size that it ever had, and copies each message. We use only
its header codec and handshake, read into one buffer for each lane, and encode replies in the send buffer. That was
decided from its source; its connection type was not measured.

One lane owns the link to each peer, and other lanes post to it. A shared, locked link would save that hop, but make a
write for each lane and peer instead of one for each peer. Known cost: a lane that is slow delays the other lanes'
packets to its peers.

Two nodes often dial each other at once. Closing the loser drops the packets already written to it, so a link is
*retired* instead: both ends say goodbye and read on. That also lets an end without a goodbye mean "dial now, and see
whether the port refuses".

## Numbers

`cargo bench -p loom-system-tests --bench footprint`. The hard limit of 20,000 open files allowed 17,936 sockets, so **100,000 were not
tried**. Memory is the process's; the kernel's socket buffers are not counted.

| | insecure | TLS and tokens |
| --- | --- | --- |
| idle node of five: share of a core, three runs | 0.40 to 0.80% | 0.50 to 1.00% |
| idle node of five: memory | 10.4 to 11.3 MB | 13.4 to 14.4 MB |
| one subscribed WebSocket | 0.9 to 1.3 KB | 9.0 to 9.3 KB |
| a lone node with 17,936 idle sockets | 0.4 to 0.5% | 0.4 to 0.7% |

Of an idle node's 0.69%, the lane took 0.65% (82 wakeups and 86 packets each way a second, of which 4 wakeups are the
node's own), and the watchdog 0.04%. The margin is thin, and the lever is the rate of heartbeats.

Under `perf`, in `trade.toml` at a fifth of its rate, functions of this crate, `mio` and the checksum took 0.8% of the
nodes' CPU, and the codecs 1.3%. In `peak.toml`, whose batches are small, 2.5% and 0.7%. Time in the kernel is not in
those figures.

## What we got wrong, and what is open

- **Only reads had a budget.** One output to 17,936 subscribers was written in one turn, and the last arrived after
  330 ms. At 100,000 that would outlast an election timeout. A turn now writes to 512 sockets. The slowest ping then
  still took 168 to 246 ms, since its pong queued behind the crowd; with pongs first it takes 15 to 24 ms.
- **Pacing is not shown to help.** A busy lane leaves up to `--gather-us` (1,000) between turns. In `peak.toml`, three
  runs each gave 83, 109 and 83 µs of CPU an event with no gap, 80, 128 and 121 with 1 ms, and 114, 123 and 63 with
  3 ms. The machine's other load decided that, since starving a process batches its work too. The default is a guess
  until it is measured on a quiet machine.
