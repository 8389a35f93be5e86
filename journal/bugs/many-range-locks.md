# Many range locks took quadratic time

2027-01-08 · authoring · current

A page kept its range locks in one list. That suited locks on whole fields, of which an event has a few. But an event gets a lock for each `starting_with` in a loop,
and for each `first` while it drains a queue, since those stretches overlap and so were not joined. Each access and each release then went through the whole list.

Only branches and events that have waited hold locks, so the same handler was fast on one shard. Across shards, an event that searched and drained 50,000 entries
had not ended after 55 s of processor time, in the test profile. Its lane does nothing else meanwhile.

Each holder's stretches are now a sorted set, which is released at once. A run also locks only what its latest stretches lack, or each `first` would pass over the locks on all
the entries taken before. The same test takes 1 s. The two changes were not measured apart. One interval tree for all holders was not built: it would only spare a write one search for each open reader.

The test is `an_event_across_shards_may_read_very_many_stretches`. It has no limit on time, so a relapse shows as a test that takes minutes.

`rev().skip(n)` read every entry that it passed, against its documentation. `entries_are_skipped_unread_from_either_end` first failed at `EVENT_STEPS`.
