# gateway-7: long live updates were charged to the player who watched

2027-01-02 · outputs and mirrors · current

## How it showed

In `gateway_changes_are_charged` a player only reads and pings, while a server changes 200 KB of the view 20 times a second. Before: "a ping waited 9.7 s,
and he was disconnected with `overloaded`". After: "in 40 s he read 159935 changes, a ping waited 0.0 s, and he was not disconnected".

## Cause

The connection guessed from a message whether it was part of a snapshot, and took any message without a stamp for one. That is every message of a long update
but its last.

## Fix

The gateway says what the client has asked for: `Driver::note_first_update`, with the size of a mirror's first update. Nothing else of a mirror is charged,
not even the snapshot after a handover to another lane. It is charged whole when it is built, so ending the mirror after one message saves nothing.

## Test

`mirrors::first_updates_count_against_the_rate_and_live_ones_do_not_however_long` in the `node` system tests. Without the fix the player was refused with 429
after a live update.

## Cost

None in format. A large first update puts its player in debt at once, for 5 s at most, where it did so message by message.

## A second opinion

The reproduction passes. A player can get uncharged snapshots by calling contexts of another lane until his connection is handed over: three handovers in 25 s brought 32.
That was left at first, since charging them would stall honest players.

## Snapshots after a handover

Those are charged now: a mirror's first update *at each lane* counts. So that this stalls no honest player, his connection is handed over only if he can pay for the memory that his mirrors' views take,
and keep half of his burst. That memory is usually several times the snapshots. Otherwise the connection stays, and its calls go on taking a hop between lanes, which is the cost. Servers have no rate, and are always handed over.

The tests are `the_snapshot_after_a_handover_is_charged` in the lane, and `mirrors::a_connection_is_handed_over_only_if_its_rate_can_spare_the_snapshots` in the `node` system tests, with a control beside it.

A second reading of this found no fault. Only opening a mirror and a handover charge an update, so neither a failover nor a move does, and a connection that can't spare its snapshots is read again at once.
The system test fails if every connection is handed over.
