# Only the owner's word confirms a copy

2027-01-10 · names and shared tables · current

## The problem

Six bugs had an event rest on a copy that was behind: an entry of the directory of names, a forwarding address, a shared table, or a shard's clock.
Each took the passing of time or a dead end for a confirmation, or dropped the clock on the way.

## The clock and the revision

| option | outcome |
| --- | --- |
| Add the clock to the messages of tables, and to `Prepare` | Ends the two finds, and the next kind of message forgets it again. |
| **Make it part of the sender** | Chosen. A message can't be handed to an engine without it. The revision of the tables goes the same way, so three messages lost their own field for it. |

## A table after an outage

A shard can't tell a dead root from one that publishes without it. So either readers need the root, or a shard that hears from nobody may read a replaced table. The manual promises the first, and now says the second.

| option | outcome |
| --- | --- |
| A lease of 3 s from each answered question, renewed while the root is silent | Built first. A new leader of the root's shard must then wait 3 s for unknown shards before any revision takes effect, in place of 1 s. A script showed that delay. And the lease did nothing for a shard that runs, which goes on whether or not it is answered. |
| **Doubt after a gap in asking** | Chosen. Only a shard that has not asked for a second, or has just found the root again, has readers wait. A root that is silent stops no running shard. |

## A diverted parcel

| option | outcome |
| --- | --- |
| End the run at the `attach`, and start over with the true address | An event that diverts n parcels would run n + 1 times. And if a callee's error undoes the `attach`, and the parcel then goes to a third place, no single address is true, so the runs need not end. Only reasoned. |
| **Let the search follow the run's diversions** | Chosen. The search is the only reader of a forwarding address whose answer a handler sees, and the list is undone with the writes. |

## Forwarding addresses

| option | outcome |
| --- | --- |
| Only make the search wait | Leaves follow-ups and clients, who go by the same entry. |
| Hold all of a shard's forwarding addresses at its oldest pending change | One bucket that is down would keep all of them, and the sender may be on another shard. |
| Hold one while its owner has anything for its bucket | A busy owner always has, so its addresses might never be forgotten. |
| **Hold one while that is overdue** | Chosen. The follow-up is overdue if it has waited for between an eighth and a quarter of a retry window, or its event's date is that old. |

Each forwarding address is held by its own change. That is enough for whoever tries all of an entry's paths, since the trail from the latest change that the directory has heard of is whole.
