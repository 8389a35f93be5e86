# ledger-4 and ledger-5: messages between shards that carried no clock

2027-01-10 · stamps · current

## How it showed
A model that judged clients' records restarted the nodes of idle shards. An event then read a table at a stamp 5 s below that of its publishing. And an event across shards starved for as long as players of two such shards kept a value busy.

## Cause
A new leader goes on from the last clock that was logged, so a shard loses its idle time. Each kind of message carried the clock only if somebody had thought of it. Those of shared tables and `Prepare` did not, so a lagging shard's events had lower stamps, and were always the older.

## Fix
`Incoming::Shard` can't be made without a `Sender`, which has the clock and the revision in effect. The lane reads it when a message leaves, and `Engine::handle` catches up before it looks at the message.

## Cost
About 15 bytes in each message between shards, and a new version of the peer protocol. Clocks leap more often, which made [quiet-8](b59f42ed-quiet-8-a-leap-ages-the-ends.md) urgent.

## Test
`a_shard_that_has_lost_its_idle_time_reads_a_table_at_a_later_stamp_than_its_publishing` in the scripts, and the checks `ledger_table_is_read_too_early_after_a_handover` and `ledger_event_starves_after_a_rolling_restart`.

Two scripts no longer reached their cases, and were given a further step, with the same assertions. `only_events_that_do_not_conflict_have_stamps_against_real_time` now restarts two idle leaders, since clocks otherwise stay in step. `the_later_of_two_overlapping_events_at_a_context_sees_no_older_revision` now holds all messages to the coordinator, since each would tell it of the later revision.
