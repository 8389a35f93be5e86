# tally-7: A keeper without its disk counted

2027-01-09 · operators · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A ban and a rule were answered while a minority of the nodes was down. One node that had saved them returned with an empty or old disk, together with that minority, while the other keepers were down. `GET /v1/bans` and `GET /v1/rules` answered 200 with empty lists.

**Cause.** A keeper answers `Consult` as soon as its directory is settled (`crates/lane/src/control/mod.rs`). Any node's gossip settles an empty directory, and a timer settles an old one. Neither shows that the node has again what it once saved.

**Fix.** Not fixed.

**Tests.** `tally_keeper_is_wiped` and `tally_keeper_is_rewound`, expected to fail. In their controls the node keeps its disk.

**Cost.** None yet.
