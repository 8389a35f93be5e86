# Starved lanes handed their shards to starved heirs

2027-01-09 · nodes, moves and balancing · current

**How it showed.** [The respite](../decisions/a-respite-for-a-starved-lane.md) had no script, since the simulator could not keep a lane from its core. Now it can.
Five lanes that were a fifth busy were all cut to a quarter of their time, which is still enough for their own shards. Four shards changed their leader, one lane ended with two, and calls had waited for 5 s when the run ended.

**The cause.** A lane judged its own capacity by its last nine samples, and its heir's by a report of the median of 25. So for two seconds each took its heir to be well. The placer's test had given the heirs a starved load from the start.

**The fix.** A lane reports the capacity of its last nine samples as soon as it has lost 40% of its *busy* time in most of them. To go by all of its time, as the respite does, would miss an heir that has too little work to starve yet.
An heir with next to no work still can't tell, nor can one that begins to starve after the handover.

The script is `no_shard_is_handed_over_when_all_machines_are_starved_at_once`.
