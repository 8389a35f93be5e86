# tally-7: A keeper without its disk counted

2027-01-09 · operators · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A ban and a rule were answered while a minority of the nodes was down. One node that had saved them returned with an empty or old disk, together with that minority, while the other keepers were down. `GET /v1/bans` and `GET /v1/rules` answered 200 with empty lists.

**Cause.** A keeper answers `Consult` as soon as its directory is settled (`crates/lane/src/control/mod.rs`). Any node's gossip settles an empty directory, and a timer settles an old one. Neither shows that the node has again what it once saved.

**Fix.** A keeper counts only while its replica of the root shard is a trusted voter. An empty, old or rebooted one must first rejoin, which takes the other keepers.

The rollback guard knew only of replicas' flushes, so an image from just before a ban would still have been trusted if the root shard was idle. So that replica now flushes a new mark after the directory is saved, and the keeper's receipt waits for it.

**Still open.** A replica rejoins by its shard's messages, but only gossip brings its node the bans. If gossip from every other holder is lost for all that time while the shard's own messages arrive, the node counts without them. A new member is no different. Only a filter in the simulator has shown that.
A rejoined keeper could first read all topics from a majority. But after a blackout all have rejoined, and none can tell which of them has lost something, so that needs a protocol of its own, or the records in the root shard's log.

**Tests.** `tally_keeper_is_wiped`, `tally_keeper_is_rewound`, and the simulator's `keepers::`, in which `a_wiped_keeper_counts_only_once_it_has_the_bans_though_gossip_is_lost` is expected to fail.
`a_rule_outlasts_a_loss_of_power_straight_after_its_answer_and_the_loss_of_the_node_that_took_it` read its list from rebooted keepers, which may have old disks. It now expects a refusal, declares the missing node lost, and then demands the same list.

**Cost.** A ban or a rule takes one more flush. After most of the root shard's machines have rebooted, bans, rules and stored schemas get 503 until that shard has a leader again.
