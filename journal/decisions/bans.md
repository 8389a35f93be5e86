# Bans

2027-01-08 · security · replaced in part by [Bans and rules in the root shard's log](the-registry.md)

## The problem

A token could not be revoked, so a cheat played on until it expired.

## Options

These were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| A cell in the root shard | It would be in backups. But each gateway would have to follow it, and a restarted node would need the root's leader before it let anybody in. |
| A message from the asked node to all | It misses a node that is away, and outlasts no restart. |
| A record of the directory, like a placement rule | Chosen. A majority of the root shard's nodes saves it before the answer, gossip spreads it, and each node saves it. Rules and bans are now both *directives*, with one protocol. |

A connection compares one counter at each message and once a second, and looks its subject up only when the bans have changed.

The directory is copied to every lane and saved whole, so it takes 32,768 bans. An ended ban is kept, since it must outrank the ban that an absent node may bring back.
Once half of the room is used, those that ended and were last changed over a week ago are forgotten. So a node that returns after more than a week can bring a lifted ban back,
and only in a cluster with that many.

## Tests

`testing/sim/tests/scripts/bans.rs` has the protocol through deaths, a loss of power, a wrong clock and a cut, and `testing/system/tests/node/bans.rs` the connections.

## An attempt to break it

A model that wrote none of this banned five subjects of 160 bytes on three real nodes. HTTP calls were refused before each ban was answered, and all 30 WebSockets
ended within 0.9 s. Of some 2,000 requests while all nodes restarted, none got in. A node that was down during the ban let one call in before it had heard the cluster.
