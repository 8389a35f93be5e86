# known-4, known-5 and known-6: growth, starved networks and many nodes, looked for again

Each had been seen once, in a long or large run at f884216 or before, and had no test. No product code was changed here.

## known-4: memory and disk grew by 4 to 5% late in an hour
**The search.** Seven of the simulator's workloads ran for 100 to 800 s with a retry window of 4 s, and the nodes were then dropped under an allocator that counts. For four of them each block was attributed to
its type. What grew was the history of slow calls, which ends at five minutes; that of moves, which ends at 4,096; and buffers that follow the size of the application's own state. No leak was found.

**Test.** `memory_and_files_level_off_while_players_come_and_go`, in the simulator's `levels.rs`, has a new player and client every 100 ms, who plays, changes shards and is deleted. From 1,600 such visits to 3,200,
neither the lanes' memory nor the files may grow by 10%. They went from 2,755,933 to 2,740,262 bytes and from 1,746,715 to 1,828,979. Both rise for the first two minutes, for which outputs are kept.
With a retry window of ten minutes, which the run does not outlast, the test fails as it should: memory goes from 3.5 to 7.9 MB.

SOAK

## known-5: thousands of sockets on a starved network
While most packets are dropped no bound can hold. What must hold is that clients are served within 10 s of the starvation's end, with no gap.

`starve-clients` ran the `storm` benchmark three times at f931de4a, on a busy machine: 3,000 Rust clients with a socket each, starved for 25 s.

| packets a second, and queue | dropped | longest wait | longest wait once the backlog was served | gaps |
| --- | --- | --- | --- | --- |
| 15,000 and 15,000 | 47% | 26.7 s | 5.1 s | 0 |
| 30,000 and 2,000 | 38% | 10.2 s | 0.5 s | 0 |
| 10,000 and 2,000 | 70% | 31.7 s | 6.2 s | 0 |

The benchmark reports only every 5 s. In the first two runs every call that had been made during the starvation was answered within about 3 s of its end,
and in the third within 8 s. The other three clients were not measured. This has no test in CI, since it needs root, `tc` and 3,000 sockets, and judges time.

## known-6: bystanders wait among hundreds of nodes
**Tests.** The scripts in `many_nodes.rs` have 100 nodes, of which 94 have a room that is called through yet another. The nodes of the world, its regions and three more lose their power in turn, one every 6 s, and
return after 3 s or after 11 s. No call may wait 300 ms, and none waited 20. With one of the called rooms put on a node that dies, both fail as they should.

So the protocols hold no bystander up at that size. The simulator charges nothing for computing or for sockets, so this does not explain the 12 events of 3.2 million that waited on separate machines. That part stays open, with no test.
