# What testers found after b59f42ed, and what the fixes cost

2027-01-10 · testing and measuring · current

All testers were models that had written none of the code that they tried. The machine's load was 60 to 200 on 32 cores, so no record judged waits.

## Finds
| tester's part | judged | found | open |
| --- | --- | --- | --- |
| The core under faults, at b59f42ed | 42 records | veil-1, veil-2 | veil-2 |
| Clients and connectors, at b59f42ed | 3 soaks | plug-1 to plug-6 | plug-4, plug-6, a rest of plug-3 |
| Operators' tools, at b59f42ed | 5 soaks, with 15 backups and 5 rescues | steward-1 to steward-9 | steward-3, steward-6 to steward-8 |
| The binding of follow-ups | 9 records | bond-1 to bond-3, all regressions | bond-2, bond-3 |
| Checkpoints and snapshots | 7 runs | stint-1, a regression | stint-1 |
| Marks and names | 5,159 programs | undo-1, a regression that lost data | none |
| Digests, issuers and late bodies | reading, and single runs | toll-1 and toll-2, regressions | none, since the fix of lead-3 was undone |
| The simulator's fixed seeds, in CI | 1,000 seeds | seed 906, a regression that could lose data | none |

Nobody has tried to break the fixes of the deploy check, of restores, of the clients' search, of shrink-3, dashboard-1 and veil-1, or those of bond-1, undo-1, seed 906 and the straight calls of ledger-3.

The judges of records now excuse a rejection at a lately reused address after any fault or starved lane. That is weaker than the promise, and would hide bond-1 to bond-3. They no longer excuse a wrong receiver.

## Costs
No fix was timed on the main job. Each bug's entry has the details.

| fix | speed | availability | format |
| --- | --- | --- | --- |
| Bound follow-ups | In the simulator a sending to another shard takes 8.0 ms, against 5.7 within one. | A newly silent shard holds replies once, for 100 ms. Follow-ups in doubt are rejected. | Data 11, backups 8 |
| Clocks and revisions in every message | Each read of a table reads the monotonic clock. | After a failover, readers of tables wait up to 2 s for the root. | Peer protocol 33 |
| Checkpoints in instalments | Loading a segment takes two reads. | Nothing is cleaned while all terms stay short. A slow leader keeps its lead for up to 5 s. | Data 11 |
| Snapshots that gain on writes | | Writes are slowed, and with a slow follower for good (stint-1). | |
| Digests in linear time | | A retry across the upgrade gets `expired` if its keys nest very deeply. | |
| Undoing a call on `self` | A few instructions for each. | | |
| The deploy check | | It refuses more builds. | An optional member in stored schemas |
| Restores | One more event for each 128 leftover pages. | Earlier commands' backups are refused. A closed fork's tasks wait. | An optional member in a rescue's header |
| The clients' search | One or two more handshakes a second while nothing serves. | | |

With all of them, the engine and handler take 16,918 instructions for an event of the mix, and 17,563 for a trade. Their bounds, 18,100 and 18,300, were not raised.
