# known-5 and known-6: starved networks and many nodes, looked for again

2027-01-02 · testing and measuring · current

Each had been seen once, in a long or large run at f884216 or before, and had no test. No product code was changed here.

## known-5: thousands of sockets on a starved network
While a third or more of all packets are dropped no bound can hold. What must hold is that clients are served within 10 s of the starvation's end, with no gap.

`starve-clients` ran the `storm` benchmark three times at f931de4a, on a busy machine: 3,000 Rust clients with a socket each, starved for 25 s.

| packets a second, and queue | dropped | longest wait | longest wait once the backlog was served | gaps |
| --- | --- | --- | --- | --- |
| 15,000 and 15,000 | 47% | 26.7 s | 5.1 s | 0 |
| 30,000 and 2,000 | 38% | 10.2 s | 0.5 s | 0 |
| 10,000 and 2,000 | 70% | 31.7 s | 6.2 s | 0 |

The benchmark reports only every 5 s. In the first two runs every call that had been made during the starvation was answered within about 3 s of its end,
and in the third within 8 s. The other three clients were not measured. This has no test in CI, since it needs root, `tc` and 3,000 sockets, and judges time. The gap that a starved subscriber can get [has a test](2027-01-02-open-bugs-that-had-no-test.md#those-that-were-seen-in-long-or-large-runs).

## known-6: bystanders wait among hundreds of nodes
**Tests.** The scripts in `many_nodes.rs` have 100 nodes, of which 94 have a room that is called through yet another. The nodes of the world, its regions and three more lose their power in turn, one every 6 s, and
return after 3 s or after 11 s. No call may wait 300 ms, and none waited 20. With one of the called rooms put on a node that dies, both fail as they should.

That is one seed, with balancing off, and the second script does not assert that replicas were replaced. The simulator charges nothing for computing or for sockets, so this does not explain the 12 events of 3.2 million that waited on separate machines. That part stays open, and [a script](2027-01-02-open-bugs-that-had-no-test.md#those-that-were-seen-in-long-or-large-runs) shows one way to such waits.
