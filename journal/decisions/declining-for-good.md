# Declining a call for good

2027-01-01 · flow control · current

`"taken":false` tells a client that a copy of its call will never be applied, so that it may give the event up. If that is ever wrong, a player is told that a trade
did not happen, and it does. Packets between lanes may be late or repeated, and a gateway sends a call again whenever a leader changes. So a shard that drops the copy in its hands has proved nothing.

| option | costs | why not, or why |
| --- | --- | --- |
| Only a gateway declines, and only what it has never sent. Shards tell it when to. | A second place that decides, with its own table of full shards and rooms | It is trivially safe, but a burst is through before the gateway hears. 600 calls of 50 ms in one frame are half a minute of work that nobody may then decline. |
| The shard logs each refusal, like a retry record | About as much as running the event | A refusal must be cheap, and the same call must be able to succeed later. |
| The shard remembers what it has declined | Memory for each refusal, and a clock to forget by | The next term's engine would not know, and a copy may have been taken in *before* the one that is declined. |
| **Each sending is taken in at most once** | A term and a serial number in each request, and one number for each gateway at the shard | Chosen. The shard may then decline at any time, on arrival or after 3 s, and it alone decides. |

[`docs/overload.md`](../../docs/internals/flow-control.md#why-it-is-safe) has the argument. The price is a round trip when packets are reordered, a gateway has restarted or its term is stale. After that the call is in
doubt, and is queued whatever the load. The same holds after a change of leader.

**A client's later calls were the trap.** It seemed that once call 5 is declined, call 6 can't be applied, since the shard runs it only after 5. But the client gives both up, and
its next call carries `ack` 6 to the home of 5. There 5 now counts as over, and a late copy of 6 at another home passes its check. So the gateway answers 5 only when 6 has come back too,
and says `"taken":false` of each call on its own evidence. That was found by reading, before it was built.

**Clients give up only their oldest open call.** An `ack` can't cover a later one, and its gap would block all that follows.

**How it is checked.** The simulator's overload seeds make each call take 20 to 120 ms, shorten the timeouts, and add lost, late and repeated packets to the usual faults. Three clients in four give up
whatever they may. The replay must explain every reply without those events. 500 such seeds passed. The engine's own test delivers a declined sending a second time, and in another term.
