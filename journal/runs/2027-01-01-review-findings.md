# What a reading found that the simulator could not

2027-01-01 · testing and measuring · current

The simulator and the outside witness both passed, so a model that had written none of the code read `pages`, `engine`,
`lane` (but for `control`), `replica` and `storage`, looking for input that neither makes. Their clients are polite:
paths are short, results are small, and the simulated links carry a packet of any length. Nearly every finding lies
just outside one of those habits.

The reading found no way to lose a confirmed event, apply one twice or break a client's order. It is a reading and no
proof. Each finding below has a test that failed before its fix; none was reproduced on a real cluster.

## Fixed

| finding | how | fix |
| --- | --- | --- |
| A long path could stop two shards for good | A call's path had no limit, and the balancer moves any address that is called a lot, whether a context lives there or not. The path becomes a key in the map. A key over 1,023 bytes is logged without complaint, and then no later leader can load the map. Routing also hashes every prefix, which is quadratic. | The gateway refuses paths over `PATH_BYTES`, and no move starts for one. |
| An entry could outgrow a packet | A turn was bounded in calls, not bytes, and results had no limit although each is logged in a retry record. A link drops a packet over 256 MiB. Heartbeats still pass, so the leader would stay and never commit again. | No job runs while the open batch holds 16 MiB, and a result is held to `EVENT_BYTES`. |
| A long page could never be repaired | A snapshot's chunk held whole pages, and retry records don't count against `STATE_BYTES`. | Pages over 16 MiB are sent in pieces. |
| A client without `ack` could be barred for ever | Under overload a *repeat* of an open call is refused, which bars its line. The original then succeeds, so the client never sends it again, and only that or an `ack` lifted the bar. | A final outcome lifts it too. |
| The gateway leaked lines | Calls that failed after their connection had closed barred a line that nothing would free. Closing a barred connection, as every refused HTTP call does, also walked all lines. | It keeps each open connection's barred clients, and closes a connection that has over 262,144 (this bound got its test later). |
| The sweep could fall behind without end | Its pace followed the number of contexts, but every address that was ever called or left has a page. At 2,000 new ones a second and a window of 2 s, 29,090 of 40,000 pages were left after 20 s. | The pace follows the pages that it meets. |
| A forged parcel could spoil a page | `Parcel` decodes from anything, so an event may take one from a client. A key too long was logged, and made the page unreadable on every copy. | Parcels are checked when planted. |
| A wrong clock counted for up to 100 ms too long | The median was revised on a timer, so a node could win an election first, and fire timers early. | A newly heard peer revises it at once. |

The entry's bound could have gone into the intake's budgets. But branches, timers and woken jobs each have their own
way in, and all pass through `clear_to_run`; so a full batch is one more thing that a job can wait for.

## Fixed later

| finding | fix | its test, before the fix |
| --- | --- | --- |
| Resolutions did not wait for a fresh batch, so several large ones could make an entry that no link carries | One that meets a full batch is dropped, and asked for again at the next tick. A queue would have been one more thing to bound, and the coordinator keeps its decision anyway. | 40 of 1 MiB made one entry |
| With `tolerate` 0, one failed read stopped the shard until a restart, since a term gets only one engine | The only voter resigns, and wins a new term within 800 ms. | see `the_only_replica_of_a_shard_serves_again_after_a_failed_read` |
| A context with over 64 MiB of state could not be cleared or deleted | What is kept only to undo a run no longer counts against `EVENT_BYTES`. | clearing 65 MiB was rejected |
| A leader forgot nothing until it had led for a whole window, and began each pass from the first page | The sweep's clock is now the time for which the shard has been led. A busy shard logs that, its readings and its place once a second. Readings kept by the lane would have been simpler, but would not survive restarts or carry the place. | with terms of 5 s and a window of 40 s, all 40,000 pages were left after 400 s |
| Retry records were bounded by time alone, and a client that never acknowledged made its home's page as large as ten minutes of them | [They are kept in small pages, and bounded for each subject](../decisions/bounding-retry-records.md). | on real nodes, 100,000 records froze one leader after another |

## Not fixed

- The time before which ids are `expired` is one for each shard, and a move raises the destination's to the source's.
  [One wrong clock no longer sets it](../decisions/wrong-clocks.md). It can still refuse calls after most clocks, or a lone node's, were ahead for a
  whole window, and never applies one twice.

## The witness's dials

The witness was changed after it had flagged events, so the same reader judged that change. The old check was wrong: it
charged the cluster for time in which the client was dialling a failed node, and so had no copy of its call anywhere.
The new one is as strict about the cluster. It takes off only the measured length of failed dials, only those to nodes
that had failed, and does not add that to the other excuses. Its limit and its workload are the same. No drill covers it.

## A second reading

A model that had written none of it read the 47 commits after 86cf20d. Again no way was found to lose a confirmed event, apply
one twice or break a client's order. The four findings share a cause: `EVENT_BYTES` is what keeps entries and packets under
256 MiB, and it counted only cells. The undo bytes that it stopped counting had been bounding the first two by accident. Each
test shows the limit passed; the packet that no link carries follows by reading, and was not reproduced.

| finding | fix | its test, before the fix |
| --- | --- | --- |
| A subtree of any size could be detached. Sent to another shard, a parcel over 256 MiB is dropped, and its event never ends. | A parcel counts where it is packed. | 65 MiB were detached |
| Deleting a subtree logs each of its timers by path and name, without limit. Such an entry would stop the shard. | They count. | 200,000 timers on paths of 370 bytes went in one event |
| So does setting or cancelling timers (this is older). | They count too. | 100,000 on a path of 700 bytes were set in one event |
| A batch repeats a page's path whenever the writes turn to it (also older). | The path counts each time. | 120,000 small writes, in turn to two paths of over 600 bytes, were accepted |

It also found that the scrub could stop a shard that had a bare quorum. [It now waits](../decisions/scrubbing.md#waiting-for-a-spare-copy).

Settled later:
- `MAX_BUILT_BYTES` stopped an arrival from beginning pages, but not those that it had begun from growing. Such a page is now given up, and
  loaded when it is needed.
- A deletion copies what it clears in order to undo it, so for the length of its run it doubles its subtree's memory. That stays. The copy is
  never larger than pages that are resident already, and a lane makes one at a time. Counting it against a limit would make a context
  that has grown large impossible to delete. [`limits.md`](../../docs/known-issues.md) says so.

**Changed tests.** All are as strict as before, or stricter.
- The checker's indexed judgement has a test only against its own plain pass, which shares its rules. So it was run once beside
  the code of 86cf20d, on 600 random histories: the same limits, waits and 4,102 stalled events for all 18,239 disturbances.
- Gentle storms are back at one seed in five. The scrub draws no random number, and changes no fault or limit.
- The balancer's earlier tests keep every assertion and workload; its simulated checkpoints are off in them.
- `loom-local` asks for `/v1/rules` only to learn that a node is up. A lane answers that, as it does `status`.
- The runner's wait for placement hid a weakness of the cluster, so the set-up is now harder.
- `many-nodes.toml` gained a kill.

## A third reading

A model that had written none of it read the commits from 25f4422 to 34df1df: [the line outside](../decisions/a-line-outside.md), the word that a
node is lost, the scrub, and subscribers' turns. No way was found to lose a confirmed event or break a client's order. A call
is barred when it is refused and not when its client hears, and no open call is ever held, so each is still answered within 5 s.

| finding | fix | its test, before the fix |
| --- | --- | --- |
| Only the shard kept the line to a second more than its backlog had lasted. Until it heard, a gateway spaced calls by a speed that was measured during the stall. | A backlog names the longest pause. | 2,500 calls met a limit of 1.5 s, and the last was sent away for 25 s |
| Queues that wait for another shard count as the shard's backlog. One busy turn then shut its door on everyone. | It must have had no turn to spare for 400 ms. | four blocked homes and one burst of 600 calls shut it |
| A call's age left out its time on the network, so a script failed from a690b6a on. | A call carries the time at which it reached its gateway, by the cluster's clock. The script is unchanged. | the delayed call passed none of 1,600 younger ones |
| A peer's backlog could overflow a multiplication. | It saturates. | the lane panicked |

With these fixes, `overload-crowd.toml --rate-scale 2 --no-check` ran 188,000, 201,000 and 213,000 events/s. In turns with them, on a busy machine,
967baa7 ran 202,000, 213,000 and 213,000. So a loss of a few percent is neither shown nor ruled out.

**What the reading missed.** It saw that the refused repeat of an answered call bars its line, and let that pass because the protocol's
words allow it. The outside witness then showed that a client without `ack` is stuck for good, and that this is common under a flood:
9 of 98 were. The gateway now remembers how far it has answered each such client on its connection, and bars nothing up to there.
We did not infer that from the order of resends, since a call that is merely sent twice would then pass an earlier one. Two tests failed before the fix.
In one run of `a_home_is_flooded` after it, nobody was stuck, but **the drill failed on waits**: 26 s for clients that change node at
every refusal, and 10.6 s for those that stay, with about 4 s of work open. That is not fixed, nor is the memory's cost measured.
A repeat that is refused on *another* connection than its answer's still bars that one, since the gateway can't know that it was
answered. A client that then sends its later calls again for 5 s, and never that one, now has its connection closed, and a new one has no bars.

Not fixed, and found by reading alone:
- Packets changed without a new version, [against our own rule](../../docs/internals/architecture.md#changing-a-format). Keeping it takes two releases.
- Follow-ups have no window, and are never declined. Enough of them to keep one room's queue full would keep its clients out. This stays: a follow-up is
  committed work that may not be refused for good, and those clients get only retryable errors, so it changes no answer.
- Our clients stay at a node for any `overloaded`, even one that means that just this node has too many open calls.
- A lost node may come back, serve and fail again within 30 s, all out of reach of the node that was told. It then counts as lost again.

**Changed tests.**
- The gateway's test of a flooded home's refusals went with that code. It let calls with an older `at` in, which is now
  forbidden. Its successors check the rest, and exact times besides, so they are stricter. That a false `at` gains nothing
  is left to the outside witness's `liars_jump_the_queue`.
- The packets' golden bytes were edited to fit. They are as exact as before, but that is the change which they exist to stop.
  The two new messages had none, and now do.
- The replica's test world tells each copy its leader's count of healthy ones at once, where a real lane is late. No
  assertion changed, and a script covers the real way.
- The storms are unchanged, but go by a copy's own word that it has caught up, which now comes one flush later. That is right, since
  until then the copy is one of the two that may be lost.
- The witness's earlier drills keep their limits: only a new one, which opens 8 s of work, exempts the flooded home from the bound on waits.
  Sizing a flood by the quickest of three trials makes it larger, and so stricter.
- The runner's report tells two kinds of gap apart. It counts both, and the checker is unchanged.

## A fourth reading

A model that had written none of it read the fixes after 9d8fa1b, which were made side by side, and then the engine's division into parts against
its predecessor. No way was found to lose a confirmed event, apply one twice, or trip an assertion from outside. The first two findings lie
where two changes met: one made a build's failures postpone a follow-up, and the other reported a bad value as such a failure.

| finding | fix | its test, before the fix |
| --- | --- | --- |
| A follow-up or timer whose handler stored a value that was too deep, or could not be read back, was postponed for ever. A client that chose the value so stopped all follow-ups behind it. | The event is rejected. | the next follow-up never ran |
| So was one whose arguments its own build could not decode. | They are decoded once where they are made, and that event fails. | the sending event committed |
| A value that serde can write but not read passed between contexts on one shard, and failed the event across two. | It fails in the same words on both. | `ok` on one shard, `handler_failed` on two |
| An old build made a dead letter if only the `#[on_rejected]` method was new. | [The follow-up says whether it had one](../decisions/postponing.md). | nothing waited for the new build |
| At a subject's bound, a retry with a false `at` left a floor that never expired. | That `at` counts for no more than a new call's may. | the floor outlasted four windows |

Not fixed, and now in [the known limits](../../docs/known-issues.md):
- A lost release of follow-up records is not repeated. The receiver could ask the sender, but during a restore a sender that has yet to be
  restored would say that nothing is pending, and its follow-ups could then be applied twice.
- After an outage a call that is older than the window, and was never applied, may be run and not called `expired`. It is applied once, and its
  client is told so. The protocol's other promises hold for it as for any call.
