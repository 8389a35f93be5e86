# narrow-6, narrow-8: a move's reported pause, and moves during an upgrade

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model found it by reading. In the simulator, a move kept a traveller waiting for 150 ms, and reported 9 ms.

## Cause
The pause counted from the freeze. Events across shards are kept out sooner, while open intents end and the target stores the seal.

## Fix
It counts from the start of the last drain. If a drain that was given up lasted longer, that one is reported.

## Test
`a_moves_reported_pause_includes_the_time_for_which_it_keeps_events_across_shards_out`, which failed first.

## Cost
No move is slower, but checks that read `pause_ms` are stricter. In busy evenings, moves for load had reported 59 to 143 ms at p99. On another machine they now reported 100 to 268 ms.

## narrow-8 was out of date
The manual said that no context moves while `loom upgrade` lists them. That command reads a backup's snapshot, which holds moves off only between the two steps of its cut.
`contexts_move_while_a_backup_is_open` shows that. Only the documents were changed, and the command itself was not run beside a move.
