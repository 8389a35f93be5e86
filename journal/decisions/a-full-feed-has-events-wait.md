# A full feed has its events wait

2027-01-10 · authoring · current

## The problem
A shard that had 128 MiB on its way to a feed dropped further facts, and only counted them. That lost confirmed data without any mistake: 140 events of 1 MB were all confirmed while their feed was out of reach. At 100 bytes a record and 50,000 a second, the room lasts for 27 s.

## The options
| option | verdict |
| --- | --- |
| Keep all, until the disk is full | The facts are cells of a resident page, so memory ends first, and all of the shard's events with it. |
| Park the job until there is room | It keeps its locks, perhaps on the feed's own shard, for as long as an outage lasts. |
| Reject the event, as for `PENDING_FOLLOW_UP_BYTES` | A timer would become a dead letter, and a payment would fail for good, because of an outage elsewhere. |
| **Refuse the run at its `push`** | Chosen. Calls get `unavailable`, and all other events are postponed, by the path that held work already takes. The cost is one look into a set that is nearly always empty. |

`Fact::MAY_BE_DROPPED` keeps the old behaviour for telemetry, where play matters more.

## Where it meets other features
- **The bound is on admission.** An open intent, the rest of a batch and a carrier that a move brings have passed the check, and can't be refused. They could take a carrier's page past what a restore loads, so a full carrier gets a successor.
- **A new leader** knows nothing of the spool, and may choose another carrier. It counts each carrier as the index of senders yields it, and so does the target of a move. The sum is for the shard.
- **No deadlock.** An append records no fact, and a refused run holds nothing. So a feed also drains on the shard that is full.
- **A restore** runs owners' upgrades before it wakes the carriers. If those counted, an upgrade that records would wait for the restore, and the restore for it. Dormant carriers don't count. Nor do dead letters, which only an operator removes.

## What failed
The first version opened each carrier of a full feed at every turn, to see whether it had drained. Where memory was short the page was evicted in between, so each turn read 128 MiB, and a script took minutes.
A page that is not in memory has not changed, and is now left alone. That version also counted a moved carrier while it was still arriving, and so not at all.

## Tests
The scripts in `full_feeds.rs` failed first, since no event was refused. They cover a call, an event across shards, a timer, a follow-up, a restart, a move, and a feed that comes to the full shard.
