# gateway-2: one player's mirrors took gigabytes

2027-01-02 · outputs and mirrors · current

## How it showed

In `gateway_snapshots_pile_up` one player opens 64 mirrors of a view of 0.3 MB on each of 16 sockets, and stops reading. Before: "memory +1662 MB", against a
limit of 64 MiB. After: "memory +48 MB".

## Cause

Each mirror built its whole snapshot at its first turn, and then sent one message in each round. So all were built before the first had been sent, and none of
that memory was counted.

## Fix

- A connection has one *long* update under way at a time, which is one of several messages. Other mirrors with a long one wait in order, and build theirs when
  their turn comes. Short updates pass. `ViewCache::changes_within` tells which is which without building anything.
- What is unsent counts against the caller's memory at each review. One update counts for half the limit at most, so that an honest player with one very large
  view is not disconnected for it.
- What is built counts against the turn's budget, and `mirror` costs as much as `subscribe`.

## Test

`mirrors::a_connection_has_one_long_update_under_way_at_a_time_and_short_ones_pass_it` in the `node` system tests. Without the fix: "2 began before Some(1) had
ended". Its update is larger than the player's memory limit. No test shows a player being disconnected for unsent updates on several sockets.

## Cost

A long update waits for the connection's earlier long ones. A `mirror` counts as 10 messages and not as one.

## What is left

An update is still a copy and not a cursor, and is counted by its size in messages, which is less than it takes in memory. So a player can hold one update of
the largest view that he may see on each of his sockets until the next review, a second later, and two of them for as long as he keeps reading a little. Mirrors that
he has opened are served also while he is in debt.

## A second opinion

The reproduction passes, with +71 MB. For 25 s one socket at a node of three lanes opened 1,036 mirrors of large and small views that kept changing, ended them at random, reused 215 ids, and was handed over three times.
At each of 86 checks every open mirror answered its `sync` and equalled the stored state. The two new `node` tests passed ten times out of ten on a busy machine.
