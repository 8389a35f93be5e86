# views-1: a mirror stayed at a node that had no room for its view

## How it showed
[Strained seeds](simulator.md#strained-seeds) 9,300,000,254 and 9,300,000,622 failed `live`. A viewer got `overloaded` from one lane again and again, and its copy stayed behind.

## Cause
The refusal is right: a lane [bounds its views](../docs/budgets.md#many-users), and nodes may have different budgets. But the simulator's viewer never tried another node.

The Rust and TypeScript clients leave a node at any retryable error of a mirror. The Python and C# clients left it after two seconds of errors, but never for `overloaded`. That is right for a call, which would
wait for the same shard anywhere. A mirror's `overloaded` is about the node alone, so their mirrors could stay behind for good while other nodes had room.

## Fix
The Python and C# clients treat `overloaded` like a mirror's other retryable errors. The simulator's viewer connects anew after `overloaded`, and after no other error. The check `live` and the seeds' plans are unchanged.

## Test
Two scripts in `testing/clients/scripts/mirrors.txt` hold all four clients to leaving such a node. Python and C# fail theirs without the fix. `a_viewer_that_is_turned_away_gets_its_view_from_another_node` runs the two seeds,
which fail with the old viewer.

## Cost
Such a client's calls move to the other node too. A run in which one lane wrongly has no room for a view now passes, as long as another lane has.
