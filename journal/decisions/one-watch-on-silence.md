# The runner and the Rust client watch for silence alike

2027-01-08 · clients · current

**The problem.** After [a busy node was taken for a silent one](../bugs/a-busy-node-was-taken-for-silent.md), the runner bore a slow lane for 4 s while its node answered on other links. The Rust client left that lane after 0.3 s, and sent all its open calls again, to the same lane by a longer way.
So the runner's figures were better than a game server's would be. Reading the client showed two more faults:

- When a node fell silent, a lane's calls went to the idle link to the same node, which then had to be found silent in its turn.
- One slow pong made a link patient until further pings had been quick. A busy link is never pinged, so its next failover took up to a second.

**The choice.** The runner's rule was the right one, and is now part of the client's `Vigil`. The links to one node share two counters, of frames and of doubts. A link that waits for a pong has the others pinged, and is excused while they hear anything.
A run of 256 frames counts as a quick round trip. The runner's shared links use that type, and its own version is gone. So it is now hasty only once in ten seconds, as the clients are.

The other option was to give the runner the client's old rule. That would have made the figures honest, and left the players with the storm of resends. The other three clients dial no lanes.

**What still differs.** The runner drops all links to a node together, and never counts its network as strained. A player's own socket in the runner waits for a second, where a client with a call open is hasty.
The change has unit tests, and was not timed.

**Why the other three did not get the rule (H31).** This is from reading. The rule needs a second link to the same node as its witness, so a Rust client with one link is as hasty as they are, and the common scripts hold all four to that.
They could dial a witness when a link falls silent. But a node also answers a new dial when only the old connection is dead, as after a change of network. The client would then wait 4 s, where it is to be back within 2 s.
So a player's own socket in the runner is more patient than any of the four. It has since [been given the clients' watch](../bugs/6e0c0c2c-K130-the-runners-patient-players.md).
