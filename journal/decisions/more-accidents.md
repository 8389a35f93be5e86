# More accidents of production

2027-01-08 · operations · current

These were known issues, or showed when operators' reports about similar systems were set up on real nodes. [Getting back in](getting-back-in.md) has the clients' part.

## Dead connections
Sixteen changes of network kept a player out for 88 s, until TCP's keep-alive ended the old sockets. At the limit, the longest silent WebSocket now makes way, if it has been silent for 1.5 s.
Always dropping the oldest would let seventeen live tabs evict each other for ever. Pinging every socket would cost all players for the sake of a few. Displaced sockets end within a second, and a player's total stays under twice the limit.

## A public address
`--public-address` takes the place of the client address in the node's record, and `none` leaves that empty. A second field would have changed the saved directory. The price is that `status` then shows no address,
and the dashboard draws only the total of events for nodes that it can't ask. After a failed request the dashboard returns to whoever served it, before it tries the next node.

## A lone node's sleep
The boot clock less the monotonic one tells how long the machine slept, and a lone node believes a step of that size at once. Running all timeouts on the boot clock was not tried: every lease and watchdog would see the jump.
Adding the sleep to the cluster's time would count it twice where peers have already moved that. So it is only a credit, which never takes the time past the node's own clock.

## Forgetting nodes (nodes-1)
`Forgotten` is a fourth opinion of a node's health, so it spreads and is refuted like `Down`. Directories hide such a record, and drop it after a day. One that never knew the node ignores it, or else young nodes would hand it on for ever.
Dropping records locally, without gossip, has that same fault. The old expected failure asked to forget a member of five shards, which would take its name out of the advice of `status`. The test now replaces those replicas first.
A first version left a forgotten node's shard unadoptable, since the placer waited for an unknown preferred leader for ever.
It also took no address from a `Forgotten` record, so a node that had missed a change of address never learnt it when the forgotten node returned there. `a_node_that_was_just_forgotten_returns_…` failed for that.

## Leftovers in the maps (cluster-10)
A leader asks about 64 of its pass-through entries a minute. The address's present owner answers with the old `Absorbed`, if the address has no context and no entry there. It answers after a commit, since a deposed leader could name itself for a time before the move.
The rule that kept entries of earlier terms served salvages, and is gone. The random model of the maps has these answers too. An entry still stays if others lie beneath it, or if the shard knows a newer and different route to its owner.

## A repeated refusal (ack-2)
[No rule can let the later call pass](../bugs/clients-12-refusal-lost-in-a-deploy.md#why-ack-2-stays-open), so a final `forbidden` at the third time was tried, which asked for `ack`.
A second reading took that out again. A client whose replies are late sends the same bytes, and its good call then failed for good, where one more retry would have applied it.
`a_good_call_gets_no_final_error_for_being_repeated_behind_an_unread_refusal` guards against that. P38 keeps its wording, and ack-2 stays open, with its expected failure.

## A reserve of disk (shrink-1)
A node allocates four times its log, up to 1 GiB a core, beyond the end of an empty file. It grows that only while four times as much is free, and releases all of it when less than twice as much is. The budget counts it as free, so a node that fills its own disk sees no change.
One node with 3 MB in its log had its 400 MB tmpfs filled to the last byte. It answered 0 of 10 reads and shrinking writes before, and 10 of 10 now, in one run each.
The simulator's disks have no other program, and their budgets shrink instead, so that script is still expected to fail.

## Smaller ones
- **Idle HTTP buffers** count against the latest sender. Past half of its memory, the response closes the connection. Requests under 4 KiB cost nothing.
- **The client port has its own threads** (known-3), so a flood there does not queue before links between nodes. Health checks come through that port's TLS handshake, and can't be told from the flood until it is over. They still wait.
- **Close codes** follow RFC 6455. Text is checked for UTF-8 only once the parser has refused it.
- **systemd** restarted a refused build every second. Such a node now exits with 78. A limit on starts would also have given up on passing faults.
