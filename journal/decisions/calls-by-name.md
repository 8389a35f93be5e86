# Calls by name, and some paper cuts

2027-01-08 · authoring · current

## Calls by name

A character's path changes when it travels, and only clients could look a name up. An account needed about 40 lines to keep track of its characters.

`cx.named` reads the directory's entry and follows the forwarding addresses, as cells of the event. So the answer holds at the event's stamp, and nothing new is stored.
Only the root's events have it, as only the root owns whatever it may find.

Clients take `KIND:NAME` wherever they take a call's path. They find it once, remember the path, and find it again when it is gone.
Resolving names in the gateway was not built: a retry must reach the context that has its record, so the client has to know the path anyway.

These medians of 90, in ms, were taken [as those of presence were](presence.md#figures).

| names | a client's call by path | by name, at first | by name again | `cx.owned` | `cx.named` |
| --- | --- | --- | --- | --- | --- |
| 96 | 2.4 | 6.4 | 2.5 | 3.5 | 6.1 |
| 60,000 | 1.8 | 3.6 | 1.0 | 2.1 | 4.0 |

The `fair` workload hails pedlars that travel and are deleted, and catches the planted bug `ShortSearch`.

## Paper cuts

- **A refusal's fields** reach clients as JSON, beside its code and message. A dead letter keeps none: with them, one player's long rejections filled the room of all, as `long_rejections_of_one_players_follow_ups_stop_nobody_elses` showed.
- **`guard = METHOD`** is a rule that reads the context's state. Unlike `allow`, it runs in the event, since a gateway has no state.
- **`cx.delete_self_if()`** sends the owner a follow-up that asks a method of the context, and deletes it in the same event. Deleting without asking again would have lost a player who entered in between.
- **A nearly full context** is noticed on the slow path of writes, which contexts above 96 MiB now take. Others pay nothing.
- **Not mended:** an event that would pass `EVENT_BYTES` over several shards still waits if its first part does not fit a disk. Its size is known only once every part has run, and a part must be logged before the next can run.
