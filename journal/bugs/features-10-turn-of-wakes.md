# features-10: a restore woke too many timers in one turn

2027-01-02 · backup and restore · current

## How it showed

A backup of 128 contexts with 20,000 timers each was restored into three nodes, which then held election after election.

| reproduction | before | after |
| --- | --- | --- |
| `features_turn_of_wakes` | fails: 58 new terms; error: the restore stopped halfway, so start it again in a new cluster: /region:eu/town:t0 | passes: 0 new terms; Restored / with 129 contexts, as of 2027-01-02T04:38:53Z. |

## Cause

One `WAKE` named 128 contexts, and indexed all their timers in one turn. That took longer than a leader may be silent, and the next leader ran the same call.

## Fix

`WAKE` stops once the pages that it has woken have 256 KiB, and gives back the other positions, which the command sends again as it does those of other shards. A context is woken whole, so
the longest turn indexes about as many timers as one event may set.

## Test

`one_event_wakes_only_so_many_timers` in `crates/runtime/tests/api/restores.rs`. It fails without the fix.

## Cost

A restore of large contexts takes more events.

## A second opinion

The change was read, and its test passes. The reproduction counts elections, and was not run again on a machine that was too busy for that.
