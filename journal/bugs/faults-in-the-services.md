# Secrets in refusals, a guard that a rollout skipped, and five more faults of the services

2027-01-08 · security · current

A model that had not written presence, feeds, shared tables or guards read them against their promises. Each test below failed before its cure, but for the last, which was not run without it.

| fault | cure | test |
| --- | --- | --- |
| Every named field of a refusal reached the client, such as an auction's reserve price. | It gets only what the message quotes in full, and `#[visible]` fields. | `a_client_gets_no_more_of_a_refusal_than_its_message_shows` |
| A gateway admits everybody to an event with a `guard`. In a rollout, a leader without the guard then ran a stranger's call. | The stored schema marks guards, and the leader admits such calls by its own build. | `a_guard_lets_nobody_in_at_a_leader_whose_build_lacks_it` |
| A player could make up a ticket, and send `loom.leave` or `loom.visit` to any context of any application. That told whether it exists, and where it went. | Both are closed wherever attending is. | `a_ticket_of_a_players_own_making_reaches_no_context_that_is_closed_to_him` |
| Deleting a context ran no `#[on_leave]`, so its players stayed online for ever. | A deletion first walks the kinds that lead to a `Presence`. | `deleting_a_context_ends_the_visits_within_it` |
| Visits and dismissals each take a timer. At 500 calls a second, one player could use up a room's 100,000 in 200 s. | One name has 100 of each at most. | `one_player_can_take_only_a_few_of_a_contexts_timers` |
| Reading a table waited for ever if the root had no `Shared` field. The `Sandbox` gave an empty one. | It is empty in both. | `a_table_that_the_root_lacks_is_empty` |
| A record of 598 levels made a batch that the Rust client can't decode. A lower `KEEP_BYTES` had one event delete the whole excess. | The batch's three levels count, and an event deletes 32 segments at most. | `no_record_nests_too_deeply_for_its_batch`, `a_feed_whose_limit_is_lowered_shrinks_a_few_megabytes_at_a_time` |

## Other options

- **Sending each field that the message mentions** is not safe. A `Display` may mask a card's number, and `{word:.1}` shows one letter.
- **Sending only marked fields** is safe, but `TooPoor { gold, needed }` would need marks for what its message already says.
- **Admitting every call twice** would also cover a rule that moves into its handler, but every event would pay. That case is a known issue.

## What others pay

Emberfall uses none of the services. Its `events` benchmark ran three times just before the commit that added them, and three times on it, on a quiet machine and without LTO. It has no gateway.

| | before | with the services |
| --- | --- | --- |
| instructions for a trade, with the benchmark's own | 39,280 | 39,080 |
| µs for a trade | 4.71 to 4.86 | 4.73 to 5.03 |
| µs for an event of the mix | 5.90 to 6.22 | 6.16 to 6.39 |

## Wrong guesses

- A restored world counts on from its backup's stamp, so the ids of records seemed to repeat. They don't, since shards' ids are random.
- No way was found for a private output to leak. Relays carry it between nodes, only `Stretch::give` hands outputs to clients, and a connection keeps its subject.
