# Reconnect storms

2027-01-01 · authors and clients · current

**Problem.** With [20,000 sockets over a starved network](../runs/2027-01-01-separate-machines.md#twenty-thousand-sockets-not-fixed), clients dropped and
reconnected in waves, and subscribers were told of gaps that we could not show to be allowed.

**How it was reproduced.** `emberfall/play/scripts/starve-clients` limits the packets between clients and five local nodes, and leaves the nodes' own traffic
alone. Under it ran the scenario runner, with a fifth of `peak.toml` and a socket for each of 4,000 players, and
`cargo bench -p emberfall --bench storm`, with 3,000 Rust clients. Other work shared the machine, so small differences mean nothing.
Counts of dials include 5,000 to 13,000 for the start and the end of a run.

**The first wrong guess** was that the waves came from the Rust client's pings. The runner does not use that client. It has connections
of its own, gives a handshake one second, which is when TCP first repeats a lost SYN, and then dials again at once. But the Rust client,
once measured, collapsed too.

## The gaps
At 15,000 packets/s for 45 s, the runner's subscribers got 766 gaps. Each came after more than 10 s without an output, so they look like
the allowed kind: those subscribers were locked out for longer than the 30 s that were kept. Reading found three real faults all the same,
and each has a test that failed first.

1. **A subscriber's 10 s begin when its connection breaks,** but outputs aged from when they were emitted. One whose outputs had been
   stuck in buffers for over 20 s could resume in time and get a gap.
2. **The gateway fetched for whoever was least behind.** While others kept resuming, the one furthest behind got nothing, on a healthy
   connection, until its outputs were gone. And a crowd at 200 different places took a round trip for each. Subscribers now take turns,
   and the first answer to a resumption already brings outputs.
3. **A crowd at one place was served in one turn:** 500 subscribers who lacked 1,000 outputs made 500,000 messages. A feed now gives
   about 8,192 to those who are behind. We expected that to show in a room of 3,000 that is cut off for 5 s. It did not: 82 MB a node
   before and 90 after, and no election in either.

For the first, the options were:

| option | why not |
| --- | --- |
| Keep 65,536 outputs of every watched context, however old | An estimated 4 MB for an ordinary room, which every move and repair would carry. |
| Keep what the gateways' cursors still need | A cursor says what was written to a socket. The buffers behind it hold minutes of an ordinary room. |
| Have the node ping subscribers, and keep what no pong has confirmed | Exact, but more packets, a new format between nodes, and any player could pin outputs. |
| **Chosen:** keep 65,536 for 2 minutes while watched | A subscriber more than 110 s behind can still get a gap. It keeps four times the outputs of a watched room; what that costs a move was not measured. |

The same run then had **no gap**, with the runner's behaviour unchanged.

## The waves
The benchmark offers 2,250 events/s, and is starved for 25 s in two ways. *Deep* is 15,000 packets/s behind a queue of a second, and
*lossy* is 30,000 behind a queue of 67 ms. The figures are for the 5 s that end about 20 s into the starvation.

| client | deep: replies/s | dials | lossy: wait p50; p99, s | dials |
| --- | --- | --- | --- | --- |
| as it was | 0 and 0 | 82,778 and 82,448 | 2.9; 14.2 and 1.2; 14.0 | 19,185 and 64,616 |
| 1. fewer pings and dials, and more patience after a futile move or a slow handshake | 1,109 | 47,099 | 0.1; 3.5 | 17,541 |
| 2. fewer pings and dials, and a silent connection kept until another works | 2,198 | 27,964 | 0.3; 5.6 | 28,025 |
| 3. as 2, with patience after a futile move | 2,201 | 36,076 | 0.3; 5.6 | 21,605 |
| 4. as 3, and patience puts off pings too | 2,157 | 33,633 | 0.2; 2.5 | 17,942 |
| **chosen:** as 4, but a slow handshake counts only after a silence | 2,134 | 28,632 | 0.2; 11.5 | 20,839 |

[The protocol](../../docs/protocol.md#leaving-a-silent-node) lists the rules. The TypeScript client has the same, and was not measured.

- **We expected patience to be the cure.** But a client gains patience only by losing a connection, and on a starved network it may
  not get another: in one run, 27,000 of 54,000 dials ran out of time. Keeping the old connection is what ended the collapse, and it costs a
  failover nothing, since no call could go anywhere before the new one is open.
- **Hedged dials fed the storm.** A client without a home dialled another node every 200 ms, and kept and pinged all that answered.
- **Patience made a failover slow.** On a very busy machine, a pause of a node cost 4.6 s against the old client's 2.8. We put that down to
  slow first handshakes, which counted as strain. Hence the last row.

## Failover
| | before | after |
| --- | --- | --- |
| The benchmark, `--fault kill`: longest wait, ms | 82 | 74 |
| `--fault pause`, two runs: p99 of those 5 s; longest wait | 709; 933 and 741; 1,099 | 884; 1,007 and 886; 1,010 |
| The first 80 s of `failures.toml`: longest wait in the kill; in the cut | 57; 647 | 52; 635 |
| The runner with 15,000 sockets, and a kill of a node with about 3,000: longest wait | 442 | 361 |
| … the most that a survivor's memory grew in 6 s, MB | 22 | 20 |

The benchmark's kills and pauses led to one election each, for the lost shard. The pause's p99 is worse, presumably since an idle client
now learns of it later, often only with its next call. One that only listens takes 1.8 s to notice, not 1.

## Not fixed
- **The tail.** While a third or more of all packets are dropped, some clients wait as long as the starvation lasts, and up to 28 s in all.
- **The runner still storms:** 200,000 dials in a minute. Allowing its sockets 5 s of silence, as a trial, cut that to 38,000, but 108 calls
  were then never answered. The likely cause is TCP's backoff: in a repeat, 34 sockets still waited to send again 15 s after the
  starvation, some with timeouts of nearly 30 s. Such a socket hears outputs and so is not silent, and only our clients give a call a
  deadline. The runner stays as it is, a harsher client than ours.
- None of this has been run on separate machines.
