# A better `dev`

2027-01-01 · authors and clients · current

**The problem.** A first user could not play a game that is keyed by its sender, since `dev` made every caller a nameless operator.
Each edit wiped the world. And `dev` ended if its binary was rebuilt and a node was then killed, because it started nodes from a
path that no longer existed.

**Being a player.** A secure `dev` would be most like production, but a browser would have to trust a new authority before its
first call. Making `--insecure` read tokens would break the protocol's promise that all its callers are operators. So
there is a further flag, which only an insecure node takes, and with which it believes a token: `player:ada`, or any JWT. Clients
needed no change. A caller without a token is still an operator, so the dashboard and old scripts work; the price is that a client
which forgets its token passes every rule. A browser's socket opens without a token, so it may name its caller once, before its first call.

In a `Sandbox`, a player's typed call is admitted as an event and answered as an owner's call. A refusal then comes back
as the application's own type, and not as a code.

**Rebuilding.** Stopping all nodes and starting the new build would be quicker than a rolling restart, but would hide just what an
upgrade gets wrong: two builds side by side. `dev` runs nodes from a copy of the program, so the last good build is always
there to go back to. It watches the binary and not the sources, so it needs to know nothing of Cargo.

A loop of "stop, start, wait" would take a node that the user kills meanwhile for a broken build, and would not see the next rebuild.
The supervisor instead compares what runs with what is wanted ten times a second, and takes one step.

**Keeping data.** To the nodes, a second run is a reboot of all machines with new peer ports, which needed no change. It does
need every node back, so the folder fixes their number.

Nothing here was chosen by measurement.
