# access-5: two addresses without a key kept nodes from linking

2027-01-02 · security · current

## How it showed

In `access_strangers_hold_peer_port` two addresses keep 512 silent connections each at every peer port. Before: "0 of 30 handshakes got through; the new node had
not joined after 20.0 s". After: "30 of 30 handshakes got through; the new node had joined after 0.4 s".

## Cause

There are 1,024 places for handshakes, and an address may have half. When all were taken the newest connection was refused, without a word in the log.

## Fix

When all places are taken, the address that has most gives up its oldest (`peers/places.rs`). Closing a connection for lack of room is logged. An address may
still have half of the places, since a node dials once for each lane and many nodes may share an address.

## Test

`attacks::silent_strangers_at_the_peer_port_make_way_for_a_newcomer` in the `node` system tests. Without the fix: "the newcomer was not even read".

## Cost

Each connection to the peer port costs a pass over at most 1,024 places.

## What is left

Someone with hundreds of addresses can hold fewer places at each than a node with many lanes needs at once, and so have some of its dials closed and repeated.
The port should still be behind a firewall. The chart has no network policy.

## A second opinion

The reproduction passes, and its test passed ten times out of ten on a busy machine. By reading, the peer port has no meter, so a stranger's bytes there are bounded only by the 4 s of each handshake.
