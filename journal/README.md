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

## Bugs
One page for each bug that was known at f884216 and has been worked on, or that was found since: how it showed, its cause, the fix, its test, what it cost, and a second
opinion. [The README](../README.md#known-issues) says which are still open, in whole or in part.

- [access-1, access-2: a stranger's raw bytes stalled the acceptor and took memory](access-1-access-2-raw-bytes-of-strangers.md)
- [access-3: a backup with one bad key ended every node](access-3-bad-key-in-a-backup.md)
- [access-4: a restore wrote outside the subtree that it named](access-4-restore-outside-its-root.md)
- [access-5: two addresses without a key kept nodes from linking](access-5-strangers-held-the-peer-port.md)
- [access-6: a player's text was run by the operator's terminal](access-6-escapes-in-the-terminal.md)
- [advice-1: `status` had no advice after too many were declared lost, or during a stuck founding](advice-1-no-advice.md)
- [balancer-1: moves never ended in a cool cluster whose lanes stall](balancer-1-stalls-taken-for-load.md)
- [backtraces-1: a node that was short of memory hung in place of ending](backtraces-1-a-start-without-memory-hung.md)
- [clients-1, clients-10: one key in a player's map reordered calls, and stopped Rust mirrors](clients-1-reserved-key.md)
- [clients-2: a call was applied twice, the second time as another caller](clients-2-another-caller.md)
- [clients-3: the TypeScript client never connected again once 64 KiB of calls were waiting](clients-3-token-in-a-large-frame.md)
- [clients-4: sessions stayed stuck after a node's clock was right again](clients-4-after-a-wrong-clock.md)
- [clients-5: a token that nodes refused was never replaced](clients-5-refused-token.md)
- [clients-6: a mirror that reconnected showed another context](clients-6-mirror-of-a-namesake.md)
- [clients-7: after a restore, subscribers heard nothing, and were told nothing](clients-7-subscribers-after-a-restore.md)
- [clients-8: a result within the limit was never delivered](clients-8-large-result.md)
- [clients-9: on a slow link, a large call was sent again for ever](clients-9-slow-link.md)
- [clients-11: the Rust client sent its token in the clear](clients-11-token-in-the-clear.md)
- [clients-12: calls were refused and subscriptions ended while the source of tokens failed](clients-12-source-of-tokens-fails.md)
- [clients-12, by another route: a call overtook one whose refusal was lost in a deploy](clients-12-refusal-lost-in-a-deploy.md)
- [clients-13: numbers changed on the way through a client](clients-13-numbers-that-change.md)
- [clients-14: a panic in the Rust client's source of tokens hung it for good](clients-14-panic-in-the-source.md)
- [cluster-1: `drain` said that machines may go while they held the only replicas](cluster-1-drain-said-machines-may-go.md)
- [cluster-2, cluster-7: a disk from before a salvage undid later events, or the shard stayed unreachable](cluster-2-cluster-7-disks-from-before-a-salvage.md)
- [cluster-4: a salvage across a move left a context with two owners, or with none](cluster-4-salvage-across-a-move.md)
- [cluster-5: `init` founded two clusters when exactly half of the seeds answered](cluster-5-two-clusters-from-one-init.md)
- [cluster-6: ordinary events take a node to many times `--memory-mib`](cluster-6-small-writes-pin-pages.md)
- [cluster-8: after a restart with new addresses, two groups of nodes never found each other](cluster-8-new-addresses.md)
- [cluster-9: while the link between two nodes was down, events that needed both never ended](cluster-9-one-dead-link.md)
- [cluster-10: every deleted `Apart` context stayed in two shards' maps for good](cluster-10-deleted-contexts-in-the-maps.md)
- [cluster-11: putting the right disks back did not help](cluster-11-the-right-disks-put-back.md)
- [cluster-12, promises-3: a surge did not fold back after a failover, or in a busy cluster](cluster-12-promises-3-folding-back.md)
- [slow-1: a room that is too hot to split stays on a slow machine](slow-1-a-hot-room-on-a-slow-machine.md)
- [cluster-13: load from timers was never spread](cluster-13-load-from-timers.md)
- [cluster-15: a zone that was gone for good left shards a replica short](cluster-15-a-zone-that-is-gone.md)
- [cluster-16: a rule that was withdrawn stayed](cluster-16-a-withdrawn-rule-that-stays.md)
- [dev-1: any web page was an operator of an insecure node](dev-1-any-page-was-an-operator.md)
- [disk-1: A moment without space, and a later kill, set the whole log aside](disk-1-no-space-then-kill.md)
- [disk-2: After a restart, an idle shard's replicas were stale](disk-2-trimmed-entries-come-back.md)
- [disk-3: A failed flush in a purge was ignored, and committed data later vanished](disk-3-failed-flush-in-a-purge.md)
- [disk-4: A log that had lost a file, or a recent page, was served as if it were whole](disk-4-lost-file-or-bad-page.md)
- [disk-5: Flushes that failed three times in a row aborted the node](disk-5-failing-flushes-abort.md)
- [disk-6: A kill leaked log files for good](disk-6-kill-leaks-log.md)
- [disk-7, raft-3: a checkpoint that does not fit stops every shard](disk-7-raft-3-checkpoint-does-not-fit.md)
- [disk-8: Large entries filled the disk with log that was never purged](disk-8-large-entries-dead-log.md)
- [disk-9: disks that are full of pages refuse reads and deletions for good](disk-9-full-disks-refuse-deletions.md)
- [shrink-1: a disk that shrinks below what a checkpoint owes stops its shard](shrink-1-a-disk-that-shrinks-below-a-checkpoint.md)
- [disk-10, raft-7: An unreadable sector was never repaired, and at a leader it stopped the repair of others](disk-10-raft-7-bad-sector.md)
- [engine-1: after a failover, a shard with a large context or a wide open event kept no leader](engine-1-large-pages-after-a-failover.md)
- [engine-2: a long turn cost a lane its shard, and the next leader repeated the turn](engine-2-long-turns.md)
- [engine-3: a call to another shard that took 0.3 s never committed](engine-3-slow-callees.md)
- [engine-4, engine-5: values that came back changed, or could never be read](engine-4-engine-5-values-that-came-back-changed.md)
- [engine-9: a large burst was dropped at every try](engine-9-bursts-that-overfill-a-link.md)
- [engine-7, promises-1: events across shards that wanted one cell all but stopped](engine-7-promises-1-one-hot-cell.md)
- [engine-8: an event that passed a `HashMap` to another shard never ended](engine-8-hash-tables-in-calls.md)
- [engine-10, features-9: a counter that passed `i64::MAX` could not be read](engine-10-features-9-a-counter-that-wraps.md)
- [engine-11: a call was refused as `expired`, and later applied](engine-11-expired-and-then-applied.md)
- [entry-1, entry-2: an event's outcome could make its log entry larger than a packet](entry-1-entry-2-outcomes-too-large-for-a-packet.md)
- [features-1: an old node erased a new member](features-1-old-node-erases-member.md)
- [features-2: changing the `N` of a `Recent` overwrote its newest entries](features-2-recent-changes-size.md)
- [features-3: a subtree that is restored into its own cluster](features-3-subtree-restored-in-place.md)
- [features-4: a parcel that is not attached](features-4-dropped-parcel.md)
- [features-5: a deploy changed or stranded the arguments of pending timers and follow-ups](features-5-arguments-of-pending-work.md)
- [features-6: follow-ups stopped for good on a slow disk, and a wide fan-out deposed leader after leader](features-6-follow-ups-that-never-end.md)
- [features-7, engine-6: a stack overflow or an abort in a handler ended node after node](features-7-engine-6-aborts.md)
- [features-8 (b) and (c): unique names after a subtree's restore](features-8-names-after-a-restore.md)
- [features-8 (a): an old node moved a context of a new unique kind, and did not tell the directory](features-8-new-unique-kind.md)
- [features-10: many timers made any new leader depose itself again and again](features-10-many-timers.md)
- [features-10: a restore woke too many timers in one turn](features-10-turn-of-wakes.md)
- [features-11: one player stopped a shared context's sends by filling its dead letters](features-11-one-player-fills-dead-letters.md)
- [features-12: a task whose context kept moving never got its result](features-12-a-result-goes-after-its-task.md)
- [features-13: two tries that blocked their threads stopped every task of the node](features-13-tries-that-block.md)
- [features-14: a restore expired its own calls](features-14-restore-expires-itself.md)
- [features-15: two builds that contradict each other were both let in](features-15-contradictory-builds.md)
- [floors-1: a client that has called very many addresses is kept out, and no `ack` frees it](floors-1-floors-fill-the-bound.md)
- [gateway-1: a subscriber got an output under another's number](gateway-1-an-output-under-anothers-number.md)
- [gateway-2: one player's mirrors took gigabytes](gateway-2-snapshots-piled-up.md)
- [gateway-3: a large view stalled its lane, and a stranger could cause that](gateway-3-large-views.md)
- [gateway-4: one call with a long path froze a node while a shard was silent](gateway-4-a-long-path-in-a-failover.md)
- [gateway-5: a subscriber that was behind on many contexts was disconnected for ever](gateway-5-catching-up-on-many-contexts.md)
- [gateway-6: a retry at a node of another build was applied twice, or told that it never happened](gateway-6-retry-at-another-build.md)
- [gateway-7: long live updates were charged to the player who watched](gateway-7-live-updates-were-charged.md)
- [gateway-8: a player with no right to a context learnt whether it exists, and where it went](gateway-8-a-stranger-learns-paths.md)
- [gateway-9 and features-8 (d): a server could rewrite the directory of names](gateway-9-features-8-forged-relisting.md)
- [gateway-10: two kinds of view could never be mirrored](gateway-10-views-that-never-began.md)
- [health-1, health-2: the health checks passed at a node that was cut off, and with no machine to spare](health-1-health-2-checks-that-passed.md)
- [json-1, json-2: a long key turned a value into `null`, and bindings mistyped integers of 128 bits](json-1-json-2-values-that-clients-misread.md)
- [jwks-1, jwks-2: an unknown login key stopped a node, and `use` and `alg` were ignored](jwks-1-jwks-2-keys-of-a-login-service.md)
- [known-2: a deep flood starved callers that keep no connection](known-2-a-flood-starves-http.md)
- [known-3: many callers together had no bound](known-3-many-callers.md)
- [known-7: during a rollout, mirrors showed what had been hidden, and left out what they could not read](known-7-mirrors-in-a-rollout.md)
- [known-8: a follow-up lost its way behind 16 namesakes, or chased its receiver for ever](known-8-follow-ups-that-never-catch-up.md)
- [known-9: a wrong page image would reach all five replicas](known-9-a-wrong-image-would-reach-every-replica.md)
- [known-10: a declaration of `lost` could outlast the node's return](known-10-lost-outlasts-a-return.md)
- [known-11: follow-ups kept a context's clients out](known-11-follow-ups-kept-clients-out.md)
- [lineage-1: one large entry, or one chunk, overruns a small disk](lineage-1-one-entry-overruns-a-small-disk.md)
- [names-1: late news of a name's last holder can misdirect a follow-up to the next](names-1-a-late-round-trip.md)
- [A hot room stalled when its lead was handed back, and once without a fault (outside-1, outside-2)](outside-1-outside-2-stalls-of-a-hot-room.md)
- [paths-1, paths-2, P114: paths of over 700 bytes got the wrong answers](paths-1-paths-2-long-paths.md)
- [promises-2, promises-8: a full lane in a warm cluster got no relief](promises-2-promises-8-a-full-lane-in-a-warm-cluster.md)
- [promises-5: a `move` that was asked for twice left its first caller without an answer](promises-5-the-same-move-twice.md)
- [promises-6: a move on slow disks pauses its context for over 300 ms](promises-6-moves-on-slow-disks.md)
- [raft-1, cluster-3: a node that returns to its earlier machine voted with an old disk](raft-1-cluster-3-an-earlier-machine.md)
- [raft-4: a replica whose reads hang took the lead, and kept it](raft-4-a-leader-whose-disk-hangs.md)
- [raft-5: after a loss of power, one follower with a full disk kept its shards down](raft-5-a-full-follower-after-a-loss-of-power.md)
- [raft-2: a large entry silenced a slow link](raft-2-a-large-entry-on-a-slow-link.md)
- [raft-6, cluster-14: a large, busy shard never gets its lost replica back](raft-6-cluster-14-a-replica-that-gains-is-given-up.md)
- [raft-8: a replica that missed its shard's first commit could start that shard again, empty](raft-8-a-shard-founded-again.md)
- [raft-9, again: a leader with little memory stops the events that have begun](raft-9-events-wait-for-a-slow-page-store.md)
- [raft-9, a third time: no event starts until a large checkpoint has ended](raft-9-no-event-starts-during-a-large-checkpoint.md)
- [raft-9: a leader stops all events for most of each checkpoint](raft-9-every-checkpoint-closes-its-shard.md)
- [raft-10, promises-4, promises-7: a handover stopped a healthy shard for half a second](raft-10-promises-4-promises-7-handovers-that-stop-a-shard.md)
- [raft-11: snapshots are paced on an idle lane, and start over](raft-11-snapshots-paced-on-an-idle-lane.md)
- [raft-12: an idle shard writes once a second if it has a subscriber](raft-12-an-idle-shard-that-writes.md)
- [raft-13: with one full follower, two reboots stopped a shard](raft-13-a-full-follower-blocks-rejoins.md)
- [raft-14: on slow disks no recovery election succeeded](raft-14-recovery-elections-on-slow-disks.md)
- [rejoins-1: two reboots during a long snapshot stopped a shard for good](rejoins-1-a-snapshot-foils-every-recovery-election.md)
- [views-1: a mirror stayed at a node that had no room for its view](views-1-a-mirror-stayed-at-a-full-node.md)
- [stall-1: a leader that can't read its own log keeps the lead](stall-1-a-leader-that-cannot-read-its-log.md)
- [outside-3: one connection fell silent for over three seconds](outside-3-one-connection-fell-silent.md)
- [tasks-1: a context with 64 MiB of tasks could not be deleted](tasks-1-deleting-a-context-full-of-tasks.md)
- [tasks-2: a client's long address in a task's input could abort a node](tasks-2-a-long-address-in-a-task.md)
- [restore-1, restore-2, restore-3, restore-6: restores that have not ended](restore-1-restore-2-restore-3-unfinished-restores.md)
- [redirects-1: after some moves, the redirects for a path went round in a circle](redirects-1-a-circle-of-redirects.md)
- [txn-1: a local event's outputs overtook those of an earlier event that it conflicts with](txn-1-outputs-that-overtake.md)
- [txn-2: a mirror lacked a child that existed before its owner listed it](txn-2-a-mirror-that-lacks-a-child.md)

These have no id:

- [A snapshot read named an address from after its stamp](a-forwarding-address-from-after-the-cut.md)
- [A slow quorum narrows windows late](a-slow-quorum-narrows-windows-late.md)
- [A backup region by region omitted the root, and doubled follow-ups](backups-region-by-region.md)
- [Followers with small budgets hold up checkpoints, or fall behind for good](credit-of-followers-with-small-budgets.md)
- [The data directory's format 5](data-directory-format-5.md)
- [Other users of the machine could read a data directory](data-directory-mode.md)
- [A test took it for granted that a failover makes a clock miss a period](failover-within-a-period.md)
- [Small faults in a newcomer's first steps](first-steps-with-the-command.md)
- [A change of owner that was held up left a forwarding address that was old already](forwarding-of-a-late-event.md)
- [A restore in place overwrote a follow-up's effect](follow-up-into-half-a-context.md)
- [Events and backups that met an unfinished restore](events-during-a-restore.md)
- [A server could call an internal method through an old gateway](internal-method-through-an-old-gateway.md)
- [Legal states that could not be restored](legal-states-that-could-not-be-restored.md)
- [A context's limits ignored open intents](limits-and-open-intents.md)
- [`create_unique` did not hold its address to `PATH_BYTES`](long-path-in-create-unique.md)
- [An idle replica whose manifest was missing removed its segments](missing-manifest.md)
- [The Python and C# bindings left out a null](bindings-left-out-a-null.md)
- [The C# bindings could not read some untagged enums, and turned an unknown variant into `None`](bindings-of-untagged-enums.md)
- [An intent near three limits at once was larger than a packet](intent-too-large-for-a-packet.md)
- [The messages of dead letters let one player pass `ALL_DEAD_LETTER_BYTES`](messages-of-dead-letters.md)
- [`cx.random()` can be predicted, which breaks no promise](random-numbers-can-be-predicted.md)
- [Narrowing the integer keys of a map inside a value passed the schema check](narrowed-integer-keys.md)
- [The chart left the peer port open to every pod](network-policy.md)
- [A player's open HTTP calls were outside his limits](open-http-calls.md)
- [Operators' commands waited for ever for a machine that had lost power](operators-commands-without-a-timeout.md)
- [A restored follow-up was applied again once its floor had been swept](restored-floor-swept.md)
- [The sweep dropped restored forwarding addresses](restored-forwarding-addresses.md)
- [A retried dead letter went to the path that its name once had](retry-by-name.md)
- [Another local user could tamper with the rollback guard](rollback-guard-of-another-user.md)
- [A drill counted the time for which a connection was rightly left unread](flood-drill-counted-unread-time.md)
- [Open bugs that had no test, and what still has none](open-bugs-that-had-no-test.md)
- [Addresses that the sweep had emptied stayed in memory (known-4)](known-4-emptied-addresses-stayed-in-memory.md)
- [Starved networks and many nodes, looked for again (known-5, known-6)](known-5-known-6-looked-for-again.md)
- [A large frame took sixteen budgets of a slow turn](a-large-frame-in-slow-turns.md)
- [A salvage passed over the best replica if another survivor had missed its joining](salvage-across-a-change-of-members.md)
- [Two tests of handlers sent a burst, and never retried it](a-burst-in-a-test-was-never-retried.md)
- [A salvage could go on from a replica that had some events in part](salvage-from-a-bare-snapshot.md)
- [`salvage` erased the log of a damaged only replica](salvage-of-a-damaged-only-replica.md)
- [`salvage` did nothing to a shard with no replica left, and that shard held up all others](salvage-of-a-shard-with-nothing-left.md)
- [A segment was closed between its write and its flush](segment-closed-before-its-flush.md)
- [What was set aside did not count against the budget](set-aside-and-the-budget.md)
- [The script of ticks called in the very moment in which all clocks went back](ticks-script-calls-as-the-clocks-go-back.md)
- [A timer fired early when the one wrong clock of two jumped, and stayed behind](timer-early-after-half-a-jump.md)
- [`loom upgrade` said that all contexts had the latest version though one did not](upgrade-missed-a-context.md)
- [Are the tests as strict as at f884216?](are-the-tests-as-strict.md)
- [What the fixes since f884216 cost together](what-the-fixes-cost.md)
