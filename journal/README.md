# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what was guessed wrong.
Entries tell what was known when they were written, so their figures are of that day's code. `docs/` says how Loom is now.

## Events
- [The numbered log](the-numbered-log.md): pages by number, who keeps a page until a checkpoint, and retry records that cost one small write.
- [Direct calls](direct-calls.md): a second path that handles one case, and a simulator that never took it.
- [Resident pages](resident-pages.md): places for short fields, leaves that shift nothing, and a prefetcher that learns.
- [A handler is run again, instead of waiting](run-again-instead-of-waiting.md): how an event spans shards and holds no lock at home.
- [The same answer in every placement](same-answers-in-every-placement.md): long sequences of calls, random numbers and limits across shards.
- [Wide reads, and the order of outputs](wide-reads-and-output-order.md): a consistent audit that stops writers for one round trip.
- [Mirrors](mirrors.md): shards that only copy, and gateways that assemble a view at one stamp.
- [Overload](overload.md): why calls wait rather than being refused, and when a flood is refused early.
- [A line outside the door](a-line-outside.md): how refusals came to be all that a saturated node did, and four tries at stopping that.
- [Waits in a saturated cluster](waits-when-saturated.md): short turns, limits that follow commits, and queues ordered by age.
- [A convoy that fed itself](convoys.md): four causes of a collapse in a room that travellers pass through.
- [Moving a room of 50 MB](moving-a-large-room.md): where the pause went, and what is left of it.
- [Slow and lossy links](slow-and-lossy-links.md): timeouts that were too short and too long, TCP's own, and stale routes through a dead node.
- [Bounding retry records](bounding-retry-records.md): a pile that froze every leader, small pages, and accounts that survive moves.
- [Backups](backups.md): a wide read that stays open.
- [The parts of the engine](parts-of-the-engine.md): one cause for a cycle through 18 files, and a job's states.

## Replication and disks
- [Copies store pages](copies-store-pages.md): why the log holds only blind writes.
- [One adapter around `raft`](one-adapter-and-local-invariants.md): and why the replica asserts only what is about its own state.
- [`raft` decides; Loom sends](raft-as-arbiter.md): which part of the library is used, and times for failover.
- [Two eager followers, two lazy ones](lazy-replication.md): five copies for about half the messages.
- [Followers that leave entries in the log](cold-followers.md): built twice, and dropped for its slower failover.
- [Page images in the log](page-images.md): checkpoints that are written once, what they save, and the bytes that they cost.
- [One shard for each core](shards-per-core.md): four were built and measured, and cost more than they gave.
- [Trusting a disk after a restart](rejoining.md): old and empty disks, and the arguments that lost writes in tests.
- [Scrubbing](scrubbing.md): finding damage to pages that nobody reads.
- [The disk](storage.md): one log for the node, one page store for each copy.
- [Never deleting on a guess](never-deleting-on-a-guess.md): what counts as damage, where damaged files wait, and a library that panics twice.

## Nodes and the cluster
- [Membership without a registry](no-registry.md): gossip along fixed rings, placing copies, and founding.
- [Malformed gossip](malformed-gossip.md): checking a record once, where it enters the directory.
- [800 nodes on one machine](eight-hundred-nodes.md): why the first try timed out, and what grew with the cluster.
- [How true `tolerates` is](how-true-tolerates-is.md): how long it overstates after each kind of failure.
- [Balancing without a planner](balancing.md): what counts as hot, and why moves come to an end.
- [Shedding in time, and staying still](shedding-in-time.md): surges, strain, and what made moves slow when they were needed most.
- [A node that is cut off](cut-off-nodes.md): how it knows to send its clients away.
- [The node's threads and sockets](node-threads-and-sockets.md): one loop for each lane, and a front for everything slow.
- [Security](security.md): one certificate for all nodes, tokens, and what TLS costs.
- [Limits for each caller](limits-for-each-caller.md): one account for every kind of work, and frames that are served over many turns.
- [Hash tables with a secret](hash-tables-with-a-secret.md): SipHash for names, what it costs, and the hashes that must stay the same.

## Authors and clients
- [The authoring API](authoring-api.md): fields as handles, and ownership checked by the compiler.
- [State that outlives its code](state-outlives-code.md): versions and upgrades of stored state.
- [Finding a context by name](finding-by-name.md): a directory whose changes commute.
- [Follow-ups that follow](follow-ups-that-follow.md): reaching a context that has changed owner, once and in order.
- [Dead letters](dead-letters.md): keeping what nobody handled, and what happens at the bound.
- [Timers and rolling upgrades, measured](timers-and-upgrades-measured.md): lateness, and an upgrade under load.
- [A tick skips what it missed](ticks.md): a restore that filled five nodes, and what a late timer is told.
- [Calls to the outside](tasks.md): a task as a cell of its context, why a result is stored before it is handled, and where a parked one lives.
- [Wrong clocks](wrong-clocks.md): a time that only a majority moves, and timers that are early by neither of two clocks.
- [Postponing instead of failing](postponing.md): what the watchdog may count, and timers and follow-ups that meet an old build.
- [The codecs](codecs.md): JSON and binary, and the parser that was not worth keeping.
- [Values that come back as they were](values-and-nesting.md): `Some(())`, limits on nesting, and recursion that takes no input.
- [Order and failover in the clients](client-order-and-failover.md): sending again without reordering.
- [Four clients, one suite](four-clients.md): C# on a game's thread, Python, generated bindings, and the scripts that keep them alike.
- [The ends of subscriptions](ends-of-subscriptions.md): telling a context from the next one at its path.
- [Reconnect storms](reconnect-storms.md): thousands of sockets on a starved network, and the gaps that they got.
- [The dashboard](dashboard-heat-map.md): a heat map for 60,000 rooms, and charts without a collector.

## Testing and measuring
- [The baseline](baseline.md): the commit that later versions are measured against.
- [The folders, a quick check, and overflow checks](layout-and-overflow-checks.md): where tests live, cycles between modules, and 2% more instructions.
- [Packages](packages.md): the node as a feature, and a project that holds its own copy of Loom.
- [What an event costs](cost-of-an-event.md): waits for memory rather than instructions, and memory against CPU.
- [The worst window](the-worst-window.md): repair that hurt more than the failure, and the gaps between turns.
- [One loop for each lane](one-loop-for-each-lane.md): the period, slices, handing connections over, and links between lanes.
- [The checker](checker-conflicts-and-cycles.md): what it calls a conflict, and how it finds cycles.
- [Can the simulator's checks fail?](simulator.md): planted bugs, speed, and how many seeds have run.
- [Testing every placement](testing-every-placement.md): a shard for each context in the test kit, and generated handlers.
- [Filters that must match](filters-that-must-match.md): scripts that can't go empty, and two rules that nothing tested.
- [Bugs that the simulator found](simulator-bugs.md): each one's story, and the test that now guards against it.
- [What four readings found](review-findings.md): input that the simulator never makes.
- [Windows, and one queue](windows.md): why refusing calls could not end an overload, and a queue that hid in the sockets.
- [Credit, and one budget of each kind](credit.md): bounds that add up, and a disk that must not fill before its checkpoint.
- [A returning node gets its own shards back first](own-shards-first.md): a sixth replica, and what has no pace.
- [Declining a call for good](declining-for-good.md): saying that a call will never be applied, when packets may come twice.
- [An account of all time](account-of-time.md): explaining every slow call without reading the clock for any, and what an overload hid.
- [Checking at scale](checking-at-scale.md): 240 million events in 22 GB, parts that check themselves, and a runner that knows its limits.
- [A profile-guided build](profile-guided-build.md): nodes that are killed, and a compiler that crashed.
- [The scenario runner](load-runner.md): offering 1.5 million events a second without being the bottleneck.
- [What separate machines showed](separate-machines.md): filling new regions, a log that starved its checkpoints, and what a cluster does when it is full.
- [Testing the alerts](testing-the-alerts.md): an alert that could never fire, and why a test of names missed it.
- [Subjects as names, and unique names](identity.md): a hash that no subject can pose as, and letters to a name.
- [No silent bad deploy](stored-schemas.md): what the cluster remembers of its builds, and why an old one may return only for a while.
- [Local clusters](local-clusters.md): real processes that leave nothing behind.
- [Containers](containers.md): what readiness means, who founds and who drains, and testing a chart without Kubernetes.
- [A better `dev`](a-better-dev.md): being any player, and rolling a rebuild in.
- [One error for one mistake](one-error-for-one-mistake.md): making the compiler keep quiet.
