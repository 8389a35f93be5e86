# Journal

The journal says why Loom is as it is. The manual in `docs/` says how Loom is now.

| folder | each entry holds |
| --- | --- |
| [`decisions/`](#decisions) | One design decision: the problem, the options with their numbers, the choice, and what was guessed wrong. |
| [`bugs/`](#bugs) | One bug: how it showed, its cause, the fix, its test and its cost. |
| [`runs/`](#runs) | One series of measurements or checks. |
| [`patches/`](patches) | One prototype or design that is not merged, as a patch. The entry that cites it names the commit to which it applies. |

Under its title, an entry gives its date, its subject, and "current", "not merged" or the entry that has replaced it. Entries are not rewritten, so their figures
and the names of the pages, files and types that they cite are of their own day.

Models wrote Loom, these entries, and every check and review that they mention. A "second opinion" or a "second reader" is a model that had not written the change.

## Decisions

### Events
- [The numbered log](decisions/the-numbered-log.md): pages by number, who keeps a page until a checkpoint, and retry records that cost one small write.
- [Direct calls](decisions/direct-calls.md): a second path that handles one case, and a simulator that never took it. *Replaced.*
- [One path for every call](decisions/one-path-for-calls.md): one table for each connection, batches that share their cache misses, and stages on demand.
- [Fewer instructions for a call](decisions/fewer-instructions-for-a-call.md): small slots, runs for engines and drivers, and texts read by words.
- [Resident pages](decisions/resident-pages.md): places for short fields, leaves that shift nothing, and a prefetcher that learns.
- [A handler is run again, instead of waiting](decisions/run-again-instead-of-waiting.md): how an event spans shards and holds no lock at home.
- [The same answer in every placement](decisions/same-answers-in-every-placement.md): long sequences of calls, random numbers and limits across shards.
- [Wide reads, and the order of outputs](decisions/wide-reads-and-output-order.md): a consistent audit that stops writers for one round trip.
- [Mirrors](decisions/mirrors.md): shards that only copy, and gateways that assemble a view at one stamp.
- [A convoy that fed itself](decisions/convoys.md): four causes of a collapse in a room that travellers pass through.
- [Moving a room of 50 MB](decisions/moving-a-large-room.md): where the pause went, and what is left of it.
- [Slow and lossy links](decisions/slow-and-lossy-links.md): timeouts that were too short and too long, TCP's own, and stale routes through a dead node.
- [Bounding retry records](decisions/bounding-retry-records.md): a pile that froze every leader, small pages, and accounts that survive moves. *Replaced in part.*
- [Backups](decisions/backups.md): a wide read that stays open. *Replaced in part.*
- [A logged cut](decisions/a-logged-cut.md): backups that any replica exports, through failovers and moves.
- [Series of backups](decisions/series-of-backups.md): only what is new, S3, and a restore that does not wait for each commit.
- [The parts of the engine](decisions/parts-of-the-engine.md): one cause for a cycle through 18 files, and a job's states.
- [One backup, one stamp](decisions/one-backup-one-stamp.md)
- [Compressing batches](decisions/compressing-batches.md) *Replaced.*
- [Copies, turns, files and pages](decisions/copies-turns-and-pages.md): small gains around a batch, a beat that lost, and a real disk.
- [Packing batches by their shapes](decisions/packing-by-shapes.md): a tenth of Zstandard's time, and when Zstandard is still used.

### Flow control
- [Overload](decisions/overload.md): why calls wait rather than being refused, and when a flood is refused early. *Replaced.*
- [A line outside the door](decisions/a-line-outside.md): how refusals came to be all that a saturated node did, and four tries at stopping that. *Replaced.*
- [Waits in a saturated cluster](decisions/waits-when-saturated.md): short turns, limits that follow commits, and queues ordered by age. *Replaced.*
- [Windows, and one queue](decisions/windows.md): why refusing calls could not end an overload, and a queue that hid in the sockets.
- [Credit, and one budget of each kind](decisions/credit.md): bounds that add up, and a disk that must not fill before its checkpoint.
- [Declining a call for good](decisions/declining-for-good.md): saying that a call will never be applied, when packets may come twice.
- [A lane's own shards come first](decisions/guests.md): what a failed node's shard may take from its successor.

### Replication and disks
- [Versioned records, and one place for old forms](decisions/versioned-records.md): one table of cells, damage that is never absence, and an upgrade through the log.
- [Copies store pages](decisions/copies-store-pages.md): why the log holds only blind writes. *Replaced in part.*
- [One adapter around `raft`](decisions/one-adapter-and-local-invariants.md): and why the replica asserts only what is about its own state.
- [`raft` decides; Loom sends](decisions/raft-as-arbiter.md): which part of the library is used, and times for failover.
- [Two eager followers, two lazy ones](decisions/lazy-replication.md): five copies for about half the messages.
- [Followers that leave entries in the log](decisions/cold-followers.md): built twice, and dropped for its slower failover. *Replaced.*
- [Garbage that is counted](decisions/counted-garbage.md): exact sums in the manifest, a room for garbage, and periods that count on compression.
- [Large pages are built aside](decisions/large-pages-built-aside.md): a side job builds them, and they are still loaded whole.
- [Checkpoints that are bounded by the log](decisions/checkpoints-bounded-by-the-log.md): deltas, a survey in place of samples, cleaning in place, and Zstandard. *The survey is replaced.*
- [Page images in the log](decisions/page-images.md): checkpoints that are written once, what they save, and the bytes that they cost.
- [One shard for each core](decisions/shards-per-core.md): four were built and measured, and cost more than they gave.
- [Trusting a disk after a restart](decisions/rejoining.md): old and empty disks, and the arguments that lost writes in tests.
- [Scrubbing](decisions/scrubbing.md): finding damage to pages that nobody reads.
- [The disk](decisions/storage.md): one log for the node, one page store for each copy. *Replaced.*
- [Never deleting on a guess](decisions/never-deleting-on-a-guess.md): what counts as damage, where damaged files wait, and a library that panics twice.
- [The data directory's format 5](decisions/data-directory-format-5.md)
- [Erased data goes](decisions/erased-data-goes.md)
- [A rescue in place of a salvage](decisions/rescue.md)
- [`lost` is held by each voter](decisions/lost-is-held-by-each-voter.md)
- [Noticing a silent machine sooner](decisions/silent-machines.md): a busy leader's promise, one scale of silence, and heirs.
- [A shard's next leader keeps its pages built](decisions/warm-heirs.md): failovers and handovers that replay nothing, for 6% more CPU.
- [Background work uses a lane's slack](decisions/background-work-uses-slack.md): one budget, and nothing that comes due later.
- [An heir lends its pages, and a cold leader preloads](decisions/lending-and-preloading.md): no second copy of the tail, and a mark that long tails still miss.
- [A long period, with every busy page kept](decisions/the-long-period.md): 3 µs an event, where the disk has room for it.
- [Where a lost machine's shards go](decisions/where-orphans-go.md): both ways round the ring, and to the heir even if its log is short.
- [Busy shards take turns at repair](decisions/repair-in-turns.md): one copy at a time from each node, and one to it.
- [Repair yields to play](decisions/repair-yields-to-play.md): busy machines wait for a reboot, and a purge no longer stops the log.
- [A longer period for a busy lane](decisions/a-longer-period-for-a-busy-lane.md) *Replaced.*
- [Fewer turns, packets and flushes](decisions/fewer-turns.md): why calls were not direct, and what a busy lane waits for.
- [One search for each of a call's needs](decisions/one-search-for-each-call.md): five trims of the engine, and why they gain only 15%.
- [Few lines of the cache for an event](decisions/few-lines-for-an-event.md): one allocation for a page, and why the engine alone can't give a factor.
- [Warm blocks](decisions/warm-blocks.md): a cache before the allocator, and where a node's memory goes.

### Nodes and the cluster
- [Membership without a registry](decisions/no-registry.md): gossip along fixed rings, placing copies, and founding.
- [Malformed gossip](decisions/malformed-gossip.md): checking a record once, where it enters the directory.
- [Balancing without a planner](decisions/balancing.md): what counts as hot, and why moves come to an end. *Replaced.*
- [Shedding in time, and staying still](decisions/shedding-in-time.md): surges, strain, and what made moves slow when they were needed most. *Replaced.*
- [A move that pauses for one commit](decisions/moves-in-one-commit.md): the last writes ride in the decision, and copying yields to calls.
- [Foreseeing a rise by counting events](decisions/foreseeing-a-rise.md): early samples, and shedding where all lanes are warm.
- [A respite for a starved lane](decisions/a-respite-for-a-starved-lane.md): its heir leads while the host withholds its core.
- [Balancing by the work that calls need](decisions/balancing-by-work.md): one measure, a capacity that is learnt, and folds that are all or nothing.
- [Retiring shards](decisions/retiring-shards.md): the root shard inherits the map, and logs the end.
- [Machines come and go](decisions/machines-come-and-go.md): placement by cores and bytes, and announced absences.
- [Even replicas in zones](decisions/even-zones.md): bounded loads on the ring, and zones that are too small to count.
- [A node that is cut off](decisions/cut-off-nodes.md): how it knows to send its clients away.
- [The node's threads and sockets](decisions/node-threads-and-sockets.md): one loop for each lane, and a front for everything slow. *Replaced in part.*
- [Security](decisions/security.md): one certificate for all nodes, tokens, and what TLS costs. *Replaced in part.*
- [Limits for each caller](decisions/limits-for-each-caller.md): one account for every kind of work, and frames that are served over many turns.
- [What one caller can still do to others, and why](decisions/what-one-caller-can-still-do.md)
- [Hash tables with a secret](decisions/hash-tables-with-a-secret.md): SipHash for names, what it costs, and the hashes that must stay the same.
- [One loop for each lane](decisions/one-loop-for-each-lane.md): the period, slices, handing connections over, and links between lanes.
- [A returning node gets its own shards back first](decisions/own-shards-first.md): a sixth replica, and what has no pace.
- [Containers](decisions/containers.md): what readiness means, who founds and who drains, and testing a chart without Kubernetes.
- [A cluster is founded once, and serves players only under its id](decisions/a-cluster-serves-under-its-id.md)
- [A log that is not read](decisions/a-log-that-is-not-read.md)
- [A copy of a cluster never harms the original](decisions/copies-of-a-cluster.md)
- [Resolving apart from dialling](decisions/resolving-apart-from-dialling.md)
- [Bans](decisions/bans.md)
- [Tokens of login services, and keys that change](decisions/tokens-of-login-services.md)

### Authors and clients
- [Replacing `humantime` and `smallstr`](decisions/durations-and-short-text.md): the same durations and names, without the advisories.
- [The authoring API](decisions/authoring-api.md): fields as handles, and ownership checked by the compiler.
- [State that outlives its code](decisions/state-outlives-code.md): versions and upgrades of stored state. *Replaced in part.*
- [Finding a context by name](decisions/finding-by-name.md): a directory whose changes commute. *Replaced in part.*
- [Follow-ups that follow](decisions/follow-ups-that-follow.md): reaching a context that has changed owner, once and in order.
- [Dead letters](decisions/dead-letters.md): keeping what nobody handled, and what happens at the bound.
- [A tick skips what it missed](decisions/ticks.md): a restore that filled five nodes, and what a late timer is told.
- [Calls to the outside](decisions/tasks.md): a task as a cell of its context, why a result is stored before it is handled, and where a parked one lives.
- [Wrong clocks](decisions/wrong-clocks.md): a time that only a majority moves, and timers that are early by neither of two clocks.
- [Postponing instead of failing](decisions/postponing.md): what the watchdog may count, and timers and follow-ups that meet an old build.
- [The codecs](decisions/codecs.md): JSON and binary, and the parser that was not worth keeping.
- [Values that come back as they were](decisions/values-and-nesting.md): `Some(())`, limits on nesting, and recursion that takes no input.
- [Order and failover in the clients](decisions/client-order-and-failover.md): sending again without reordering.
- [More accidents of production](decisions/more-accidents.md): dead connections, public addresses, forgotten nodes, leftovers in the maps, and a reserve of disk.
- [Getting back in](decisions/getting-back-in.md): load balancers, changes of network, sleep, and when to try a second node.
- [A crowd gets back](decisions/a-crowd-gets-back.md): 15,000 TLS sockets lose their node.
- [The runner and the Rust client watch for silence alike](decisions/one-watch-on-silence.md): a slow lane is no silent node.
- [A runner for crowds](decisions/a-runner-for-crowds.md): deliveries that are decoded once, and histories of runs.
- [Watched hot rooms](decisions/watched-hot-rooms.md): deliveries that are encoded once, paced rounds, and relays.
- [Four clients, one suite](decisions/four-clients.md): C# on a game's thread, Python, generated bindings, and the scripts that keep them alike.
- [The ends of subscriptions](decisions/ends-of-subscriptions.md): telling a context from the next one at its path.
- [Reconnect storms](decisions/reconnect-storms.md): thousands of sockets on a starved network, and the gaps that they got.
- [A dashboard for a sick cluster](decisions/dashboard-for-a-sick-cluster.md): every figure has a source and an age.
- [The dashboard](decisions/dashboard-heat-map.md): a heat map for 60,000 rooms, and charts without a collector.
- [Packages](decisions/packages.md): the node as a feature, and a project that holds its own copy of Loom.
- [Subjects as names, and unique names](decisions/identity.md): a hash that no subject can pose as, and letters to a name.
- [No silent bad deploy](decisions/stored-schemas.md): what the cluster remembers of its builds, and why an old one may return only for a while. *Replaced in part.*
- [A better `dev`](decisions/a-better-dev.md): being any player, and rolling a rebuild in.
- [One error for one mistake](decisions/one-error-for-one-mistake.md): making the compiler keep quiet.
- [A `home` is a plain argument](decisions/a-home-is-a-plain-argument.md)
- [A new `version` excuses only what it names](decisions/a-version-excuses-only-what-it-names.md)
- [Listing the contexts that `find` did not know](decisions/listing-older-contexts.md)
- [A closed set of types](decisions/closed-set-of-types.md)
- [Ranges and ranks](decisions/ranges-and-ranks.md): a second cell for each score, pages that count, and locks between two keys.
- [Queries](decisions/queries.md): an ordinary call that leaves no record.
- [Presence, and outputs for chosen players](decisions/presence.md): a timer that is held while a gateway vouches for it.
- [Feeds of facts](decisions/feeds-of-facts.md): one follow-up for each batch, to a hidden context.
- [Tables that every context can read](decisions/shared-tables.md): a copy in each shard, and a floor that travels like the clock.
- [Calls by name, and some paper cuts](decisions/calls-by-name.md)
- [Lines, counts and traces](decisions/telemetry.md): logging once for an event whose handler runs many times. *Not merged.*

### Testing and measuring
- [Reproductions by subject](decisions/reproductions-by-subject.md): folders, marks in place of lists, and shared code in one place.
- [The folders, a quick check, and overflow checks](decisions/layout-and-overflow-checks.md): where tests live, cycles between modules, and 2% more instructions.
- [Cost by event](decisions/cost-by-event.md): exact counts, and times that are sampled by what each event takes.
- [What operators are told](decisions/what-operators-are-told.md): a search for any name, gaps in the history, and contexts near a limit.
- [What an event costs](decisions/cost-of-an-event.md): waits for memory rather than instructions, and memory against CPU.
- [The worst window](decisions/the-worst-window.md): repair that hurt more than the failure, and the gaps between turns.
- [The checker](decisions/checker-conflicts-and-cycles.md): what it calls a conflict, and how it finds cycles.
- [Can the simulator's checks fail?](decisions/simulator.md): planted bugs, speed, and how many seeds have run. *Replaced in part.*
- [Testing every placement](decisions/testing-every-placement.md): a shard for each context in the test kit, and generated handlers.
- [CI runs its steps side by side](decisions/ci.md): filters on the README's command, cores for steps that judge time, and how much slower the simulator has become.
- [What a new project is built with](decisions/a-new-projects-profiles.md): quick rebuilds, and the allocator.
- [Filters that must match](decisions/filters-that-must-match.md): scripts that can't go empty, and two rules that nothing tested.
- [An account of all time](decisions/account-of-time.md): explaining every slow call without reading the clock for any, and what an overload hid.
- [Checking at scale](decisions/checking-at-scale.md): 240 million events in 22 GB, parts that check themselves, and a runner that knows its limits.
- [A profile-guided build](decisions/profile-guided-build.md): nodes that are killed, and a compiler that crashed.
- [A runner that fetches ahead](decisions/a-runner-that-fetches-ahead.md)
- [The scenario runner](decisions/load-runner.md): offering 1.5 million events a second without being the bottleneck.
- [Testing the alerts](decisions/testing-the-alerts.md): an alert that could never fire, and why a test of names missed it.
- [Local clusters](decisions/local-clusters.md): real processes that leave nothing behind.
- [Pinned lanes](decisions/pinned-lanes.md): each lane is held to a processor, if the node has a lane for each.

### Fixes by redesign
- [A context is its identity, not its path](decisions/a-context-is-its-identity.md)
- [Editions and versions of shared tables](decisions/editions-of-tables.md)
- [One check of copies](decisions/one-check-of-copies.md)
- [One history through changes of members](decisions/one-history.md)
- [Restores in place: run again within, hold at the border](decisions/restores-in-place.md)
- [The balancer's rule](decisions/the-balancers-rule.md)
- [A balancer that keeps still on shared machines](decisions/a-steady-balancer.md): waits for a core are not taken at face value.
- [Scattering a busy lane's failure over four others](decisions/scattered-failover.md): built and **not merged,** since getting there costs too much.
- [The order of backups: eras and stamps](decisions/the-order-of-backups.md)
- [One reader of JSON for nodes and the Rust client](decisions/one-reader-of-json.md)
- [Large pages are cleaned a segment at a time](decisions/thinning-large-pages.md)
- [A directory has one host, and a node one id, until an operator says otherwise](decisions/a-disk-has-one-host.md)
- [A full feed has its events wait](decisions/a-full-feed-has-events-wait.md)
- [A name is taken only by a holder](decisions/a-name-is-taken-only-by-a-holder.md)
- [A restore assumes the worst](decisions/a-restore-assumes-the-worst.md)
- [A table of the contexts that are near a limit](decisions/a-table-of-full-contexts.md)
- [A node shows that it is fit before it gets a vote](decisions/fit-for-a-vote.md)
- [A dead letter is not aimed by a guess](decisions/letters-are-not-aimed-by-a-guess.md)
- [One caller at every node](decisions/one-caller-at-every-node.md)
- [Bans and rules in the root shard's log](decisions/the-registry.md)
- [Tokens after a machine's sleep](decisions/tokens-after-a-sleep.md)
- [A type that clients see must survive JSON](decisions/types-that-survive-json.md)
- [What a caller is told when Loom does not know](decisions/unknown-outcomes.md)
- [Clients' addresses behind a proxy](decisions/clients-addresses-behind-a-proxy.md)
- [Crates by who runs the code](decisions/crates-by-who-runs-the-code.md)
- [Most calls go straight](decisions/calls-that-go-straight.md)
- [Players go back when no node can serve them](decisions/players-go-back.md)
- [A silent shard's calls are held, and a new link repeats few](decisions/holding-a-silent-shards-calls.md)
- [What a lane sends unasked is rationed](decisions/rations-for-what-is-sent-unasked.md)
- [The loops that were left after the search had its ration](decisions/the-loops-after-the-search.md)
- [A follow-up is bound before it leaves](decisions/a-follow-up-is-bound-before-it-leaves.md)
- [A gate in three stages](decisions/a-gate-in-three-stages.md)
- [A checkpoint that terms keep cutting short is made in instalments](decisions/checkpoints-in-instalments.md)
- [Clients search behind an address](decisions/clients-search-behind-an-address.md)
- [Only the owner's word confirms a copy](decisions/only-the-owner-confirms-a-copy.md)
- [What the deploy check lets in](decisions/what-the-deploy-check-lets-in.md)

## Bugs

[The known issues](../docs/known-issues.md) say which are still open. The id in brackets also names the bug in tests.

### Transactions
- [A long turn cost a lane its shard, and the next leader repeated the turn](bugs/engine-2-long-turns.md) (engine-2)
- [A call to another shard that took 0.3 s never committed](bugs/engine-3-slow-callees.md) (engine-3)
- [A call was refused as `expired`, and later applied](bugs/engine-11-expired-and-then-applied.md) (engine-11)
- [An event's outcome could make its log entry larger than a packet](bugs/entry-1-entry-2-outcomes-too-large-for-a-packet.md) (entry-1, entry-2)
- [A stack overflow or an abort in a handler ended node after node](bugs/features-7-engine-6-aborts.md) (features-7, engine-6)
- [Paths of over 700 bytes got the wrong answers](bugs/paths-1-paths-2-long-paths.md) (paths-1, paths-2, P114)
- [A context's limits ignored open intents](bugs/limits-and-open-intents.md)
- [`create_unique` did not hold its address to `PATH_BYTES`](bugs/long-path-in-create-unique.md)
- [An intent near three limits at once was larger than a packet](bugs/intent-too-large-for-a-packet.md)
- [A reused id got another call's result](bugs/a-reused-id-got-another-calls-result.md)
- [Many range locks took quadratic time](bugs/many-range-locks.md)

### Nodes, moves and balancing
- [Moves never ended in a cool cluster whose lanes stall](bugs/balancer-1-stalls-taken-for-load.md) (balancer-1)
- [A node that was short of memory hung in place of ending](bugs/backtraces-1-a-start-without-memory-hung.md) (backtraces-1)
- [`drain` said that machines may go while they held the only replicas](bugs/cluster-1-drain-said-machines-may-go.md) (cluster-1)
- [`init` founded two clusters when exactly half of the seeds answered](bugs/cluster-5-two-clusters-from-one-init.md) (cluster-5) *Replaced.*
- [After a restart with new addresses, two groups of nodes never found each other](bugs/cluster-8-new-addresses.md) (cluster-8)
- [While the link between two nodes was down, events that needed both never ended](bugs/cluster-9-one-dead-link.md) (cluster-9)
- [Every deleted `Apart` context stayed in two shards' maps for good](bugs/cluster-10-deleted-contexts-in-the-maps.md) (cluster-10) *Replaced in part.*
- [A surge did not fold back after a failover, or in a busy cluster](bugs/cluster-12-promises-3-folding-back.md) (cluster-12, promises-3) *Replaced.*
- [A room that is too hot to split stays on a slow machine](bugs/slow-1-a-hot-room-on-a-slow-machine.md) (slow-1)
- [Load from timers was never spread](bugs/cluster-13-load-from-timers.md) (cluster-13)
- [A zone that was gone for good left shards a replica short](bugs/cluster-15-a-zone-that-is-gone.md) (cluster-15)
- [A rule that was withdrawn stayed](bugs/cluster-16-a-withdrawn-rule-that-stays.md) (cluster-16)
- [The health checks passed at a node that was cut off, and with no machine to spare](bugs/health-1-health-2-checks-that-passed.md) (health-1, health-2)
- [Handshakes from many addresses made health checks fail](bugs/known-3-health-checks-in-a-flood.md) (known-3)
- [A full lane in a warm cluster got no relief](bugs/promises-2-promises-8-a-full-lane-in-a-warm-cluster.md) (promises-2, promises-8)
- [Bystanders wait over 500 ms in a festival, and as a cut heals](bugs/bystanders-of-a-festival-and-of-a-healing-cut.md)
- [A `move` that was asked for twice left its first caller without an answer](bugs/promises-5-the-same-move-twice.md) (promises-5)
- [A move on slow disks pauses its context for over 300 ms](bugs/promises-6-moves-on-slow-disks.md) (promises-6)
- [After some moves, the redirects for a path went round in a circle](bugs/redirects-1-a-circle-of-redirects.md) (redirects-1)
- [A full cache refused an operator's move for good](bugs/a-full-cache-refused-an-operators-move.md)
- [Regions that never settled](bugs/regions-that-never-settled.md)
- [A detour came too late](bugs/a-late-detour.md)
- [Starved lanes handed their shards to starved heirs](bugs/starved-lanes-trusted-starved-heirs.md)

### Overload
- [A large burst was dropped at every try](bugs/engine-9-bursts-that-overfill-a-link.md) (engine-9)
- [Events across shards that wanted one cell all but stopped](bugs/engine-7-promises-1-one-hot-cell.md) (engine-7, promises-1)
- [A client that has called very many addresses is kept out, and no `ack` frees it](bugs/floors-1-floors-fill-the-bound.md) (floors-1)
- [One call with a long path froze a node while a shard was silent](bugs/gateway-4-a-long-path-in-a-failover.md) (gateway-4)
- [A deep flood starved callers that keep no connection](bugs/known-2-a-flood-starves-http.md) (known-2)
- [Many callers together had no bound](bugs/known-3-many-callers.md) (known-3)
- [One connection fell silent for over three seconds](bugs/outside-3-one-connection-fell-silent.md) (outside-3)
- [A slow quorum narrows windows late](bugs/a-slow-quorum-narrows-windows-late.md)
- [A player's open HTTP calls were outside his limits](bugs/open-http-calls.md)
- [A large frame took sixteen budgets of a slow turn](bugs/a-large-frame-in-slow-turns.md)

### Replication
- [After a failover, a shard with a large context or a wide open event kept no leader](bugs/engine-1-large-pages-after-a-failover.md) (engine-1)
- [A hot room stalled when its lead was handed back, and once without a fault (outside-1, outside-2)](bugs/outside-1-outside-2-stalls-of-a-hot-room.md)
- [A node that returns to its earlier machine voted with an old disk](bugs/raft-1-cluster-3-an-earlier-machine.md) (raft-1, cluster-3)
- [A replica whose reads hang took the lead, and kept it](bugs/raft-4-a-leader-whose-disk-hangs.md) (raft-4)
- [After a loss of power, one follower with a full disk kept its shards down](bugs/raft-5-a-full-follower-after-a-loss-of-power.md) (raft-5)
- [A large entry silenced a slow link](bugs/raft-2-a-large-entry-on-a-slow-link.md) (raft-2)
- [A large, busy shard never gets its lost replica back](bugs/raft-6-cluster-14-a-replica-that-gains-is-given-up.md) (raft-6, cluster-14)
- [A replica that missed its shard's first commit could start that shard again, empty](bugs/raft-8-a-shard-founded-again.md) (raft-8)
- [A leader with little memory stops the events that have begun](bugs/raft-9-events-wait-for-a-slow-page-store.md) (raft-9, again)
- [No event starts until a large checkpoint has ended](bugs/raft-9-no-event-starts-during-a-large-checkpoint.md) (raft-9, a third time)
- [A leader stops all events for most of each checkpoint](bugs/raft-9-every-checkpoint-closes-its-shard.md) (raft-9)
- [A handover stopped a healthy shard for half a second](bugs/raft-10-promises-4-promises-7-handovers-that-stop-a-shard.md) (raft-10, promises-4, promises-7)
- [Snapshots are paced on an idle lane, and start over](bugs/raft-11-snapshots-paced-on-an-idle-lane.md) (raft-11)
- [An idle shard writes once a second if it has a subscriber](bugs/raft-12-an-idle-shard-that-writes.md) (raft-12)
- [With one full follower, two reboots stopped a shard](bugs/raft-13-a-full-follower-blocks-rejoins.md) (raft-13)
- [On slow disks no recovery election succeeded](bugs/raft-14-recovery-elections-on-slow-disks.md) (raft-14)
- [Two reboots during a long snapshot stopped a shard for good](bugs/rejoins-1-a-snapshot-foils-every-recovery-election.md) (rejoins-1)
- [A leader that can't read its own log keeps the lead](bugs/stall-1-a-leader-that-cannot-read-its-log.md) (stall-1)
- [Followers with small budgets hold up checkpoints, or fall behind for good](bugs/credit-of-followers-with-small-budgets.md)

### Disks
- [Ordinary events take a node to many times `--memory-mib`](bugs/cluster-6-small-writes-pin-pages.md) (cluster-6)
- [A moment without space, and a later kill, set the whole log aside](bugs/disk-1-no-space-then-kill.md) (disk-1)
- [After a restart, an idle shard's replicas were stale](bugs/disk-2-trimmed-entries-come-back.md) (disk-2)
- [A failed flush in a purge was ignored, and committed data later vanished](bugs/disk-3-failed-flush-in-a-purge.md) (disk-3)
- [A log that had lost a file, or a recent page, was served as if it were whole](bugs/disk-4-lost-file-or-bad-page.md) (disk-4)
- [Flushes that failed three times in a row aborted the node](bugs/disk-5-failing-flushes-abort.md) (disk-5)
- [A kill leaked log files for good](bugs/disk-6-kill-leaks-log.md) (disk-6)
- [A checkpoint that does not fit stops every shard](bugs/disk-7-raft-3-checkpoint-does-not-fit.md) (disk-7, raft-3)
- [Large entries filled the disk with log that was never purged](bugs/disk-8-large-entries-dead-log.md) (disk-8)
- [Disks that are full of pages refuse reads and deletions for good](bugs/disk-9-full-disks-refuse-deletions.md) (disk-9)
- [Deletions freed nothing on full disks](bugs/deletions-that-freed-nothing.md)
- [A disk that shrinks below what a checkpoint owes stops its shard](bugs/shrink-1-a-disk-that-shrinks-below-a-checkpoint.md) (shrink-1) *Replaced in part.*
- [A renewal wrote a whole shard in one checkpoint](bugs/renewals-of-grown-pages.md)
- [An unreadable sector was never repaired, and at a leader it stopped the repair of others](bugs/disk-10-raft-7-bad-sector.md) (disk-10, raft-7)
- [A wrong page image would reach all five replicas](bugs/known-9-a-wrong-image-would-reach-every-replica.md) (known-9)
- [One large entry, or one chunk, overruns a small disk](bugs/lineage-1-one-entry-overruns-a-small-disk.md) (lineage-1)
- [An idle replica whose manifest was missing removed its segments](bugs/missing-manifest.md)
- [A segment was closed between its write and its flush](bugs/segment-closed-before-its-flush.md)
- [What was set aside did not count against the budget](bugs/set-aside-and-the-budget.md)
- [Files that vanish under a running node](bugs/vanished-files.md)

### Timers, follow-ups, tasks and names
- [A parcel that is not attached](bugs/features-4-dropped-parcel.md) (features-4)
- [Follow-ups stopped for good on a slow disk, and a wide fan-out deposed leader after leader](bugs/features-6-follow-ups-that-never-end.md) (features-6)
- [Many timers made any new leader depose itself again and again](bugs/features-10-many-timers.md) (features-10)
- [One player stopped a shared context's sends by filling its dead letters](bugs/features-11-one-player-fills-dead-letters.md) (features-11)
- [K42: one player filled a shared context's pending follow-ups](bugs/6e0c0c2c-K42-one-player-fills-pending-follow-ups.md)
- [A task whose context kept moving never got its result](bugs/features-12-a-result-goes-after-its-task.md) (features-12)
- [Two tries that blocked their threads stopped every task of the node](bugs/features-13-tries-that-block.md) (features-13)
- [A follow-up lost its way behind 16 namesakes, or chased its receiver for ever](bugs/known-8-follow-ups-that-never-catch-up.md) (known-8)
- [Late news of a name's last holder can misdirect a follow-up to the next](bugs/names-1-a-late-round-trip.md) (names-1)
- [A context with 64 MiB of tasks could not be deleted](bugs/tasks-1-deleting-a-context-full-of-tasks.md) (tasks-1)
- [A client's long address in a task's input could abort a node](bugs/tasks-2-a-long-address-in-a-task.md) (tasks-2)
- [A snapshot read named an address from after its stamp](bugs/a-forwarding-address-from-after-the-cut.md)
- [A change of owner that was held up left a forwarding address that was old already](bugs/forwarding-of-a-late-event.md)
- [The messages of dead letters let one player pass `ALL_DEAD_LETTER_BYTES`](bugs/messages-of-dead-letters.md)
- [A retried dead letter went to the path that its name once had](bugs/retry-by-name.md)
- [Addresses that the sweep had emptied stayed in memory (known-4)](bugs/known-4-emptied-addresses-stayed-in-memory.md)
- [A timer fired early when the one wrong clock of two jumped, and stayed behind](bugs/timer-early-after-half-a-jump.md)
- [A timer whose handler failed was gone for good](bugs/a-failed-timer-was-lost.md)

### Outputs and mirrors
- [A subscriber got an output under another's number](bugs/gateway-1-an-output-under-anothers-number.md) (gateway-1)
- [One player's mirrors took gigabytes](bugs/gateway-2-snapshots-piled-up.md) (gateway-2)
- [A large view stalled its lane, and a stranger could cause that](bugs/gateway-3-large-views.md) (gateway-3)
- [A subscriber that was behind on many contexts was disconnected for ever](bugs/gateway-5-catching-up-on-many-contexts.md) (gateway-5)
- [Long live updates were charged to the player who watched](bugs/gateway-7-live-updates-were-charged.md) (gateway-7)
- [Two kinds of view could never be mirrored](bugs/gateway-10-views-that-never-began.md) (gateway-10)
- [A subscriber behind a lagging crowd got nothing](bugs/behind-a-lagging-crowd.md)
- [Sound clients that were dropped, declined or stalled](bugs/sound-clients-turned-away.md)
- [A mirror stayed at a node that had no room for its view](bugs/views-1-a-mirror-stayed-at-a-full-node.md) (views-1)
- [A local event's outputs overtook those of an earlier event that it conflicts with](bugs/txn-1-outputs-that-overtake.md) (txn-1)
- [A mirror lacked a child that existed before its owner listed it](bugs/txn-2-a-mirror-that-lacks-a-child.md) (txn-2)
- [An owner's mirror showed what a child keeps to its viewers](bugs/an-owners-mirror-showed-a-childs-secrets.md)

### Deploys and values
- [Values that came back changed, or could never be read](bugs/engine-4-engine-5-values-that-came-back-changed.md) (engine-4, engine-5) *Replaced.*
- [An event that passed a `HashMap` to another shard never ended](bugs/engine-8-hash-tables-in-calls.md) (engine-8) *Replaced in part.*
- [A counter that passed `i64::MAX` could not be read](bugs/engine-10-features-9-a-counter-that-wraps.md) (engine-10, features-9) *Replaced.*
- [An old node erased a new member](bugs/features-1-old-node-erases-member.md) (features-1) *Replaced in part.*
- [Changing the `N` of a `Recent` overwrote its newest entries](bugs/features-2-recent-changes-size.md) (features-2)
- [A deploy changed or stranded the arguments of pending timers and follow-ups](bugs/features-5-arguments-of-pending-work.md) (features-5)
- [An old node moved a context of a new unique kind, and did not tell the directory](bugs/features-8-new-unique-kind.md) (features-8 (a))
- [Two builds that contradict each other were both let in](bugs/features-15-contradictory-builds.md) (features-15)
- [A retry at a node of another build was applied twice, or told that it never happened](bugs/gateway-6-retry-at-another-build.md) (gateway-6) *Replaced.*
- [During a rollout, mirrors showed what had been hidden, and left out what they could not read](bugs/known-7-mirrors-in-a-rollout.md) (known-7)
- [Narrowing the integer keys of a map inside a value passed the schema check](bugs/narrowed-integer-keys.md) *Replaced.*
- [`loom upgrade` said that all contexts had the latest version though one did not](bugs/upgrade-missed-a-context.md)
- [A counter keeps its exact sum](bugs/a-counter-keeps-its-exact-sum.md)

### Clients
- [One key in a player's map reordered calls, and stopped Rust mirrors](bugs/clients-1-reserved-key.md) (clients-1, clients-10)
- [A call was applied twice, the second time as another caller](bugs/clients-2-another-caller.md) (clients-2)
- [The TypeScript client never connected again once 64 KiB of calls were waiting](bugs/clients-3-token-in-a-large-frame.md) (clients-3)
- [Sessions stayed stuck after a node's clock was right again](bugs/clients-4-after-a-wrong-clock.md) (clients-4)
- [A token that nodes refused was never replaced](bugs/clients-5-refused-token.md) (clients-5)
- [A mirror that reconnected showed another context](bugs/clients-6-mirror-of-a-namesake.md) (clients-6)
- [A result within the limit was never delivered](bugs/clients-8-large-result.md) (clients-8)
- [On a slow link, a large call was sent again for ever](bugs/clients-9-slow-link.md) (clients-9)
- [Calls were refused and subscriptions ended while the source of tokens failed](bugs/clients-12-source-of-tokens-fails.md) (clients-12)
- [A call overtook one whose refusal was lost in a deploy](bugs/clients-12-refusal-lost-in-a-deploy.md) (clients-12, by another route)
- [One refusal stalled a stream of calls](bugs/a-refusal-stalled-a-stream.md)
- [Numbers changed on the way through a client](bugs/clients-13-numbers-that-change.md) (clients-13)
- [A panic in the Rust client's source of tokens hung it for good](bugs/clients-14-panic-in-the-source.md) (clients-14)
- [A long key turned a value into `null`, and bindings mistyped integers of 128 bits](bugs/json-1-json-2-values-that-clients-misread.md) (json-1, json-2)
- [Declined calls lost their age](bugs/flood-1-declined-calls-lost-their-age.md) (flood-1)
- [Cut relays, and borrowed age](bugs/cut-relays-and-borrowed-age.md)
- [Follow-ups kept a context's clients out](bugs/known-11-follow-ups-kept-clients-out.md) (known-11)
- [Calls that could not be given up, and calls that aged unseen](bugs/calls-that-could-not-be-given-up.md) (P39, known-11, promises-8)
- [Small faults in a newcomer's first steps](bugs/first-steps-with-the-command.md)
- [The Python and C# bindings left out a null](bugs/bindings-left-out-a-null.md)
- [The C# bindings could not read some untagged enums, and turned an unknown variant into `None`](bugs/bindings-of-untagged-enums.md) *Replaced.*
- [Operators' commands waited for ever for a machine that had lost power](bugs/operators-commands-without-a-timeout.md)
- [The dashboard paid twice, and a call without an id was told to retry](bugs/calls-that-loom-itself-repeated.md)
- [The dashboard repeated a call after a change of owner](bugs/a-repeat-after-a-change-of-owner.md)

### Backup and restore
- [A subtree that is restored into its own cluster](bugs/features-3-subtree-restored-in-place.md) (features-3)
- [Unique names after a subtree's restore](bugs/features-8-names-after-a-restore.md) (features-8 (b) and (c)) *Replaced in part.*
- [A restore woke too many timers in one turn](bugs/features-10-turn-of-wakes.md) (features-10)
- [A restore expired its own calls](bugs/features-14-restore-expires-itself.md) (features-14)
- [Restores that have not ended](bugs/restore-1-restore-2-restore-3-unfinished-restores.md) (restore-1, restore-2, restore-3, restore-6)
- [A backup region by region omitted the root, and doubled follow-ups](bugs/backups-region-by-region.md) *Replaced.*
- [A restore in place overwrote a follow-up's effect](bugs/follow-up-into-half-a-context.md)
- [Events and backups that met an unfinished restore](bugs/events-during-a-restore.md)
- [Legal states that could not be restored](bugs/legal-states-that-could-not-be-restored.md)
- [A restored follow-up was applied again once its floor had been swept](bugs/restored-floor-swept.md)
- [The sweep dropped restored forwarding addresses](bugs/restored-forwarding-addresses.md)

### Security
- [A stranger's raw bytes stalled the acceptor and took memory](bugs/access-1-access-2-raw-bytes-of-strangers.md) (access-1, access-2)
- [A backup with one bad key ended every node](bugs/access-3-bad-key-in-a-backup.md) (access-3)
- [A restore wrote outside the subtree that it named](bugs/access-4-restore-outside-its-root.md) (access-4)
- [A series of backups trusted its files and its dates](bugs/a-series-trusted-its-files.md)
- [Two addresses without a key kept nodes from linking](bugs/access-5-strangers-held-the-peer-port.md) (access-5)
- [A player's text was run by the operator's terminal](bugs/access-6-escapes-in-the-terminal.md) (access-6)
- [The Rust client sent its token in the clear](bugs/clients-11-token-in-the-clear.md) (clients-11)
- [Any web page was an operator of an insecure node](bugs/dev-1-any-page-was-an-operator.md) (dev-1)
- [A player with no right to a context learnt whether it exists, and where it went](bugs/gateway-8-a-stranger-learns-paths.md) (gateway-8)
- [A server could rewrite the directory of names](bugs/gateway-9-features-8-forged-relisting.md) (gateway-9 and features-8 (d))
- [A restart could change a caller's subject or role](bugs/issuers-across-restarts.md)
- [An unknown login key stopped a node, and `use` and `alg` were ignored](bugs/jwks-1-jwks-2-keys-of-a-login-service.md) (jwks-1, jwks-2)
- [Other users of the machine could read a data directory](bugs/data-directory-mode.md)
- [A server could call an internal method through an old gateway](bugs/internal-method-through-an-old-gateway.md)
- [`cx.random()` can be predicted, which breaks no promise](bugs/random-numbers-can-be-predicted.md) *Replaced.*
- [The chart left the peer port open to every pod](bugs/network-policy.md)
- [Another local user could tamper with the rollback guard](bugs/rollback-guard-of-another-user.md)
- [A player could work out later values of `cx.random()`](bugs/random-numbers-could-be-foreseen.md)
- [Secrets in refusals, a guard that a rollout skipped, and five more faults of the services](bugs/faults-in-the-services.md)

### Salvage and lost nodes
- [`status` had no advice after too many were declared lost, or during a stuck founding](bugs/advice-1-no-advice.md) (advice-1)
- [After a restore, subscribers heard nothing, and were told nothing](bugs/clients-7-subscribers-after-a-restore.md) (clients-7) *Replaced in part.*
- [A disk from before a salvage undid later events, or the shard stayed unreachable](bugs/cluster-2-cluster-7-disks-from-before-a-salvage.md) (cluster-2, cluster-7) *Replaced.*
- [A salvage across a move left a context with two owners, or with none](bugs/cluster-4-salvage-across-a-move.md) (cluster-4) *Replaced.*
- [Putting the right disks back did not help](bugs/cluster-11-the-right-disks-put-back.md) (cluster-11)
- [A declaration of `lost` could outlast the node's return](bugs/known-10-lost-outlasts-a-return.md) (known-10) *Replaced.*
- [A salvage passed over the best replica if another survivor had missed its joining](bugs/salvage-across-a-change-of-members.md) *Replaced.*
- [A salvage could go on from a replica that had some events in part](bugs/salvage-from-a-bare-snapshot.md) *Replaced.*
- [`salvage` erased the log of a damaged only replica](bugs/salvage-of-a-damaged-only-replica.md) *Replaced.*
- [`salvage` did nothing to a shard with no replica left, and that shard held up all others](bugs/salvage-of-a-shard-with-nothing-left.md) *Replaced.*

### Tests
- [Bugs that the simulator found](bugs/simulator-bugs.md): each one's story, and the test that now guards against it.
- [A test took it for granted that a failover makes a clock miss a period](bugs/failover-within-a-period.md)
- [A drill counted the time for which a connection was rightly left unread](bugs/flood-drill-counted-unread-time.md)
- [Two tests of handlers sent a burst, and never retried it](bugs/a-burst-in-a-test-was-never-retried.md)
- [The script of ticks called in the very moment in which all clocks went back](bugs/ticks-script-calls-as-the-clocks-go-back.md)
- [The simulator took a repair over a slow link for a stuck one](bugs/a-false-alarm-on-slow-links.md)
- [A busy node was taken for a silent one](bugs/a-busy-node-was-taken-for-silent.md)

### Found in 6e0c0c2c and its fixes
- [K13: a task's result was dropped at a namesake](bugs/6e0c0c2c-K13-a-result-past-a-namesake.md)
- [K151: a backup to S3 relied on a damaged object](bugs/6e0c0c2c-K151-damaged-object-in-a-series.md)
- [K19: during a subtree's restore, contexts that were not loaded yet answered as missing](bugs/6e0c0c2c-K19-missing-while-loading.md)
- [K29: a replica that was made again was taken for an old one](bugs/6e0c0c2c-K29-a-remade-replica.md)
- [K33: an old node ran a call that only a new one had admitted](bugs/6e0c0c2c-K33-check-moved-into-its-handler.md)
- [K34: a made-up ticket told whether a context exists](bugs/6e0c0c2c-K34-ticket-tells.md)
- [K45: a restore or a rescue let banned players in](bugs/6e0c0c2c-K45-bans-in-backups.md)
- [K5, H3: a rescue of an old copy of a disk may call the world whole](bugs/6e0c0c2c-K5-old-copy-in-a-rescue.md)
- [K6: old nodes go on confirming events after a restore](bugs/6e0c0c2c-K6-old-nodes-go-on.md)
- [K7: an unforked copy takes the place of its stopped original](bugs/6e0c0c2c-K7-unforked-copy.md)
- [K75: survivors did not share a failed node's work](bugs/6e0c0c2c-K75-room-above-the-edge.md)
- [K88: a room that is too hot to split stayed on a slow machine](bugs/6e0c0c2c-K88-slow-machine.md)
- [K9: wiped nodes without the id can be founded again](bugs/6e0c0c2c-K9-wiped-nodes-founded-again.md)
- [backup-1: a long download from S3 failed](bugs/6e0c0c2c-backup-1-long-download.md)
- [backup-10: a backup showed a table's draft under its name](bugs/6e0c0c2c-backup-10-inspect-shows-the-draft.md)
- [backup-11: a backup that was stopped left a hidden file](bugs/6e0c0c2c-backup-11-stopped-backup-leaves-its-file.md)
- [backup-12: `restore --context` cut a long value, and reported success](bugs/6e0c0c2c-backup-12-subtree-cuts-a-value.md)
- [backup-3: `loom rescue | head` ended with 0](bugs/6e0c0c2c-backup-3-a-broken-pipe-was-success.md)
- [backup-4: a subtree's restore was refused while a neighbour recorded facts](bugs/6e0c0c2c-backup-4-restore-beside-a-feed.md)
- [backup-5: a wrong clock made an older backup the newest](bugs/6e0c0c2c-backup-5-dated-by-one-clock.md)
- [backup-6: restored contexts read the empty root's table](bugs/6e0c0c2c-backup-6-default-table-after-a-restore.md)
- [backup-7: a backup succeeded though its series had been removed](bugs/6e0c0c2c-backup-7-folder-removed-meanwhile.md)
- [backup-8 and field-3: a copy's backup joined production's series](bugs/6e0c0c2c-backup-8-two-clusters-in-one-place.md)
- [backup-9: a restore that was refused had founded the cluster](bugs/6e0c0c2c-backup-9-refused-restore-founds.md)
- [convoy-1: a region's sweeps convoy its rooms](bugs/6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md)
- [dashboard-1: the call form said `ok` for a grant that it did not make](bugs/6e0c0c2c-dashboard-1-ok-for-a-call-not-made.md)
- [dashboard-2: the call form said `error` for a grant that it made](bugs/6e0c0c2c-dashboard-2-error-for-a-call-made.md)
- [deploy-1: an old owner dropped a member that it passed between new children](bugs/6e0c0c2c-deploy-1-passed-member.md)
- [deploy-11: old nodes showed what a new build hides](bugs/6e0c0c2c-deploy-11-rules-in-a-rollout.md)
- [deploy-12: the records of a renamed feed could not be read](bugs/6e0c0c2c-deploy-12-renamed-feed.md)
- [deploy-2: an old root published a table again without its new member](bugs/6e0c0c2c-deploy-2-table-published-again.md)
- [deploy-3: a retired argument lost what later builds added to it](bugs/6e0c0c2c-deploy-3-retired-argument.md)
- [deploy-4: a table was read in the wrong version](bugs/6e0c0c2c-deploy-4-table-in-the-wrong-version.md)
- [deploy-5: the upgrade of a table failed for good](bugs/6e0c0c2c-deploy-5-upgrade-of-a-table-fails.md)
- [deploy-6: a copy that an old node had read in part was stored](bugs/6e0c0c2c-deploy-6-returned-copy.md)
- [deploy-7: removing an argument failed events in the rollout](bugs/6e0c0c2c-deploy-7-removed-argument.md)
- [deploy-8: deleting a context read its visits before its upgrade](bugs/6e0c0c2c-deploy-8-presence-awaits-its-upgrade.md)
- [deploy-9: an upgrade left old keys, which were read as others](bugs/6e0c0c2c-deploy-9-keys-left.md)
- [door-1: an event that a deploy had closed stayed open during the rollout](bugs/6e0c0c2c-door-1-a-closed-event-stayed-open.md)
- [door-2: a new place for the same keys ended every subscription](bugs/6e0c0c2c-door-2-a-moved-key-set-ended-subscriptions.md)
- [door-3: a running node ignored a malformed `cluster.id`](bugs/6e0c0c2c-door-3-a-malformed-id-was-ignored.md)
- [field-1: another spelling of `jwks.json` admitted other games' tokens](bugs/6e0c0c2c-field-1-a-key-set-named-otherwise.md)
- [field-10: one unrelated key failed all backups to its place](bugs/6e0c0c2c-field-10-key-with-two-slashes.md)
- [field-13: rollback guards that a cleaner removed went unnoticed](bugs/6e0c0c2c-field-13-swept-guards.md)
- [field-15: a failed upload's parts stayed in the bucket](bugs/6e0c0c2c-field-15-failed-upload-stays.md)
- [field-16: a `jwks.json` that was left behind admitted other games' tokens](bugs/6e0c0c2c-field-16-a-key-set-left-behind.md)
- [field-2: `loom feed` acknowledged records that nobody had read](bugs/6e0c0c2c-field-2-a-feed-acknowledged-unread-records.md)
- [field-4: a running node ignored a new `cluster.id`](bugs/6e0c0c2c-field-4-an-id-for-a-running-node.md)
- [field-5: an empty variable hid the cluster's id](bugs/6e0c0c2c-field-5-an-empty-variable.md)
- [field-6: `LOOM_INSECURE=false` did not override the file](bugs/6e0c0c2c-field-6-false-did-not-override.md)
- [field-9: an upload over a slow link failed](bugs/6e0c0c2c-field-9-slow-upload.md)
- [guard-1: a banned operator lifted her own ban](bugs/6e0c0c2c-guard-1-a-ban-lifted-by-its-subject.md)
- [guard-4 (also field-7): an empty key set at a URL withdrew nothing](bugs/6e0c0c2c-guard-4-an-empty-key-set.md)
- [guard-5 (also field-17): a bad `public.pem` kept a leaked certificate good](bugs/6e0c0c2c-guard-5-a-bad-certificate-held-others-back.md)
- [K32: a viewer seemed to keep a mirror after it had lost access](bugs/6e0c0c2c-k32-a-viewer-at-a-node-without-a-cluster.md)
- [K45, second half (X69): a connection outlasted the withdrawal of its token's key](bugs/6e0c0c2c-k45-a-connection-outlasted-its-key.md)
- [K79: a wide read waited over 10 s, and its seed no longer shows that](bugs/6e0c0c2c-k79-a-seed-lost-its-meaning.md)
- [libs-1: calls by name ignored their deadline](bugs/6e0c0c2c-libs-1-a-deadline-that-began-anew.md)
- [libs-2: `callFollowing` sent what its arguments had become](bugs/6e0c0c2c-libs-2-arguments-that-changed.md)
- [live-10: a cursor from before a restore passed over records](bugs/6e0c0c2c-live-10-cursor-after-a-restore.md)
- [live-11: an owner's mirror hid a field from its target](bugs/6e0c0c2c-live-11-target-in-an-owners-mirror.md)
- [X65: a rule that was only slow forbade a subscription or a mirror](bugs/6e0c0c2c-x65-a-slow-rule-forbade.md)
- [narrow-35: after a restore, a mirror started below a stamp that its client had seen](bugs/6e0c0c2c-narrow-35-stamps-fell-at-a-restore.md)
- [In a rollout, an old node's mirror showed a value without its new member](bugs/6e0c0c2c-a-mirror-without-a-new-member.md)
- [live-2: a view of many parts stopped its lane](bugs/6e0c0c2c-live-2-a-view-of-many-parts.md)
- [live-12: a large mirror stood still amid moves](bugs/6e0c0c2c-live-12-a-mirror-amid-moves.md)
- [K90: a first copy went no faster than the disks](bugs/6e0c0c2c-k90-a-first-copy-waited-for-commits.md)
- [live-1, live-8 and live-13: each viewer who joined or changed groups cost the whole view](bugs/6e0c0c2c-live-1-regrouping.md)
- [live-8: a `clear` had its whole context rendered again](bugs/6e0c0c2c-live-8-a-clear-rendered-all.md)
- [live-15: one name with many seats stopped a lane](bugs/6e0c0c2c-live-15-one-name-with-many-seats.md)
- [K59: a slow reader kept another's huge result from being delivered](bugs/6e0c0c2c-k59-a-slow-reader-kept-the-place.md)
- [K43 and record-15: what watchers still cost](bugs/6e0c0c2c-k43-record-15-what-watchers-still-cost.md)
- [live-4: a visit could not be left if its rule named an `Option`](bugs/6e0c0c2c-live-4-optional-argument.md)
- [live-5: a seated viewer was `forbidden` after changes of owner](bugs/6e0c0c2c-live-5-a-viewer-after-changes-of-owner.md)
- [live-6: one feed's outage dropped the records of another](bugs/6e0c0c2c-live-6-one-feed-crowds-out-another.md)
- [live-7: a visit never lapsed while its context kept changing owner](bugs/6e0c0c2c-live-7-a-visit-that-never-lapses.md)
- [member-1: one old image revived a former group](bugs/6e0c0c2c-member-1-a-former-group-serves.md)
- [member-2: a zone could hold three of six voters](bugs/6e0c0c2c-member-2-six-voters.md)
- [ops-1: a subtree's restore moved the whole cluster's retry records](bugs/6e0c0c2c-ops-1-restore-moves-retry-records.md)
- [ops-10: a node that had met nobody said that there were no dead letters](bugs/6e0c0c2c-ops-10-empty-lists-at-an-empty-node.md)
- [ops-11: a subtree forgot the stamp that it first came with](bugs/6e0c0c2c-ops-11-restore-forgets-its-stamp.md)
- [ops-2: a fork of a fork kept its id](bugs/6e0c0c2c-ops-2-fork-of-a-fork.md)
- [ops-3: a node that was cut off gave its old schemas and bans as the cluster's](bugs/6e0c0c2c-ops-3-old-directory-as-the-clusters.md)
- [ops-4: `loom tasks retry` paid a namesake, and missed a traveller](bugs/6e0c0c2c-ops-4-retrying-tasks-in-a-live-world.md)
- [ops-5: a retried dead letter lost an argument that was retired since](bugs/6e0c0c2c-ops-5-dead-letter-loses-its-argument.md)
- [ops-6: a command stopped at a first address that knew of no cluster](bugs/6e0c0c2c-ops-6-backup-beside-an-empty-node.md)
- [ops-7: a restore made an empty twin of an owner that had left](bugs/6e0c0c2c-ops-7-restore-makes-a-second-owner.md)
- [ops-8: renewing the certificate dropped its host names](bugs/6e0c0c2c-ops-8-renewal-drops-host-names.md)
- [ops-9: a node that was cut off confirmed the kinds of a restore](bugs/6e0c0c2c-ops-9-kinds-at-a-cut-off-node.md)
- [quorum-1: the old disk of a node that was taken back voted](bugs/6e0c0c2c-quorum-1-a-forgotten-lineage.md)
- [quorum-2: a moved replica erased itself too early](bugs/6e0c0c2c-quorum-2-early-erasure.md)
- [quorum-3: a left-over replica stayed for good](bugs/6e0c0c2c-quorum-3-left-over-replicas.md)
- [fork-8: a fork of snapshots from different moments served players](bugs/6e0c0c2c-fork-8-a-torn-fork-served-players.md)
- [quorum-4: a fork of snapshots from different moments called itself whole](bugs/6e0c0c2c-quorum-4-fork-of-different-moments.md)
- [quorum-5: a right volume was taken for an old one](bugs/6e0c0c2c-quorum-5-the-right-volume.md)
- [record-1: `delete_self_if` deleted a namesake](bugs/6e0c0c2c-record-1-a-retirement-deletes-a-namesake.md)
- [record-10: a rejection told of a change of owner that it undid](bugs/6e0c0c2c-record-10-an-undone-moved-to.md)
- [record-11: a sender's follow-ups changed places when it changed owner](bugs/6e0c0c2c-record-11-order-through-a-change-of-owner.md)
- [record-2: `#[on_rejected]` ran in the sender's namesake](bugs/6e0c0c2c-record-2-a-report-reaches-a-namesake.md)
- [record-3: a follow-up under way was applied to its receiver's namesake](bugs/6e0c0c2c-record-3-a-follow-up-reaches-a-namesake.md)
- [record-4: a namesake ended a connected player's visit](bugs/6e0c0c2c-record-4-a-namesake-ends-a-visit.md)
- [record-8: two contexts that one event created at one path shared an identity](bugs/6e0c0c2c-record-8-twins.md)
- [record-9: two subtrees of one backup applied follow-ups twice](bugs/6e0c0c2c-record-9-subtrees-pay-twice.md)
- [renamed-handler: an old sender took a follow-up back without its new member](bugs/6e0c0c2c-renamed-handler-refund.md)
- [restore-1 and restore-7: a restored subtree got its owner's upgrade twice, or never](bugs/6e0c0c2c-restore-1-restore-7-upgrades-of-owners.md)
- [restore-2: a restored timer lost an argument that was retired since](bugs/6e0c0c2c-restore-2-retired-argument.md)
- [restore-3 and K22: dead letters paid twice after a restore in place](bugs/6e0c0c2c-restore-3-K22-dead-letters-pay-twice.md)
- [restore-4: timers and visits that were restored in place acted on the outside again](bugs/6e0c0c2c-restore-4-timers-act-outside-again.md)
- [restore-5: a context that had left a restored subtree existed twice](bugs/6e0c0c2c-restore-5-context-exists-twice.md)
- [restore-6: a restored forwarding address replaced a later one](bugs/6e0c0c2c-restore-6-older-forwarding-address.md)
- [restore-8: after a rescue, a rejected follow-up by name skipped its handler](bugs/6e0c0c2c-restore-8-rescue-withholds-refund.md)
- [restore-9, user-5: the running build refused its own rescue](bugs/6e0c0c2c-restore-9-rescue-after-turning-back.md)
- [sibling-1: an upgrade undid a confirmed publishing](bugs/6e0c0c2c-sibling-1-upgrade-undoes-a-publishing.md)
- [sibling-2: an old node recorded a fact without its new member](bugs/6e0c0c2c-sibling-2-recorded-copy.md)
- [sibling-3: `loom.leave` and a retried timer ran in a namesake](bugs/6e0c0c2c-sibling-3-leaving-and-retrying-at-a-namesake.md)
- [sibling-4: an old owner deleted a later build's visits](bugs/6e0c0c2c-sibling-4-later-presence.md)
- [sibling-5: a deposed leader listed dead letters from old state](bugs/6e0c0c2c-sibling-5-lists-of-a-deposed-leader.md)
- [sibling-7: `where` gave no answer for a flooded context](bugs/6e0c0c2c-sibling-7-where-in-overload.md)
- [stress-3: a repeating timer stopped for good in a full context](bugs/6e0c0c2c-stress-3-a-full-context-stops-its-timer.md)
- [audit-1: a slow clock ends records, tasks and bans early](bugs/6e0c0c2c-audit-1-a-slow-clock-shortens-lives.md)
- [A fast clock got good tokens turned away](bugs/dd14cff1-audit-1-a-fast-clock-turns-tokens-away.md) (audit-1)
- [Bindings typed `PhantomData` as `null`](bugs/dd14cff1-phantom-data-in-bindings.md)
- [Faults of calls and values that stay open](bugs/dd14cff1-calls-that-stay-open.md)
- [audit-2: thousands of timers that write on other shards hardly advance](bugs/6e0c0c2c-audit-2-timers-collide-across-shards.md)
- [audit-3: timers that sweep keep out clients and other contexts' timers](bugs/6e0c0c2c-audit-3-sweeping-timers-keep-others-out.md)
- [surge-1: a lane with short stalls took a festival for catching up](bugs/6e0c0c2c-surge-1-hiccups.md)
- [tables-1: every other draft had no schema](bugs/6e0c0c2c-tables-1-draft-on-the-second-side.md)
- [tally-1: a follow-up reached a namesake that came long after its sending](bugs/6e0c0c2c-tally-1-clocks-of-two-shards.md)
- [tally-2: two rejections reached their sender in the wrong order](bugs/6e0c0c2c-tally-2-reports-change-places.md)
- [tally-3: a follow-up to an address that its event had emptied missed the newcomer](bugs/6e0c0c2c-tally-3-an-emptied-address.md)
- [tally-4: markers used up a sender's pending follow-ups](bugs/6e0c0c2c-tally-4-markers-use-up-the-limit.md)
- [tally-5: an event was rejected for a limit that the manual lacks](bugs/6e0c0c2c-tally-5-an-unlisted-limit.md)
- [tally-6: former keepers answered a ban](bugs/6e0c0c2c-tally-6-former-keepers.md)
- [tally-7: a keeper without its disk counted](bugs/6e0c0c2c-tally-7-a-wiped-keeper.md)
- [tally-8: a visit outlasted its client while its context kept moving](bugs/6e0c0c2c-tally-8-a-visit-outlasts-moves.md)
- [tally-9: a step of one clock decided on tokens](bugs/d23c3c46-tally-9-a-step-of-one-clock.md)
- [time-1: a festival whose calls create contexts did not spread](bugs/6e0c0c2c-time-1-festival-that-creates.md)
- [time-2: a lost node's hot context stayed on a full lane](bugs/6e0c0c2c-time-2-two-hot-halls.md)
- [time-3: a busy owner kept all its children on its lane](bugs/6e0c0c2c-time-3-busy-owner.md)
- [time-4: overlapping reads kept a context from moving](bugs/6e0c0c2c-time-4-reads-pin-a-move.md)
- [twin-1: a restless sender's follow-ups waited for timeouts](bugs/6e0c0c2c-twin-1-markers-displace-each-other.md)
- [twin-2: the report of an old follow-up reached a namesake](bugs/6e0c0c2c-twin-2-an-old-report-reaches-a-namesake.md)
- [twin-3: an old follow-up was overtaken after a change of owner](bugs/6e0c0c2c-twin-3-an-old-follow-up-is-overtaken.md)
- [twin-11: a restore misses a paused old node behind an `https` URL](bugs/6e0c0c2c-twin-11-a-paused-node-behind-a-url.md)
- [twin-12: a node with an empty disk opens a torn fork](bugs/6e0c0c2c-twin-12-an-empty-node-opens-a-torn-fork.md)
- [twin-13: a fork that keeps players out passes `/healthz`](bugs/6e0c0c2c-twin-13-a-closed-fork-passes-healthz.md)
- [twin-14: a follow-up's rejection is handled again after a restore in place](bugs/6e0c0c2c-twin-14-a-rejection-is-handled-twice.md)
- [twin-15: a restore misses an old node that has a new address](bugs/6e0c0c2c-twin-15-an-old-node-at-a-new-address.md)
- [twin-16: a large retry of dead letters counts too few](bugs/6e0c0c2c-twin-16-a-large-retry-is-miscounted.md)
- [types-12: publishing a table erased another field](bugs/6e0c0c2c-types-12-table-erases-a-field.md)
- [types-2: fast publishing kept all tables from arriving](bugs/6e0c0c2c-types-2-tables-never-arrive.md)
- [types-4: a guard told a stranger where its context was](bugs/6e0c0c2c-types-4-guard-tells.md)
- [types-5: a value committed, and could never be read](bugs/6e0c0c2c-types-5-values-that-could-not-be-read.md)
- [types-9: a moved context waited for the tables](bugs/6e0c0c2c-types-9-moved-context-waits-for-tables.md)
- [An `unban` that had timed out lifted a later ban](bugs/6e0c0c2c-unban-outranks-a-later-ban.md)
- [user-1: an `#[on_rejected]` method ran with `None`](bugs/6e0c0c2c-user-1-a-returned-letter-was-empty.md)
- [user-2: an `#[on_rejected]` method with `_bidder` never ran](bugs/6e0c0c2c-user-2-a-refund-never-came.md)
- [user-3: a backup from amid a deploy was restored into a build that could not read it](bugs/6e0c0c2c-user-3-backup-from-amid-a-deploy.md)
- [wire-7: a visit ended after nine changes of owner](bugs/6e0c0c2c-wire-7-a-visit-after-nine-changes.md)
- [again-1: a restore in place left dead letters unmarked at addresses that its backup lacks](bugs/6e0c0c2c-again-1-dead-letters-at-later-addresses.md)
- [again-2: a namesake's deletion let a restored timer pay again](bugs/6e0c0c2c-again-2-deletion-of-a-namesake.md)
- [again-3: a restored visit that did not lapse told the outside of its end again](bugs/6e0c0c2c-again-3-restored-visit-ends-early.md)
- [again-4: a subtree's backup needs the root shard](bugs/6e0c0c2c-again-4-a-backup-needs-the-root.md)
- [admin-1: a restored task paid the outside again](bugs/6e0c0c2c-admin-1-a-restored-task-pays-again.md)
- [desk-1: A dead letter that a restore brings back can pay the outside again when it is retried](bugs/6e0c0c2c-desk-1-a-restored-dead-letter-pays-again.md)
- [desk-2: A forgotten node is let in with its old build after a deploy has ended](bugs/6e0c0c2c-desk-2-a-forgotten-nodes-old-build.md)
- [keeper-1: Lists of dead letters and parked tasks leave out a subtree that is moving](bugs/6e0c0c2c-keeper-1-lists-miss-a-moving-subtree.md)
- [keeper-2: A dead letter of an earlier release reaches a namesake](bugs/6e0c0c2c-keeper-2-an-old-letter-pays-a-namesake.md)
- [seal-1: A restored dead letter reaches a namesake](bugs/e50d84f8-seal-1-a-restored-letter-pays-a-namesake.md)
- [seal-2: A longer retry window lets a dead letter reach a namesake](bugs/e50d84f8-seal-2-a-longer-window-pays-a-namesake.md)
- [keeper-3: A node that is cut off forgets one that is up](bugs/6e0c0c2c-keeper-3-forget-at-a-cut-off-node.md)
- [vote-1: A minority ends a deploy, and the majority stops](bugs/9ecf5674-vote-1-a-minority-ends-a-deploy.md)
- [vote-2: A lost node's old build is let in after all nodes were stopped](bugs/9ecf5674-vote-2-a-lost-node-outlasts-a-full-stop.md)
- [vote-3: A refused node stays out after the cluster has returned to its build](bugs/9ecf5674-vote-3-a-refused-node-misses-a-turn-back.md)
- [vote-4: A node becomes a voter after its drain has succeeded](bugs/9ecf5674-vote-4-a-drained-node-becomes-a-voter.md)
- [vote-5: A lost node's old build reopens a closed event](bugs/9ecf5674-vote-5-a-lost-node-reopens-an-event.md)
- [bind-1: the Rust client dropped a queued call by name](bugs/6e0c0c2c-bind-1-an-answer-by-name-outlives-its-client.md)
- [bind-2: a subscriber that returns late gets a namesake's outputs](bugs/6e0c0c2c-bind-2-a-late-subscriber-meets-a-namesake.md)
- [wire-10: a late body is a bad request](bugs/d23c3c46-wire-10-a-late-body-is-a-bad-request.md)
- [wire-11: a retryable end](bugs/d23c3c46-wire-11-a-retryable-end.md)
- [wire-12: a phantom member](bugs/d23c3c46-wire-12-a-phantom-member.md)
- [wire-13: a tagged empty struct](bugs/d23c3c46-wire-13-a-tagged-empty-struct.md)
- [wire-14: a dispute that came late](bugs/d23c3c46-wire-14-a-dispute-that-came-late.md)
- [wire-15: an outage ends a consumer](bugs/d23c3c46-wire-15-an-outage-ends-a-consumer.md)
- [wire-16: expired tokens at a start](bugs/d23c3c46-wire-16-expired-tokens-at-a-start.md)
- [wire-17: true equals one](bugs/d23c3c46-wire-17-true-equals-one.md)
- [record-3: a late follow-up reached a namesake at an address that had forgotten its receiver](bugs/d23c3c46-record-3-an-address-that-has-forgotten.md)
- [order-1: a newcomer's follow-ups were thought to overtake](bugs/d23c3c46-order-1-a-newcomers-follow-ups.md)
- [K30: an event that passed two limits in one call named either](bugs/d23c3c46-K30-two-limits-in-one-call.md)
- [K16: an id that is reused for a call with another home is applied again](bugs/d23c3c46-K16-an-id-at-another-home.md)
- [names-2: a deleted context's unique name stays taken for a while](bugs/d23c3c46-names-2-a-name-outlasts-its-deletion.md)
- [waits-1: `loom waits` listed a timer that had been replaced or deleted](bugs/d23c3c46-waits-1-a-replaced-timer-is-listed.md)
- [admin-2: a repeated task had another key](bugs/6e0c0c2c-admin-2-a-repeated-task-has-another-key.md)
- [admin-3: a restore that was resumed after the upgrade paid twice](bugs/6e0c0c2c-admin-3-a-restore-resumed-after-the-upgrade.md)
- [admin-4: a subtree's restore brought back a lifted ban](bugs/6e0c0c2c-admin-4-a-lifted-ban-returns.md)
- [admin-5: a build that renamed a feed was let in](bugs/6e0c0c2c-admin-5-a-renamed-feed-is-let-in.md)
- [admin-6: a shared table was read as empty after the upgrade](bugs/6e0c0c2c-admin-6-an-empty-table-after-the-upgrade.md)
- [admin-7: a visit from before the upgrade lost its context](bugs/6e0c0c2c-admin-7-an-old-visit-loses-its-context.md)
- [admin-8: a restored context's upgrade sent outside again](bugs/6e0c0c2c-admin-8-a-restored-upgrade-sends-again.md)
- [admin-9: a dead letter from before the upgrade was rejected again](bugs/6e0c0c2c-admin-9-an-old-dead-letter-is-rejected-again.md)
- [door-4: `loom feed` through a filter lost records](bugs/6e0c0c2c-door-4-a-feed-through-a-filter.md)
- [group-1: `loom lost` revived a replaced group](bugs/6e0c0c2c-group-1-lost-revives-a-group.md)
- [group-2: a fork across a change of members never served](bugs/6e0c0c2c-group-2-a-fork-across-a-drain.md)
- [group-3: each `loom lost` that `status` advised failed](bugs/6e0c0c2c-group-3-advice-after-a-lost-zone.md)
- [ledger-1: a dry run missed its own writes](bugs/6e0c0c2c-ledger-1-a-dry-run-misses-its-writes.md)
- [ledger-2: a caller went on past a failed call](bugs/6e0c0c2c-ledger-2-a-caller-outran-a-failed-call.md)
- [wire-1: a visit lapsed at a node without a cluster](bugs/6e0c0c2c-wire-1-a-visit-at-a-node-without-a-cluster.md)
- [wire-2: a failure ended subscriptions with `forbidden`](bugs/6e0c0c2c-wire-2-subscriptions-meet.md)
- [wire-3: map keys that are not strings did not survive JSON](bugs/6e0c0c2c-wire-3-keys-that-are-not-strings.md)
- [wire-4: generated C# erased a member](bugs/6e0c0c2c-wire-4-a-member-renamed-for-writing.md)
- [wire-5: a Rust mirror could not read its own types](bugs/6e0c0c2c-wire-5-a-rust-mirrors-types.md)
- [wire-6: a retry outgrew the limit on calls](bugs/6e0c0c2c-wire-6-a-retry-outgrew-the-limit.md)
- [wire-8: subscribers were sent to a node without the cluster's id](bugs/6e0c0c2c-wire-8-subscribers-at-a-node-without-the-id.md)
- [wire-9: a mirror stayed stale between two cut-off nodes](bugs/6e0c0c2c-wire-9-a-mirror-between-cut-off-nodes.md)
- [link-1: a call by name was forbidden to the context's new owner](bugs/6e0c0c2c-link-1-a-name-forbidden-to-its-new-owner.md)
- [link-2: a visit could not be kept or left once its visitor failed the rule for joining](bugs/6e0c0c2c-link-2-a-join-rule-asked-again.md)
- [link-3: calls failed for ten seconds after a new secret](bugs/6e0c0c2c-link-3-calls-after-a-new-secret.md)
- [link-4: a task's pause was forgotten at a move or a change of owner](bugs/6e0c0c2c-link-4-a-pause-that-was-forgotten.md)
- [link-5: a call at the bound of results was applied long after its deadline](bugs/6e0c0c2c-link-5-a-deadline-at-the-bound-of-results.md)
- [link-6: a call that followed its context was applied to a namesake](bugs/6e0c0c2c-link-6-following-reached-a-namesake.md)
- [link-7: younger tasks were tried first](bugs/6e0c0c2c-link-7-younger-tasks-first.md)
- [link-8: `loom feed` acknowledged records that lay unread in a socket](bugs/6e0c0c2c-link-8-a-feed-into-a-socket.md)
- [link-9: a large result never crossed a slow link](bugs/6e0c0c2c-link-9-a-result-on-a-slow-link.md)
- [K112: a large page put its shard's renewal off](bugs/6e0c0c2c-K112-a-large-page-puts-erasure-off.md)
- [K127: most scripts for shrinking disks ran only with an unusual setting](bugs/6e0c0c2c-K127-shrinking-disks-with-usual-settings.md)
- [K14: a retry under another role was applied again](bugs/6e0c0c2c-K14-a-retry-under-another-role.md)
- [K16: a reused id could get another call's outcome](bugs/6e0c0c2c-K16-a-reused-id-got-anothers-outcome.md)
- [K17: a retry that left out a `null` got `expired`](bugs/6e0c0c2c-K17-a-retry-without-its-null.md)
- [K18: deeply nested keys turned a view into `null`](bugs/6e0c0c2c-K18-deep-keys.md)
- [K20: a retry with a 128-bit integer in its other form got `expired`](bugs/6e0c0c2c-K20-a-wide-integers-other-form.md)
- [K37: one player stopped node after node](bugs/6e0c0c2c-K37-one-player-stopped-node-after-node.md)
- [K40: calls to kinds that don't exist swelled the metrics](bugs/6e0c0c2c-K40-unknown-kinds-in-metrics.md)
- [K46: a web page could read an insecure node after DNS rebinding](bugs/6e0c0c2c-K46-dns-rebinding.md)
- [K47: `loom` printed a player's line breaks](bugs/6e0c0c2c-K47-line-breaks-in-errors.md)
- [K53: a client that repeats a refused call gets `unavailable` for good](bugs/6e0c0c2c-K53-a-repeated-refusal.md)
- [K54: full disks gave no backup](bugs/6e0c0c2c-K54-no-backup-of-full-disks.md)
- [K55: good calls expire after most clocks were ahead](bugs/6e0c0c2c-K55-dates-that-were-forgotten-early.md)
- [K57: a root whose upgrade has created children is not empty](bugs/6e0c0c2c-K57-root-with-children-from-its-upgrade.md)
- [K72: a whole world's restore could not be resumed](bugs/6e0c0c2c-K72-whole-restore-not-resumed.md)
- [K130: the runner's players were more patient than real ones](bugs/6e0c0c2c-K130-the-runners-patient-players.md)
- [K73, K74, K76: a busy evening breaks the promises about time](bugs/6e0c0c2c-K73-K74-K76-a-busy-evening.md)
- [A detour was probed through a replica that was cut off too](bugs/6e0c0c2c-a-relay-that-is-cut-off-too.md)
- [backup-13: many backups of one shard failed](bugs/6e0c0c2c-backup-13-many-backups-at-once.md)
- [backup-2: a world that was larger than one disk could not be restored](bugs/6e0c0c2c-backup-2-world-larger-than-a-disk.md)
- [bans-left-out: the command of 6e0c0c2c left the bans out of a backup](bugs/6e0c0c2c-bans-left-out-by-an-old-command.md)
- [dashboard-3: the list of failovers hid outages](bugs/6e0c0c2c-dashboard-3-hidden-outages.md)
- [dashboard-4: a node that leads nothing showed 0% CPU](bugs/6e0c0c2c-dashboard-4-no-cpu-without-a-lead.md)
- [dashboard-5: a drain that could not finish began without a warning](bugs/6e0c0c2c-dashboard-5-a-drain-that-can-not-finish.md)
- [dashboard-6: smaller untruths of the dashboard](bugs/6e0c0c2c-dashboard-6-smaller-untruths.md)
- [deploy-10: a refused build had converted the data directory](bugs/6e0c0c2c-deploy-10-refused-build-converts.md)
- [disk-8: a small disk on which one large value was replaced stopped serving again](bugs/6e0c0c2c-disk-8-a-large-value-replaced.md)
- [field-11: a new key's token was refused for good](bugs/6e0c0c2c-field-11-a-new-key.md)
- [field-12: a file beside the log kept a node from starting](bugs/6e0c0c2c-field-12-files-beside-the-log.md)
- [field-14: a key with a short coordinate checked no token](bugs/6e0c0c2c-field-14-a-short-coordinate.md)
- [field-8: a reload just after a start ended the node](bugs/6e0c0c2c-field-8-reload-just-after-a-start.md)
- [forms-1: an access rule saw another value than its handler](bugs/6e0c0c2c-forms-1-a-rule-saw-another-value.md)
- [forms-2: `loom feed` acknowledged records that went into a removed file](bugs/6e0c0c2c-forms-2-a-feed-into-a-removed-file.md)
- [forms-3: a value's meaning depended on the length of its call](bugs/6e0c0c2c-forms-3-deep-tags-in-a-long-call.md)
- [forms-4: small calls with nested tags held a node](bugs/6e0c0c2c-forms-4-nested-tags-held-a-node.md)
- [forms-5: two rare values are not recognized in a retry in the other encoding](bugs/6e0c0c2c-forms-5-a-retry-in-the-other-encoding.md)
- [forms-6: a malformed binary call took fifty times its size](bugs/6e0c0c2c-forms-6-a-malformed-call-took-memory.md)
- [gate-1: a process of CI escaped the cores that it was given](bugs/6e0c0c2c-gate-1-a-fork-escaped-its-cores.md)
- [group-4: a wiped former member voted for its old group](bugs/6e0c0c2c-group-4-a-missing-tombstone.md)
- [guard-2: long event names were kept in memory](bugs/6e0c0c2c-guard-2-long-names-were-kept.md)
- [guard-3: one deep value made `loom dead-letters` and `loom inspect` fail](bugs/6e0c0c2c-guard-3-a-deep-value-stopped-commands.md)
- [guard-6: a player wrote lines of the log](bugs/6e0c0c2c-guard-6-forged-log-lines.md)
- [image-1: an image with the machine's memory passed for an intact disk](bugs/6e0c0c2c-image-1-an-image-with-memory.md)
- [K10: a wrong page image would reach every replica](bugs/6e0c0c2c-k10-comparing-images.md)
- [seeds-2: an old disk refused `loom lost` for a former member's sake](bugs/dd14cff1-seeds-2-an-old-disk-counts-a-former-member.md)
- [seeds-3: a shard went on counting parked tasks that had left](bugs/d23c3c46-seeds-3-parked-tasks-that-are-counted-for-good.md)
- [P146: a deleted context's name outlasts a short `--erase-within`](bugs/dd14cff1-p146-a-name-outlasts-its-context.md)
- [K117: gossip still called a node lost after it had returned](bugs/6e0c0c2c-k117-lost-outlives-a-return.md)
- [K29: a fork's wiped node made its namesake's disk look old](bugs/6e0c0c2c-k29-a-forks-wiped-node.md)
- [K3: a log of format 4 that had lost a file is taken for whole](bugs/6e0c0c2c-k3-a-file-lost-in-format-4.md)
- [K51: one replica that could not write kept its shard down after a loss of power](bugs/6e0c0c2c-k51-a-replica-that-cannot-write.md)
- [K63: a node was said to abort when its log rots](bugs/6e0c0c2c-k63-rot-under-a-running-node.md)
- [K64: no election ended if a needed voter took over 6 s to flush](bugs/6e0c0c2c-k64-a-slow-vote.md)
- [K70: a cluster was once not whole a minute after two nodes had returned](bugs/6e0c0c2c-k70-not-whole-after-a-return.md)
- [known-2: a flood starved callers over HTTP again](bugs/6e0c0c2c-known-2-a-flood-starved-http-again.md)
- [late-1: a ban or a rule that was held up replaced a later one](bugs/6e0c0c2c-late-1-a-late-ban-or-rule.md)
- [libs-3: generated C# read a new variant as the only old one](bugs/6e0c0c2c-libs-3-the-only-variant.md)
- [libs-4: after a restore, `reflect` returned too soon](bugs/6e0c0c2c-libs-4-reflect-after-a-restore.md)
- [libs-5: a `hello` that had waited set the clock back](bugs/6e0c0c2c-libs-5-a-stale-hello.md)
- [libs-6: calls failed though the source had a good token](bugs/6e0c0c2c-libs-6-calls-that-outlive-their-token.md)
- [libs-7: a TypeScript call never got an outcome](bugs/6e0c0c2c-libs-7-a-call-without-an-outcome.md)
- [libs-8: an infinite float stopped a typed C# mirror or consumer](bugs/6e0c0c2c-libs-8-infinity-in-csharp.md)
- [libs-9: a visit left its player with a second connection](bugs/6e0c0c2c-libs-9-a-visits-second-connection.md)
- [live-14: a visit with a short grace lapsed at a cut-off node](bugs/6e0c0c2c-live-14-a-short-grace-at-a-cut-off-node.md)
- [live-9: withheld outputs got a player closed as `overloaded`](bugs/6e0c0c2c-live-9-withheld-outputs-were-charged.md)
- [place-1: a restore in place doubles what clients have paid out](bugs/6e0c0c2c-place-1-clients-payments-across-the-border.md)
- [place-2: a restore in place recorded facts again](bugs/6e0c0c2c-place-2-facts-recorded-again.md)
- [place-3: a restore into a fork paid the outside again](bugs/6e0c0c2c-place-3-a-fork-pays-again.md)
- [place-4: a restored visit's end paid again through another shard](bugs/6e0c0c2c-place-4-on-leave-across-shards.md)
- [record-5: after a failover, a query saw its client's later writes](bugs/6e0c0c2c-record-5-a-query-saw-later-writes.md)
- [record-6: a retry got `expired` beside a call that reused its id](bugs/6e0c0c2c-record-6-a-retry-beside-a-reused-id.md)
- [record-7: a JSON client could not send back a 128-bit integer](bugs/6e0c0c2c-record-7-wide-integers-in-json.md)
- [rerun-1: an event claimed ranges of pages that had left memory](bugs/6e0c0c2c-rerun-1-ranges-of-pages-that-had-left.md)
- [rerun-2: a poisoned player was forbidden to subscribe](bugs/6e0c0c2c-rerun-2-a-poisoned-player-was-forbidden.md)
- [rerun-3: an upgrade made a context too large to restore](bugs/6e0c0c2c-rerun-3-an-upgrade-outgrew-a-restore.md)
- [second-1: the real cluster stopped, and the revived one served](bugs/6e0c0c2c-second-1-the-real-cluster-stopped.md)
- [second-2: a reused id got the outcome of another variant](bugs/6e0c0c2c-second-2-two-variants-that-hold-null.md)
- [second-3: writes between queries commit one at a time](bugs/6e0c0c2c-second-3-writes-between-queries.md)
- [second-4: a follower could not expose another follower's image](bugs/6e0c0c2c-second-4-followers-did-not-see-each-other.md)
- [sibling-6: the index of dead letters kept the name of a sender that had moved](bugs/6e0c0c2c-sibling-6-a-senders-name-after-a-move.md)
- [store-1: one context that was overwritten filled the disks](bugs/6e0c0c2c-store-1-a-chain-without-end.md)
- [store-2: disks that Loom alone had filled refused reads](bugs/6e0c0c2c-store-2-full-disks-refuse-reads.md)
- [store-3: on full disks, a findable context or its owner could not be deleted](bugs/6e0c0c2c-store-3-full-disks-refuse-a-deletion.md)
- [store-4: a timer's name stayed on the shard that it had moved from](bugs/6e0c0c2c-store-4-a-timers-name-after-a-move.md)
- [store-5: a source that crashed kept the pages that had moved away](bugs/6e0c0c2c-store-5-pages-that-a-move-left.md)
- [store-6: an idle shard forgot nothing while its leader kept changing](bugs/6e0c0c2c-store-6-idle-amid-elections.md)
- [store-7: on full disks, emptying half of each context freed nothing](bugs/6e0c0c2c-store-7-emptying-frees-nothing.md)
- [stress-1: outputs that had piled up made an entry that no link carried](bugs/6e0c0c2c-stress-1-held-outputs-in-one-entry.md)
- [stress-2: a large context could not be upgraded](bugs/6e0c0c2c-stress-2-upgrade-of-a-large-context.md)
- [stress-4: a world with many `Apart` contexts could not be backed up](bugs/6e0c0c2c-stress-4-backup-of-many-apart.md)
- [stress-5: inspecting a large context restarted its node](bugs/6e0c0c2c-stress-5-inspecting-a-large-context.md)
- [stress-6: a large deletion restarted its node](bugs/6e0c0c2c-stress-6-a-large-deletion.md)
- [stress-9: removed rules counted against the limit for ever](bugs/6e0c0c2c-stress-9-removed-rules-count.md)
- [tables-2: publishing rows that a child had read undid a publishing](bugs/6e0c0c2c-tables-2-rows-through-a-child.md)
- [tables-3: a subtree was restored before its shared tables](bugs/6e0c0c2c-tables-3-region-before-its-tables.md)
- [tables-4: a cursor into expired records of format 8 is believed](bugs/6e0c0c2c-tables-4-old-cursor-into-expired-records.md)
- [time-5: a node on probation stayed idle beside overloaded ones](bugs/6e0c0c2c-time-5-idle-on-probation.md)
- [time-6: the move of a region that had spread overloaded its lane](bugs/6e0c0c2c-time-6-a-move-with-many-holes.md)
- [time-7: a checkpoint took half of a busy lane's core](bugs/6e0c0c2c-time-7-checkpoints-took-half-a-core.md)
- [narrow-6, narrow-8: a move's reported pause, and moves during an upgrade](bugs/6e0c0c2c-narrow-6-a-moves-reported-pause.md)
- [tolerates-1: `tolerates` rose before a removal was flushed](bugs/6e0c0c2c-tolerates-1-rises-too-early.md)
- [types-11: items that depend on each other took quadratic time](bugs/6e0c0c2c-types-11-dependent-items.md)
- [types-13: draining a queue ended its node](bugs/6e0c0c2c-types-13-draining-a-queue.md)
- [types-6: a JSON client could not send a tagged enum that holds integer keys](bugs/6e0c0c2c-types-6-keys-within-a-tag.md)
- [types-8: a JSON client got Serde's marker around a `RawValue`](bugs/6e0c0c2c-types-8-a-marker-around-raw-json.md)
- [user-4: `dev` ended, and removed its world, at a refused build](bugs/6e0c0c2c-user-4-dev-ended-at-a-refused-build.md)
- [user-6: a `Sandbox` committed a typed query's writes](bugs/6e0c0c2c-user-6-a-sandbox-committed-a-query.md)
- [user-7: a `Sandbox` dropped old outputs](bugs/6e0c0c2c-user-7-a-sandbox-dropped-outputs.md)
- [user-8: a `Sandbox` panicked at a call by name](bugs/6e0c0c2c-user-8-a-sandbox-and-a-name.md)
- [assent-1: a long sweep never ends beside other sweeps](bugs/6e0c0c2c-assent-1-a-long-sweep-never-ends.md)
- [assent-2: a sweep waits behind sweeps that need a dead shard](bugs/6e0c0c2c-assent-2-a-sweep-waits-for-a-shard-of-others.md)
- [core-5: an audit starved while large contexts were written](bugs/6e0c0c2c-core-5-an-audit-starved.md)
- [types-7: a query starved while a ranking that it did not read was written](bugs/6e0c0c2c-types-7-a-query-starved.md)
- [types-10: a query waited for a failed node that had none of its contexts](bugs/6e0c0c2c-types-10-a-query-waited-for-a-stranger.md)
- [core-6: overlapping snapshot reads kept a context from moving](bugs/6e0c0c2c-core-6-reads-blocked-a-move.md)
- [core-7: a slow callee with a long result was run again and again](bugs/6e0c0c2c-core-7-a-long-result-ran-again.md)
- [core-8: events that called one slow method took many times as long across shards](bugs/6e0c0c2c-core-8-slow-callees-collided.md)
- [stress-7: the owner of many `Apart` contexts could not be moved](bugs/6e0c0c2c-stress-7-moving-the-owner-of-many-apart.md)
- [assent-3: sweeps rest although nothing else waits](bugs/6e0c0c2c-assent-3-sweeps-rest-on-an-idle-cluster.md)
- [away-1: a context's id tells what its guard hides](bugs/6e0c0c2c-away-1-an-id-leads-past-a-guard.md)
- [away-2: a call whose token was refused outlasts its deadline](bugs/6e0c0c2c-away-2-a-deadline-after-a-refused-token.md)
- [away-3: calls stay at a cut-off node once all nodes are avoided](bugs/6e0c0c2c-away-3-calls-stay-at-a-cut-off-node.md)
- [border-1: a resumed restore opens an empty world](bugs/6e0c0c2c-border-1-a-resume-opens-an-empty-world.md)
- [border-2: a flat world's restore is very slow](bugs/6e0c0c2c-border-2-a-flat-world-is-moved-piece-by-piece.md)
- [border-3: held facts make a restored timer fail](bugs/6e0c0c2c-border-3-held-facts-fail-a-timer.md)
- [X73: a failed period of `every_without_skipping` had no event](bugs/6e0c0c2c-X73-a-failed-period-had-no-event.md)
- [Work whose method a deploy had removed waited for ever](bugs/6e0c0c2c-removed-methods-waited-for-ever.md)
- [K68: a visit whose `#[on_leave]` panicked never ended](bugs/6e0c0c2c-K68-a-visit-that-never-ended.md)
- [X36: a context that was attached elsewhere than `detach` was told got lost](bugs/6e0c0c2c-X36-attached-elsewhere.md)
- [link-6: a following call with a `home` reached a namesake](bugs/6e0c0c2c-link-6-a-following-call-with-a-home.md)
- [X39: the deploy check let in another type of a feed's records](bugs/6e0c0c2c-X39-a-feed-changed-its-type.md)
- [X57: the later of two events saw older shared tables](bugs/6e0c0c2c-X57-an-older-revision-in-the-later-event.md)
- [X74: a task's try counted as failed at a build that could not read its input](bugs/6e0c0c2c-X74-an-unreadable-input-counted-as-a-failure.md)
- [count-1: a retry that its node had repeated counted nothing](bugs/6e0c0c2c-count-1-a-repeated-retry-counted-nothing.md)
- [stress-10: `loom tasks retry --from` retried no large tasks](bugs/6e0c0c2c-stress-10-retrying-large-tasks.md)
- [ops-4: the listing of parked tasks missed a traveller](bugs/6e0c0c2c-ops-4-a-listing-missed-a-traveller.md)
- [later-3: `loom tasks retry --from` can report a failure while a context outside that subtree keeps changing owner with a parked task](bugs/6e0c0c2c-later-3-a-retry-fails-for-a-strangers-trade.md)
- [later-1: `loom tasks discard --from` takes only one of two parked tasks that have one key](bugs/6e0c0c2c-later-1-a-discard-misses-a-twin.md)
- [stress-8: findable contexts of one name cost quadratic time](bugs/6e0c0c2c-stress-8-many-findable-namesakes.md)
- [border-4: a rescue parks tasks that never ran](bugs/6e0c0c2c-border-4-a-rescue-parks-new-tasks.md)
- [gate-2: the simulator's check of stages asked for more than the manual](bugs/6e0c0c2c-gate-2-a-check-of-stages-asked-too-much.md)
- [pipe-1: a call by name is applied twice in Rust](bugs/6e0c0c2c-pipe-1-a-call-by-name-is-applied-twice.md)
- [pipe-2: `loom feed` appends a record to half a line](bugs/6e0c0c2c-pipe-2-a-feed-is-ended-within-a-line.md)
- [K140: an HTTP call without an id got `expired` although it was applied](bugs/d23c3c46-K140-a-call-without-an-id.md)
- [latch-1: a call without an id outlived its token's key](bugs/9ecf5674-latch-1-a-call-outlives-its-key.md)
- [latch-2: a repeated ban was refused for its own change](bugs/9ecf5674-latch-2-a-repeated-ban-meets-itself.md)
- [latch-3: a starting node with a slow clock still took expired tokens](bugs/580da207-latch-3-a-starting-node-takes-expired-tokens.md)
- [Faults of security, forms and hangs that stay open](bugs/d23c3c46-edges-that-stay-open.md)
- [seeds-4: a change of owner waits over 10 s](bugs/e50d84f8-seeds-4-a-change-of-owner-waits.md)
- [flush-1: while every flush takes 15 s, no retry gets an outcome](bugs/d23c3c46-flush-1-retries-starve.md)
- [pipe-3: closed subscriptions count against the limit](bugs/6e0c0c2c-pipe-3-closed-subscriptions-still-count.md)
- [`attend` did not follow its context in three clients](bugs/attend-did-not-follow-its-context.md)
- [A call by name was overtaken by its session's later calls](bugs/a-call-by-name-was-overtaken.md)
- [A zero lost its sign in C#](bugs/a-zero-lost-its-sign.md)
- [pipe-4: a large mirror stalls its player again and again](bugs/6e0c0c2c-pipe-4-a-large-mirror-stalls-calls.md)
- [seeds-1: fresh seeds left a visitor silent, and a replica unrepaired](bugs/6e0c0c2c-seeds-1-two-fresh-failures.md)
- [thin-1: a release of held outputs fills the disks, and its shard hangs](bugs/6e0c0c2c-thin-1-a-release-fills-the-disks.md)
- [why-1: `loom why` took a client's name for a flag](bugs/6e0c0c2c-why-1-a-client-with-a-hyphen.md)
- [copies-1: a new node refused neither a restarting cluster nor its copy](bugs/6e0c0c2c-copies-1-a-new-node-between-a-cluster-and-its-copy.md)
- [health-3: `/readyz` and `/healthz` asked too little](bugs/6e0c0c2c-health-3-checks-that-asked-too-little.md)
- [founding-1: a node that was destroyed during `init` kept the cluster from starting](bugs/6e0c0c2c-founding-1-a-node-destroyed-during-init.md)
- [lost-1: `loom lost` refused a name that no node had saved](bugs/6e0c0c2c-lost-1-a-name-that-nobody-saved.md)
- [copies-2: a copy on its stopped original's machine made the original look old](bugs/6e0c0c2c-copies-2-a-copy-on-its-originals-machine.md)
- [rejoin-1: a shard waits with one full, one rebooted and one dead follower](bugs/6e0c0c2c-rejoin-1-full-rebooted-and-dead.md)
- [vanishing-1: a test demanded a restart where a rebuild was right](bugs/6e0c0c2c-vanishing-1-a-test-that-demanded-a-restart.md)
- [group-5: a revived cluster did not stop beside the real one](bugs/6e0c0c2c-group-5-a-revival-that-does-not-stop.md)
- [flaky-1: a test took a dropped socket for closed](bugs/6e0c0c2c-flaky-1-a-closed-socket-that-was-still-open.md)
- [flaky-2: three races in the tests of vanishing files](bugs/6e0c0c2c-flaky-2-a-removal-that-the-storage-undid.md)
- [flaky-3: tests gave their servers ports that anybody could take](bugs/6e0c0c2c-flaky-3-ports-that-were-let-go.md)
- [flaky-4: a local cluster's `pause` returned while the node still ran](bugs/6e0c0c2c-flaky-4-a-paused-node-that-still-ran.md)
- [flaky-5: a test counted one slow call, and the command had sent two copies](bugs/6e0c0c2c-flaky-5-a-slow-call-that-was-sent-twice.md)
- [flaky-6: a test relied on calls staying open at a node that had given up on its shard](bugs/6e0c0c2c-flaky-6-calls-that-did-not-stay-open.md)
- [seam-2: `loom keys --renew` replaces links, and leaves their files old](bugs/6e0c0c2c-seam-2-a-renewal-drops-links.md)
- [later-2: A subtree's restore brings no bans into a cluster that was restored from a restored cluster's backup](bugs/6e0c0c2c-later-2-a-copy-of-a-copy-lacks-bans.md)
- [shift-1: a restore asks about its owners only at its start](bugs/6e0c0c2c-shift-1-owners-change-during-a-restore.md)
- [shift-6: the dashboard gives a deleted context's task to a namesake](bugs/6e0c0c2c-shift-6-the-dashboard-pays-a-stranger.md)
- [shift-2: a refreshed copy runs a backup's overdue tasks](bugs/6e0c0c2c-shift-2-a-refreshed-copy-charges-again.md)
- [shift-4: a rescue does not say that there were shared tables](bugs/6e0c0c2c-shift-4-a-rescue-forgets-its-tables.md)
- [shift-7: the dashboard calls a task dealt with that is still parked](bugs/6e0c0c2c-shift-7-the-dashboard-misses-a-traveller.md)
- [shift-3: a fork takes no bans from its original's later backup](bugs/6e0c0c2c-shift-3-a-fork-lacks-later-bans.md)
- [shift-5: Ctrl-C at a restore's question leaves the restore begun](bugs/6e0c0c2c-shift-5-ctrl-c-at-the-question.md)
- [shift-8: `loom keys` takes malformed hosts, and overwrites a secret](bugs/6e0c0c2c-shift-8-keys-as-typed.md)

### Found in 7a0581c4 and its fixes
- [A move invents dead letters](bugs/7a0581c4-a-move-invents-dead-letters.md)
- [K54 again: full disks lost a cut that fell within a checkpoint](bugs/a-cut-within-a-checkpoint-on-full-disks.md)
- [Two guesses about what 7a0581c4 had stored: a restored follow-up, and a torn fork](bugs/7a0581c4-two-guesses-about-old-data.md)
- [Three leads: a caller's audience, a mirror beyond the limit, and late timers in the checker](bugs/7a0581c4-three-leads-in-clients-and-checks.md)
- [promises-8: a full lane overrates its contexts, so none fits anywhere](bugs/promises-8-a-full-lane-overrates-its-contexts.md)
- [record-16: late packets let a follow-up reach a namesake](bugs/7a0581c4-record-16-late-packets-pay-a-namesake.md)
- [convoy-2: two sweeps that conflict share a turn in vain](bugs/convoy-2-two-sweeps-share-a-turn-in-vain.md)
- [raft-9, a fourth time: images and moves crowd calls out of a full tail](bugs/raft-9-images-and-moves-crowd-calls-out.md)
- [A visit that a wrong clock had dated lapsed late](bugs/e482a883-a-visit-dated-by-a-wrong-clock.md)

### Found in b59f42ed and its fixes
- [K47: a log in JSON kept some of a player's control characters](bugs/6e0c0c2c-K47-controls-in-a-json-log.md)
- [Disks that fill amid a checkpoint stop the root shard too](bugs/b59f42ed-H110-disks-that-fill-amid-a-checkpoint.md)
- [K206: a rescue did not say how old its disks are](bugs/b59f42ed-K206-the-age-of-a-rescued-disk.md)
- [K217, K218 and K219: wall clocks chose between two contexts of one address](bugs/b59f42ed-K217-K219-clocks-chose-the-receiver.md)
- [K220: a restore on slow clocks ran tasks again](bugs/b59f42ed-K220-a-restore-on-slow-clocks.md)
- [K223: a retry across the upgrade from 0.1.0 could be applied twice if its `home` had been rewritten](bugs/b59f42ed-K223-a-home-that-was-rewritten.md)
- [K313: after a long outage, a client stayed at its cut-off node for up to 12 s](bugs/b59f42ed-K313-a-stay-of-twelve-seconds.md)
- [A follow-up by name had no end](bugs/b59f42ed-a-follow-up-by-name-without-an-end.md)
- [access-1: small calls under the id of a large open call stalled a lane](bugs/b59f42ed-access-1-small-calls-under-an-open-id.md)
- [access-2: the digest of a call with keys within keys took a shard 0.8 s](bugs/b59f42ed-access-2-keys-within-keys.md)
- [access-4: a withdrawn key acted through a request whose body came late](bugs/b59f42ed-access-4-a-late-body.md)
- [author-1: An `#[on_leave]` method in another module never ran](bugs/b59f42ed-author-1-leave-in-a-further-block.md)
- [author-10: One seat whose function panicked failed `emit_to_group` for every group](bugs/b59f42ed-author-10-panicking-seat-fails-emits.md)
- [author-11: A refusal lacked the fields of some numbers and texts that it quoted](bugs/b59f42ed-author-11-refusal-lacks-quoted-fields.md)
- [author-12: a timer that Loom itself rejected was gone](bugs/b59f42ed-author-12-a-timer-that-loom-rejects.md)
- [author-2: `#[visible(to = FUNCTION)]` on `Children` showed them to every viewer](bugs/b59f42ed-author-2-function-on-children-ignored.md)
- [author-3: a unique context was lost to its name under an owner without a field for it](bugs/b59f42ed-author-3-an-owner-without-a-field.md)
- [author-4: `cx.create_unique` changed an owner before its upgrade](bugs/b59f42ed-author-4-an-owner-changed-before-its-upgrade.md)
- [author-5: Of two `guard` options, the first was dropped](bugs/b59f42ed-author-5-first-guard-dropped.md)
- [author-6: `Presence::of` did not give a name's visits oldest first](bugs/b59f42ed-author-6-visits-not-oldest-first.md)
- [author-7: A read-only method wrote if a timer, its owner or its own context called it](bugs/b59f42ed-author-7-read-only-method-writes.md)
- [author-8: A sandbox's typed call did not run at its home](bugs/b59f42ed-author-8-sandbox-drops-the-home.md)
- [author-9: A sandbox gave a player the outputs of a context to which he may not subscribe](bugs/b59f42ed-author-9-sandbox-outputs-without-subscribing.md)
- [bond-1: follow-ups were rejected when many clients each replaced a context and sent to it](bugs/b59f42ed-bond-1-a-chain-of-holds.md)
- [bond-2: a mailing to many contexts that were not in memory is partly rejected](bugs/b59f42ed-bond-2-a-mailing-to-cold-contexts.md)
- [bond-3: when many addresses change hands at once, most stay in doubt for minutes](bugs/b59f42ed-bond-3-many-newcomers-stay-in-doubt.md)
- [client-1: behind a load balancer, a client stayed at a cut-off node for good](bugs/b59f42ed-client-1-a-balancer-leads-to-a-cut-off-node.md)
- [client-2: with one host name for all nodes, a client dialled only its cut-off node](bugs/b59f42ed-client-2-one-name-for-all-nodes.md)
- [client-4: TypeScript's `-0` was no integer in a value of any form](bugs/b59f42ed-client-4-a-zero-with-a-sign.md)
- [copies-1: a follow-up by name asks the directory only once](bugs/b59f42ed-copies-1-a-name-is-asked-once.md)
- [dashboard-1: an open dialog went on saying that a node may be stopped](bugs/b59f42ed-dashboard-1-a-verdict-that-stayed.md)
- [engine-1: a reused id got another call's result if they differed in where a `null` stood](bugs/b59f42ed-engine-1-a-null-in-another-map.md)
- [engine-2: an id that was reused at another home got `expired` while the first call was open](bugs/b59f42ed-engine-2-an-open-id-at-another-home.md)
- [engine-4: a retry with a large float got `expired` in the other encoding](bugs/b59f42ed-engine-4-a-large-float-in-the-other-encoding.md)
- [field-10: `--disk-mib` is ignored on a file system that reports no size](bugs/b59f42ed-field-10-a-budget-without-a-size.md)
- [heir-1: checkpoints that are cut short stop a shard for good](bugs/b59f42ed-heir-1-checkpoints-that-are-cut-short.md)
- [heir-2: a failover waits for the heir's step of warming up](bugs/b59f42ed-heir-2-a-failover-waits-for-warming.md)
- [heir-3: on slow disks each new leader deposes itself while it opens its engine](bugs/b59f42ed-heir-3-cold-leaders-depose-themselves.md)
- [heir-4: short terms let the tail grow without a bound](bugs/b59f42ed-heir-4-short-terms-let-the-tail-grow.md)
- [heir-5: a busy shard's snapshot starts over for as long as the writes go on](bugs/b59f42ed-heir-5-writes-outrun-every-snapshot.md)
- [lead-1: a follow-up by name reached a later namesake](bugs/b59f42ed-lead-1-a-letter-by-name-and-a-namesake.md)
- [lead-2, K247: the command of an earlier release left the issuers out of a backup](bugs/b59f42ed-lead-2-an-old-command-takes-a-backup.md)
- [lead-3: a higher `revision` of an issuer had a retry applied twice (K222)](bugs/b59f42ed-lead-3-a-retry-meets-a-higher-revision.md)
- [lead-5, K227: a node that was killed as it joined opened a torn fork](bugs/b59f42ed-lead-5-half-joined-node-opens-a-fork.md)
- [lead-7, K228: a torn fork that kept players out still called the outside](bugs/b59f42ed-lead-7-a-closed-fork-calls-the-outside.md)
- [lead-9: C# sent a `1.0` that it had read back as `1`](bugs/b59f42ed-lead-9-a-whole-float-in-csharp.md)
- [ledger-1: a follow-up paid a namesake after its sender's clock was set right](bugs/b59f42ed-ledger-1-a-clock-that-was-set-right.md)
- [ledger-2: living contexts were nobody after an outage of the directory](bugs/b59f42ed-ledger-2-nobody-after-an-outage.md)
- [ledger-3: a shard that came back committed events on a replaced table](bugs/b59f42ed-ledger-3-a-replaced-table-after-an-outage.md)
- [ledger-4 and ledger-5: messages between shards that carried no clock](bugs/b59f42ed-ledger-4-and-5-messages-without-a-clock.md)
- [mark-1: A member that was left out took the next build's default](bugs/b59f42ed-mark-1-an-omitted-member-takes-a-new-default.md)
- [mark-10: A unit struct became `None` in an `Option`](bugs/b59f42ed-mark-10-a-unit-becomes-none.md)
- [mark-11: A variant with a doc comment could not be added to a map's keys](bugs/b59f42ed-mark-11-a-doc-comment-on-a-key.md)
- [mark-2: A name in `retired` also retired all else of that name](bugs/b59f42ed-mark-2-one-retired-name-for-two-things.md)
- [mark-3: Retiring a member in one place retired it in others](bugs/b59f42ed-mark-3-a-member-retired-in-other-places.md)
- [mark-4: A struct with `deny_unknown_fields` was unreadable once it had retired a member](bugs/b59f42ed-mark-4-a-strict-struct-cannot-retire.md)
- [mark-5: Adding a member to such a struct failed calls during the rollout](bugs/b59f42ed-mark-5-a-strict-struct-cannot-gain.md)
- [mark-6: A field that was in `retired` was not held to its conversion](bugs/b59f42ed-mark-6-a-retired-field-is-not-converted.md)
- [mark-7: `#[on_rejected]` could not read an argument that its follow-up had left out](bugs/b59f42ed-mark-7-a-refund-lacks-an-omitted-argument.md)
- [mark-8: A second `#[on_join]` method never ran](bugs/b59f42ed-mark-8-second-method-for-a-purpose.md)
- [mark-9: A timer that a player named could be that of her visit](bugs/b59f42ed-mark-9-timer-named-like-a-visits.md)
- [plug-1: C# bindings drop a map's entry whose key is a new variant](bugs/b59f42ed-plug-1-csharp-drops-a-new-key.md)
- [plug-2: C# bindings put optional arguments in alphabetical order](bugs/b59f42ed-plug-2-csharp-arguments-change-places.md)
- [plug-3: the Rust client reads an infinite float as `null`](bugs/b59f42ed-plug-3-rust-reads-infinity-as-null.md)
- [plug-4: a task is tried long after its deadline](bugs/b59f42ed-plug-4-a-first-try-after-the-deadline.md)
- [plug-5: A feed's old records did not fit the bindings after a member was written under another name](bugs/b59f42ed-plug-5-new-bindings-and-old-records.md)
- [plug-6: tasks that only wait make a node start thousands of threads](bugs/b59f42ed-plug-6-threads-of-waiting-tasks.md)
- [quiet-1: follow-ups to a former address paid a namesake once the forwarding address had expired](bugs/b59f42ed-quiet-1-letters-to-a-former-address.md)
- [quiet-2: a new context rejected the follow-up of its own creation](bugs/b59f42ed-quiet-2-a-late-arrival.md)
- [quiet-3: a restore in place delivered follow-ups whose sending it had undone](bugs/b59f42ed-quiet-3-undone-letters-under-way.md)
- [quiet-4: a restored context got the follow-ups of a later context at its address](bugs/b59f42ed-quiet-4-letters-for-a-later-tenant.md)
- [quiet-5: a restore in place from a rescue left an undone dead letter unmarked](bugs/b59f42ed-quiet-5-a-rescues-stamp.md)
- [quiet-6: a follow-up paid a namesake after a deletion, a move and a creation within 100 ms](bugs/b59f42ed-quiet-6-a-quick-move.md)
- [quiet-7: a `delete_self_if` that was held back vanished](bugs/b59f42ed-quiet-7-a-vanished-self-deletion.md)
- [quiet-8: a path forgot its ends when its shard's clock leapt](bugs/b59f42ed-quiet-8-a-leap-ages-the-ends.md)
- [Seed 906: an instalment listed half of a page that had been cleared](bugs/b59f42ed-seed-906-half-of-a-cleared-page.md)
- [shrink-3: five machines were advised to shrink](bugs/b59f42ed-shrink-3-five-machines-advised-to-shrink.md)
- [steward-1: A dead letter's retry dropped what a retyped argument lacks](bugs/b59f42ed-steward-1-a-retry-drops-a-retyped-argument.md)
- [steward-2: A deploy that was turned back disarmed a restore's check of retired arguments](bugs/b59f42ed-steward-2-a-canary-disarms-a-restores-check.md)
- [The players of a withdrawn issuer can be impersonated](bugs/b59f42ed-steward-3-a-withdrawn-issuers-prefix-is-free.md)
- [A rescue of a cluster that has ever had 65,537 bans can't be restored](bugs/b59f42ed-steward-4-ended-bans-block-a-rescue.md)
- [steward-4: bans that had long ended made a rescue that no cluster took](bugs/b59f42ed-steward-4-ended-bans-in-a-rescue.md)
- [steward-5: a lifted ban came back through two restores](bugs/b59f42ed-steward-5-a-lifted-ban-comes-back.md)
- [A lifted ban returns after two restores](bugs/b59f42ed-steward-5-a-lifted-ban-returns-after-two-restores.md)
- [A stop of all nodes undoes `loom spread`](bugs/b59f42ed-steward-6-a-full-stop-undoes-spread.md)
- [`loom spread` holds only what it has moved](bugs/b59f42ed-steward-7-spread-holds-only-what-it-has-moved.md)
- [`loom spread` moves contexts that are pinned by their kind](bugs/b59f42ed-steward-8-spread-moves-pinned-contexts.md)
- [A deleted context's task pays again after a restore in place](bugs/b59f42ed-steward-9-a-restored-orphan-pays-again.md)
- [steward-9: a restore in place brought back a deleted context's task without a mark](bugs/b59f42ed-steward-9-restored-orphans.md)
- [stint-1: one slow follower holds back its shard's writes for good](bugs/b59f42ed-stint-1-a-slow-follower-holds-the-writes.md)
- [studio-1: `cx.named` found nobody after a parcel was attached elsewhere](bugs/b59f42ed-studio-1-nobody-after-a-diverted-parcel.md)
- [studio-2: A marked method that its own context called was not undone by its error](bugs/b59f42ed-studio-2-own-call-not-undone.md)
- [toll-1: after a change of prefix, one subject has its retry records in two places](bugs/b59f42ed-toll-1-one-subject-with-two-sets-of-records.md)
- [toll-2: two players share their ids once a prefix has gone to another issuer](bugs/b59f42ed-toll-2-two-players-share-their-ids.md)
- [undo-1: after an undone `publish`, an event overwrote a table's latest rows](bugs/b59f42ed-undo-1-an-undone-publish-loses-rows.md)
- [veil-1: a seat shows a field that is for its target alone](bugs/b59f42ed-veil-1-a-seat-shows-a-targets-field.md)
- [veil-2: a connection's change of lane stalls its large mirror](bugs/b59f42ed-veil-2-a-change-of-lane-stalls-mirrors.md)
- [grow-1: reads stall on tiny disks that have just been relieved](bugs/reads-stall-on-tiny-relieved-disks.md)

## Runs

- [800 nodes on one machine](runs/2027-01-01-eight-hundred-nodes.md): why the first try timed out, and what grew with the cluster.
- [How true `tolerates` is](runs/2027-01-01-how-true-tolerates-is.md): how long it overstates after each kind of failure.
- [Timers and rolling upgrades, measured](runs/2027-01-01-timers-and-upgrades-measured.md): lateness, and an upgrade under load.
- [The baseline](runs/2027-01-01-baseline.md): the commit that later versions are measured against.
- [What four readings found](runs/2027-01-01-review-findings.md): input that the simulator never makes.
- [What separate machines showed](runs/2027-01-01-separate-machines.md): filling new regions, a log that starved its checkpoints, and what a cluster does when it is full.
- [Open bugs that had no test, and what still has none](runs/2027-01-02-open-bugs-that-had-no-test.md)
- [Starved networks and many nodes, looked for again (known-5, known-6)](runs/2027-01-02-known-5-known-6-looked-for-again.md)
- [Are the tests as strict as at f884216?](runs/2027-01-02-are-the-tests-as-strict.md)
- [What the fixes since f884216 cost together](runs/2027-01-02-what-the-fixes-cost.md)
- [Checks from outside](runs/2027-01-02-verification.md): the first runs of the black-box checker, earlier failures, and changes to checks. *Replaced.*
- [The promises, checked at eight commits](runs/2027-01-02-promises.md): verdicts, upgrades of real directories, and where the documents had narrowed a promise.
- [Performance](runs/2027-01-02-performance.md): figures from one machine and from many, most of them from before the data path and the storage were replaced.
- [Play behind HAProxy](runs/2027-01-08-behind-haproxy.md): TLS, a key that rotates, and a killed node.
- [Checks after the wrong answers were removed](runs/2027-01-08-after-the-wrong-answers.md): CI's time, accidents on real nodes, and the promises.
- [Figures and checks after the first redesigns](runs/2027-01-08-after-the-first-redesigns.md)
- [The whole evening on separate machines](runs/2027-01-08-the-evening.md)
- [Figures and checks after the second redesigns](runs/2027-01-08-after-the-second-redesigns.md)
- [The figures, by one command](runs/2027-01-09-figures-by-one-command.md): with a profile, and beside older builds and Aeron.
- [The evening again](runs/2027-01-09-the-evening-again.md)
- [After the balancer's rule](runs/2027-01-09-after-the-balancers-rule.md)
- [The promises about time, judged again](runs/2027-01-09-times-judged-again.md)
- [Leads that nobody has followed](runs/2027-01-09-leads-that-nobody-has-followed.md)
- [What the fixes for lost data cost](runs/2027-01-09-what-the-first-fixes-cost.md)
- [What the second batch of fixes cost](runs/2027-01-09-what-the-second-fixes-cost.md)
- [Where the documents narrow a promise](runs/2027-01-09-where-the-documents-narrow-a-promise.md)
- [What the fixes of reads, views and clocks cost](runs/2027-01-09-cost-of-the-fixes-of-reads-views-and-clocks.md)
- [What all fixes since 6e0c0c2c cost](runs/2027-01-09-cost-of-all-fixes.md)
- [Clients' records, checked after the last fixes](runs/2027-01-10-records-after-the-last-fixes.md)
- [Are the tests and the promises as strict as at d23c3c46?](runs/2027-01-10-are-the-tests-as-strict.md)
- [Where the time goes](runs/2027-01-10-where-the-time-goes.md): the whole evening on twelve machines, by phase, beside the limit.
- [The world after the cheaper path](runs/2027-01-10-the-world-after-the-cheaper-path.md): the whole peak on 24 cores, and why a nearly full cluster waits.
- [800 nodes, after the cures of the storm](runs/2027-01-10-800-nodes-after-the-cures.md): the cluster stays up; a steadier balancer takes its moves from 27,000 to 900.
- [Records of clients, after the rewrites](runs/2027-01-10-records-after-the-rewrites.md): what CI and the records found when the rewrites first ran together.
- [A second reading of the judge's excuses, and of tests that others changed](runs/2027-01-10-a-second-reading-of-judges-and-changed-tests.md)
- [A second reading of the fixes to restores, feeds and disks](runs/2027-01-10-a-second-reading-of-restores-and-disks.md)
- [A second reading of the fixes of letters, types and callers](runs/2027-01-10-second-reading-of-letters-types-and-callers.md)
- [A second reading of bans and members, and clients' records](runs/2027-01-10-a-second-reading-of-bans-and-members.md)
- [A second reading of the last fixes and judges](runs/2027-01-10-a-second-reading-of-the-last-fixes.md)
- [What ending the wrong answers cost](runs/2027-01-10-what-ending-the-wrong-answers-cost.md)
- [A second reading of the rewrites' tests, and of four fixes](runs/2027-01-10-a-second-reading-of-the-rewrites-tests.md): which tests were loosened, and a clock that is set right while packets are late.
- [The cheaper event against the last release](runs/2027-01-10-the-cheaper-event-against-the-last-release.md): the peak is carried, at 1.36 times less CPU for an event; every mark that was measured is missed.
- [A second reading of bound follow-ups](runs/2027-01-10-a-second-reading-of-bound-follow-ups.md)
- [A second reading of checkpoints in instalments](runs/2027-01-10-a-second-reading-of-checkpoints.md)
- [A second reading of digests, clients and schemas](runs/2027-01-10-a-second-reading-of-digests-clients-and-schemas.md)
- [A second reading of marks and names](runs/2027-01-10-a-second-reading-of-marks-and-names.md)
- [What testers found after b59f42ed, and what the fixes cost](runs/2027-01-10-finds-and-costs-after-b59f42ed.md)
