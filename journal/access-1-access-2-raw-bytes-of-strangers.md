# access-1, access-2: a stranger's raw bytes stalled the acceptor and took memory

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
that bound is set out of reach. The sender's side of the meter has no test of its own.

## Cost

A lock for each read of an HTTP connection. WebSockets are not affected once they are open. A health checker's idle connection has no token, so it may be closed
during an attack, and must then connect again.

## What is left

The peer port and the signals still share the acceptor's thread, so many addresses together can delay them. The strangers' memory is beside the node's budget and
not a part of it. A player's HTTP bodies and unsent replies are bounded by his 16 connections, and not by `--player-mib`.
