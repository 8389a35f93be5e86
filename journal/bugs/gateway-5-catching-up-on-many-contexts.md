# gateway-5: a subscriber that was behind on many contexts was disconnected for ever

2027-01-02 · outputs and mirrors · current

## How it showed

`gateway_catching_up_overflows` resumes 100 subscriptions on one socket, each 16,000 outputs behind. Before: "disconnected 5 times, after
[0, 0, 0, 0, 0] outputs". The outputs expire meanwhile, so they are lost in the end. After: "disconnected 0 times; 0 of 100 subscriptions are still behind".

## Cause

Each topic asked for its own feed of 256 KiB, one commit released them all, and the gateway handed them all to the connection in one turn. It learns of
congestion only when the turn is flushed. The buffer so passed its bound of 64 MiB, the socket was dropped with nothing sent, and the next try was the same.

## Fix

- A connection gets about 2 MiB of outputs in a turn, live ones included (`ClientOutbox::send_outputs`). The rest stays behind its cursor and is asked for again.
- A `Watch` says how many others are being read for the same connection in that poll (`rivals`), and the shard divides the feed's size by one more than that.
  The reads for `n` contexts so come to about 256 KiB × ln `n`, and at least one output each, where they came to 256 KiB × `n`.

We considered letting only a few of a connection's topics ask at a time. Then a server that resumes 100,000 subscriptions would need thousands of round trips
before the last was confirmed, and one silent shard would hold up the others' topics.

## Test

`gateway::subscriptions::tests::one_far_behind_on_many_contexts_gets_all_outputs_and_few_in_any_turn` in `loom-lane`. Without the fix: "one turn has 20100 messages".
It plays the shard by hand, so the shard's use of `rivals` is exercised only by the reproduction.

## Cost

`Watch`, a message between nodes, has a new field. Delivering a feed costs one more hash look-up for each subscriber. Speed was not measured.

## A second opinion

The reproduction passes. With **large single outputs** nothing was lost, but the work grew with the square of the number of contexts: every answer has one output at least, and all but 2 MiB of each round were thrown away.
For 600 contexts with one output of 500 KB each, catching up took 14 to 20 s on a busy machine.

A poll now stops asking for a connection once the first outputs of the last answers add up to a turn's worth. `large_outputs_of_many_contexts_are_not_read_again_and_again` read 4,100 outputs for 200 before.
The same case now takes 6 to 10 s. The first question and each second's renewal still read an output of every context, so the node's memory rose by 280 to 790 MB, where it rose by 280 to 550.
