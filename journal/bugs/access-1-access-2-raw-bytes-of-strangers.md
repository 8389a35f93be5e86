# access-1, access-2: a stranger's raw bytes stalled the acceptor and took memory

2027-01-02 · security · current

## How it showed

| Reproduction | Before | After |
| --- | --- | --- |
| `access_stranger_stops_acceptor`: 160 connections send TLS key updates | `/healthz` took 8.87 s | 0.50 s, on a busy machine |
| `access_stranger_memory`: 1,000 unfinished heads of 65,000 bytes | +155 MB | +33 MB |

## Cause

An HTTP connection was charged for its handshake, and then nothing until a request's head was whole. Whatever never became part of a head was free, and what
the connection buffered counted against nobody.

## Fix

A `Meter` (`limits/meter.rs`) sits between TCP and TLS, and counts every byte.

- Until a request has shown a token, its bytes beyond 4 KiB count sixteenfold against the address's rate, and threefold against its memory. Beyond one more TLS
  record, the connection is not read while the address is in debt. A connection with more than its share of the memory is closed.
- Once it has shown a token, the address gets that back. The sender pays for the bytes that carried neither head nor body, even if it hangs up, and the connection
  is closed if they pass the data's size by 256 KiB.
- All connections that have never shown a token may together take an eighth as much as the memory budget. Beyond that the oldest are closed (`limits/strangers.rs`).

A first version paused only in debt. `/healthz` then still took 1.77 s, since the address's whole burst was spent in one turn of the acceptor. Such a connection
now pauses for a millisecond after each read. Counting memory twofold left +46 MB.

## Test

In the `node` system tests, `attacks::bytes_that_belong_to_no_request_count_against_their_address` and `unfinished_heads_count_against_their_address` failed
without the fix. `the_oldest_connections_without_a_token_make_way_whatever_their_addresses_may_take` checks the bound on all addresses; it fails when
that bound is set out of reach.

## Cost

A lock for each read of an HTTP connection. WebSockets are not affected once they are open. A health checker's idle connection has no token, so it may be closed
during an attack, and must then connect again.

## What is left

The peer port and the signals still share the acceptor's thread, so many addresses together can delay them. The strangers' memory is beside the node's budget and
not a part of it. A player's open HTTP calls and unsent replies are bounded by his 16 connections, and not by `--player-mib`.

## A second opinion

Both reproductions pass, and so do the `flood_`, `forget_`, `deep_` and `namesake_` checks. Four things broke, and are mended. Each test failed before.

| what was tried | before | after | test |
| --- | --- | --- | --- |
| A stranger asks for the dashboard's script on 1,000 connections, and reads nothing. TLS keeps 64 KiB for each. | +81 MB | +23 MB | `responses_that_a_stranger_does_not_read_count_against_its_address` |
| An honest caller sends its body in chunks of 4 or 16 bytes. | 400, as padding | 200 | `a_body_in_small_chunks_is_not_taken_for_padding` |
| A player pipelines 100 calls of 30 KB. What was read ahead counted sixteenfold. | 79 were served | all | `pipelined_calls_cost_what_they_would_one_by_one` |
| 900 players behind one proxy keep their connections open, and have heads of 12 KB. | 424 of 1,800 calls were cut off | none | `long_heads_with_a_token_leave_nothing_on_their_address` |

The last three came with the meter. A chunk now has an allowance, what was read ahead is refunded, and a head with a token leaves nothing on its address. 900 calls of 200 KB at once from one address were served throughout.

A body now counts against its sender's memory while it arrives (`a_players_bodies_count_against_its_memory`, which failed before). Open HTTP calls, their unsent replies, and the buffers of
idle connections that have shown a token are still bounded only by the numbers of connections.
