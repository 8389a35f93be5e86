# Checking hundreds of millions of events, and a runner that knows its limits

2027-01-01 · testing and measuring · current

**The problem.** Two minutes at 2 million events/s are 240 million events. The checker took 250 to 400 bytes for each, so it
followed only as many regions as fitted in 25 million. A run in parts had no verdict until every history had been copied to one machine.

## The checker

**Options.** Only the last was built. The sizes are by arithmetic.

1. *Stream in stamp order, with a few words for each cell.* Conflicts all point forward in that order, but a client's order need not.
   Each such edge could take another pass.
2. *Partition by region.* Far travel and the world's events join all regions, and a hot room is one partition.
3. *Pack the records, and keep the whole graph.* About 180 bytes an event, or 43 GB.
4. *Pack the records, and leave out of the graph what real time implies.* Every check keeps its algorithm and its tests.

A record is a row of variable-length numbers, and is unpacked when a check wants it. An edge is left out if its first event
ended before the second was sent. With several clocks the gap must be *twice* their margin: with one margin, a path that breaks
one machine's exact clock could be cut into two that each pass. The same rule keeps short the lists of readers that wait for a writer.
A player's count of an item is followed only if some rejected trade read it, since the ledger orders all other trades.

**That it is as strict.** The tests that each break one promise are unchanged. A new one judges 1,000 damaged histories, of one to three machines,
with the abridged graph and with the full one, and demands the same verdict. Others put a wrong reply at every place in a batch, hide a late
read among 3,000, and have two machines check their shares apart. The *count* of violations of order may be lower than before.

**Measured** once, on a virtual machine of 8 cores, with a made-up trade benchmark (`emberfall/check/src/tests/large.rs`): 240 million events,
a fault, a move, and one stale trade, which was found. The check took **566 s and at most 22 GB**, of which the history was about 10. Compilers ran
beside it for most of that time, and it used about 2,000 s of CPU, so it can't take under 4 minutes there. The model runs on one core. Its
misses of the cache were expected to be the cost, but once its players were fetched ahead it was about a tenth, and the table of cells over half.
No history of this size has come from a real cluster, and none with the game's mix or millions of players.

## The runner

Arguments and the commonest results now skip `serde`, sending allocates nothing, and a busy thread explains only a sample of its slow events.
Against `examples/echo.rs`, which shared the same 8 cores, offering 2.5 million trades/s for 3 to 10 s, once each:

| build | recording | binary: µs an event; lag | JSON: µs an event; events/s |
| --- | --- | --- | --- |
| before | no | 1.5; none | 2.7; 1.76 million |
| after, but reading results with `serde` | no | 1.4; none | 2.4; 1.91 million |
| the same | yes | 1.9; p99 8.6 ms | 2.9; 1.66 million |
| after, profile-guided | yes | **1.3; none** | **1.8; 2.39 million**, lagging |

So the aim of 1 µs was missed, and JSON at this rate is not shown. The guess was that encoding was the cost, and removing it gained 7%.
What is left is flat: misses of the cache in drawing a player and finding its client take a fifth. Against real nodes at 200,000 events/s an event cost 3.1 µs.

To say when it is the limit, each thread reads its own CPU clock every second, and counts the time that it chose to wait. The rest of the
second it was kept from running. This needs nothing of the kernel's scheduler. The rule for the network has been tested only on made-up figures.

## Parts

A part can't judge its rooms from its own history, since others bring players in and set the tax. It could learn that from the rooms' outputs, but
that adds load, and trusts what is being checked. So the parts connect to each other, which they must for travellers anyway, and in the
end swap the few events that crossed. A travelling player gets another client on the new machine, so that each client's times are of one clock.
[`scenarios.md`](../../emberfall/scenarios.md#a-running-cluster-and-several-load-machines) lists what a part judges alone. It has run only as two parts on one machine.

A fault that is made from outside is heard of too late to ask what the node hosted, so the runner lists all hosts each second. A room
whose host differs between the listings around the fault is excused too, since it may have passed through the node.
