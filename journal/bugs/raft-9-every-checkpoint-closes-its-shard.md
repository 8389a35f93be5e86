# raft-9: a leader stops all events for most of each checkpoint

2027-01-02 · replication · current

## How it showed

Seven seeds of `loom-sim 7000050000..7000052000` failed `waits`: 7000050030, 7000050637, 7000050781, 7000051136, 7000051319, 7000051419 and 7000051480.
In each, an event across shards had no outcome within 10 s. All have 4 KiB of memory for tails.

## Cause

A leader ran no events once its tail had outgrown its memory during a checkpoint, and nothing bounded the checkpoint. So each shard was closed for 72 to
97% of the time. An event across shards is run again at its coordinator after each answer. It could not be while that shard was closed, so it ran out
of time and started over.

## Fix

- A tail that has outgrown its memory only stops events from *starting*. Those that have begun, and moves, go on. They are few, and others wait for them.
  Everything stops only at three times the checkpoint's size.
- The pages that a checkpoint writes whole are bounded by what the writes of one period can pay for: eight times its bytes for the engine's pages, and as much for
  the store's. So at real sizes a checkpoint ends before its tail is full. See [disk-7](disk-7-raft-3-checkpoint-does-not-fit.md).

## Attempts that failed

With the bound on the checkpoint alone, two of the seven seeds still failed. With a tail eight times as long as well, one did. With no bound from memory
at all, none did, but a checkpoint that is slower than the writes could then let each tail be three times the last.

## Test

`events_across_shards_end_while_every_leader_waits_for_its_checkpoint` runs the seven seeds, which all fail at f884216. With the fix, no seed of the
whole range failed `waits`. One failed `leftovers`, which is [raft-11](raft-11-snapshots-paced-on-an-idle-lane.md).

## Cost

A tail can pass its share of memory by what the events that have begun still write.

## A second opinion

The seven seeds still pass, and so did 400 fresh ones.
