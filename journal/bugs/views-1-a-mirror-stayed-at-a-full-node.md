# views-1: a mirror stayed at a node that had no room for its view

2027-01-02 · outputs and mirrors · current

## How it showed
[Strained seeds](../decisions/simulator.md#strained-seeds) 9,300,000,254 and 9,300,000,622 failed `live`. A viewer got `overloaded` from one lane again and again, and its copy stayed behind.

## Cause
The refusal is right: a lane [bounds its views](../../docs/configuration.md#limits-for-all-callers-together), and nodes may have different budgets. But the simulator's viewer never tried another node.

The Rust and TypeScript clients leave a node at any retryable error of a mirror. The Python and C# clients left it after two seconds of errors, but never for `overloaded`. That is right for a call, which would
wait for the same shard anywhere. A mirror's `overloaded` is about the node alone, so their mirrors could stay behind for good while other nodes had room.

## Fix
The Python and C# clients treat `overloaded` like a mirror's other retryable errors. The simulator's viewer connects anew after `overloaded`, but only [where the refusal can be right](#a-second-opinion). The check `live` and the seeds' plans are unchanged.

## Test
Two scripts in `testing/clients/scripts/mirrors.txt` hold all four clients to leaving such a node. Python and C# fail theirs without the fix. `a_viewer_that_is_turned_away_gets_its_view_from_another_node` runs the two seeds,
which fail with the old viewer.

## Cost
Such a client's calls move to the other node too.

## A second opinion
At first the simulator's viewer left after every `overloaded`, and that was less strict than before. With a planted fault that gave a third of the lanes no room for views, all of the seeds 6700000000..6700000040 passed.
Now a viewer leaves only a node that was given 16 KiB for views, the least that is drawn, and at which another viewer asks for another context. With that, 14 of the 40 fail. The two seeds above still pass.
A refusal that meets both conditions is not judged by the sizes of the views. In its place, a debug build asserts that a lane which is short of room has counted just what its views take.

The Python client ran for 80 s against 1, 3 and 7 stand-in nodes that refused every mirror, with up to 100 mirrors. It opened no more connections than there were nodes, and asked for each mirror once in 2 s.
Its 2,200 calls in each run were sent once and in order, and none took 30 ms. The C# change, which is the same, was only read.
