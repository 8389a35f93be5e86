# Where the documents narrow a promise

2027-01-09 · runs · current

At 6e0c0c2c, a model found 85 places where a document narrowed a promise, or two documents disagreed. The stronger reading holds. Another model, which wrote none of the documents, judged each place at 68b7df5b.

**Nothing was run.** Where a row names a function or a constant, that code was read. The other rows rest on the journal, on the tests that are marked as expected to fail, and on what the manual itself admits.
So an unlisted fault has no reproduction yet, and a caveat that was kept may be too cautious.

| verdict | means | places |
| --- | --- | --- |
| kept | Loom keeps the stronger reading. The caveat is gone, or the pages now agree. | 16 |
| listed | It does not, and [the known issues](../../docs/known-issues.md) had that as an open bug. | 30 |
| unlisted | It does not, or is not shown to, and they lacked at least a part. An entry was written for each. | 38 |
| impossible | The journal shows that no design can keep it. | 1 |

A place with several parts has the verdict of its least settled part. The names in brackets are those of bugs, and `narrow-N` is the new one from row N.

## The verdicts

| | the stronger reading | verdict | evidence |
| --- | --- | --- | --- |
| 1 | A lost machine's players wait at most 10 s, at any load. | listed | Listed: over a minute in a busy cluster (K73, K74, K75, K78). `no_wait_passes_10_s_when_a_busy_node_is_killed` is expected to fail. |
| 2 | A failure delays no bystander. | listed | Listed (K74, K76, K77, K95), and [measured](2027-01-09-the-evening-again.md). The changelog still says that survivors' players are no longer delayed. |
| 3 | In a failure, an event waits for only three causes. | unlisted | The guarantees name more: a stale route, an answered event's locks, writes beneath a snapshot read, and a shared core or disk (narrow-3). |
| 4 | Loom carries 1.5 million events a second. | listed | Listed (K105). The best figure is 1,432,000, with data in memory. |
| 5 | 800 machines recover under load. | listed | Listed (K116). 800 nodes have run only at 8,000 events a second. |
| 6 | A move pauses all its context's events for under 300 ms. | unlisted | Slow machines are listed (K82 to K84). It was not listed that events across shards are kept out before the pause that is reported (narrow-6). |
| 7 | A festival folds back. | listed | Listed, for a cluster that is over two thirds full (K87). |
| 8 | A festival spreads within its minute. | unlisted | Starved heirs, fast rises and slow machines are listed (K86, K87, K88x). A shard that is being filled [now sheds](../bugs/6e0c0c2c-time-1-festival-that-creates.md). It was not listed that `loom upgrade` holds moves back (narrow-8). |
| 9 | A retry gets its first answer, unless the author chose `#[query]`. | kept | Only that attribute sets `is_query`, in `crates/macros/src/method.rs`. A copy that a gateway makes [keeps its place](../bugs/6e0c0c2c-record-5-a-query-saw-later-writes.md). |
| 10 | All calls of a session keep their order. | unlisted | `call_named` looks the path up before it queues the call, and the other three clients say the same of themselves (narrow-10). Their pages now say so too. |
| 11 | A retry is never applied twice. | impossible | A change of role [is recognized](../bugs/6e0c0c2c-K14-a-retry-under-another-role.md). That page shows why three cases can't be: another subject, another role with a new date, and another role after an `ack`. A home that a decoder of 0.1.0 rewrote [can't be either](../bugs/gateway-6-retry-at-another-build.md#what-no-node-can-tell). |
| 12 | A true retry within the window never gets `expired`. | unlisted | The other form of an integer [is fixed](../bugs/6e0c0c2c-K20-a-wide-integers-other-form.md), and wrong clocks are listed (K55). Unknown homes were not (narrow-12). Some window [is needed](../bugs/known-3-many-callers.md#what-cant-be-mended). |
| 13 | One id is applied once, and never gets another call's result. | unlisted | The second half [is fixed](../bugs/6e0c0c2c-K16-a-reused-id-got-anothers-outcome.md). Records lie at a call's home, so an id that is reused at another home goes unnoticed (narrow-13). |
| 14 | No wait passes 10 s. | listed | Listed: wide reads (K79), checkpoints (K80, K81), starved or lossy networks (K92, K93), and crowds over TLS (K96). |
| 15 | Survivors serve without an operator, unless three replicas lost power. | listed | Two dead machines and a reboot are that case, as the guarantees now say. A replica that can't write is listed (K51). |
| 16 | A busy root holds up no room. | listed | Listed (convoy-1). The guarantees and the glossary now say that a snapshot read stops writers briefly. |
| 17 | Nothing that was answered is lost. | listed | A wrong page image is listed (K10). Damage to the last write [leaves the bytes of a torn write](../bugs/disk-4-lost-file-or-bad-page.md), and is a limit. |
| 18 | An idle shard writes nothing. | listed | A watched shard's writes are listed (K111), with two expected failures in `idle.rs`. [Erasure](../decisions/erased-data-goes.md) needs the renewals. |
| 19 | `lost` is needed once. | unlisted | The call must be repeated until it answers `serving`, and every other node must run (narrow-19). The wrong advice about it is listed (user-9). |
| 20 | Recovering one shard leaves the healthy ones alone. | unlisted | [A rescue](../decisions/rescue.md) stops every node, and parks every task (narrow-20). An old disk in a rescue is listed (K5). |
| 21 | A mirror ends when its viewer loses access. | kept | [Fixed](../bugs/6e0c0c2c-k32-a-viewer-at-a-node-without-a-cluster.md), and the caveat is gone. The README no longer says that open faults cost only time. |
| 22 | Nobody gets or learns more than the rules allow. | listed | The [unchecked call](../bugs/6e0c0c2c-K33-check-moved-into-its-handler.md) and the [telling visit](../bugs/6e0c0c2c-K34-ticket-tells.md) are fixed. Timing (K35) and a rule's changed function (mixed-2) are listed. |
| 23 | One caller can't hurt the others. | listed | Listed: quotas, proxies, shared contexts and uncounted work (K36, K39, K41, K42, K44). |
| 24 | A hanging handler stops one node, once. | listed | One player now stops [two, or more with calls that overlap](../bugs/6e0c0c2c-K37-one-player-stopped-node-after-node.md). Listed (K37, K48, K49, K67). |
| 25 | A move pauses no other context. | listed | Listed (K82 to K84). `the_move_of_a_large_context_amid_a_cut_pauses_no_other` is expected to fail. |
| 26 | A change of leader stalls nobody. | listed | Listed, for a cold or failed heir (K85). The changelog lacks that condition. |
| 27 | Every valid call ends in an outcome. | listed | Large events on small disks are listed (K52), and so is a flooded context (known-2). A subject that never acknowledges [must be refused](../bugs/known-3-many-callers.md#what-cant-be-mended). |
| 28 | Resending an answered call does no harm. | listed | Listed (K53), with the check `record_known_refusal_repeated`. |
| 29 | Bursts, large contexts and wrong clocks delay nobody else. | unlisted | The first two are listed (K91, K89). A slow clock's gain in the queue was not (narrow-29). `Map`'s comment still says that a large map costs nothing. |
| 30 | A wrong clock does no lasting harm, and no timer is early. | unlisted | Forgotten dates are listed (K55). Early and late timers stand among the limits, but no entry of the journal was found to show that they must be (narrow-30). |
| 31 | A subscriber that keeps reading gets no gap. | listed | Listed (K92, K97). `a_subscriber_on_a_starved_link_gets_no_gap` is expected to fail. |
| 32 | Outputs are the same for all, unless `emit_to` is used. | kept | The protocol now says that a `withheld` gap breaks no promise. |
| 33 | An old path says where its context went. | unlisted | It does so only for a retry window, and within fixed counts. Clients follow 32 changes for a mirror (`MAX_HOPS`) (narrow-33). |
| 34 | A mirror is live, and fails only with a node or an overload. | unlisted | Large views are listed (K90, live-8, live-13). Ends in a rollout and at a lane's bound on memory were not (narrow-34). |
| 35 | A mirror never starts below a stamp that its client had. | unlisted | The protocol excepts restores (narrow-35). Only the effect on `reflect` was listed (libs-4). |
| 36 | A follow-up goes after its context. | unlisted | A receiver that never rests [can't be caught](../bugs/known-8-follow-ups-that-never-catch-up.md). A parcel that is attached elsewhere than `detach` was told was not listed (narrow-36). |
| 37 | A deletion frees a name, and a new context is found. | unlisted | Both wait for follow-ups to the directory of names, without a bound (narrow-37). |
| 38 | Additions roll out with no failed event. | listed | Listed: a rollout can stall calls (K60). |
| 39 | A build that retypes stored state is refused. | unlisted | The first deploy over 0.1.0 is listed (K26), and a `Raw` declares no type. A feed's records were not listed (narrow-39). |
| 40 | On a full disk, reads and deletions go on. | listed | Listed (K50, K54, store-2, store-3). |
| 41 | `tolerates` is true right now. | listed | Its early rise is listed (tolerates-1). Its delay after a failure is among the limits, and [was measured](2027-01-01-how-true-tolerates-is.md). For rot, see the next row. |
| 42 | The scrub finds rot within its stated time. | unlisted | It reads through the system's cache, and [waits for a spare replica](../decisions/scrubbing.md) (narrow-42). The page on monitoring now has both conditions. |
| 43 | `--memory-mib` bounds a node's memory. | listed | Listed (K107). |
| 44 | Files level off at twice the pages, and the log at 768 MiB. | unlisted | `MAX_GARBAGE_PER_LIVE` is 4, and the log grows for a lagging follower (narrow-44). |
| 45 | Three zones survive the loss of one. | unlisted | The chart runs without zones where pods lack the label (narrow-45). A zone that is already lost is beyond the promise. |
| 46 | A cluster is founded once, and then needs no operator. | unlisted | Wiped nodes are listed (K9), and [can't know](../bugs/6e0c0c2c-K9-wiped-nodes-founded-again.md). A node that is destroyed during `init` was not listed (narrow-46). |
| 47 | `/healthz` passes only at a node that serves. | unlisted | `probes::serving` does not ask `lacks_id`, by which the gateway refuses all but operators (narrow-47). The manual now says that later nodes need the id too. |
| 48 | A copy never takes its original's place, nor harms it. | listed | Listed (K7, K29). |
| 49 | Any path of legal segments is a name. | listed | Listed (K106). `a_context_is_created_at_a_path_of_757_bytes` is expected to fail. |
| 50 | Placement changes only time, and the table has every limit. | listed | Listed (K23, K99, K100). The 90,000 findable contexts are among the limits of capacity. |
| 51 | A client leaves a silent node within 2 s. | listed | Listed: 8 s after three silent connections (K58). |
| 52 | Every release's data opens, whole. | unlisted | Formats 1 to 3 were never released. A shard whose salvage 0.1.0 left unfinished does not serve, as only the changelog says (narrow-52). |
| 53 | Erased data leaves the disks in time. | unlisted | Five cases are listed (store-4, store-5, store-6, sibling-6, K112). Paths and follow-ups' records were not (narrow-53). The guarantees now name a feed's records too. |
| 54 | Backups have the bans, and a ban acts at every node. | kept | [They have](../bugs/6e0c0c2c-K45-bans-in-backups.md), and both pages say so. The caveat on a node that hears nobody stays, since it is true. |
| 55 | Every join has one leave. | listed | Listed, for an `#[on_leave]` that panics (K68). |
| 56 | A feed loses no record, or at least counts exactly. | listed | Dropped records are among the limits, and are counted. One count that is too low is listed (tables-4). |
| 57 | No context goes back to an older revision of the tables. | unlisted | The manual promises that only of events that don't overlap. Nothing was found that shows it of the others, so the caveat stays (narrow-57). |
| 58 | Costs are exact, and every full context is named. | unlisted | Unknown kinds [are fixed](../bugs/6e0c0c2c-K40-unknown-kinds-in-metrics.md). Only resident contexts are watched (narrow-58). |
| 59 | A silent machine fails over in half a second. | unlisted | Followers notice only after 375 to 800 ms, by the design and by `Silence` in `crates/units` (narrow-59). |
| 60 | A node that is cut off notices within half a second. | kept | Its router does after `Silence::Late`, 350 ms. The longer times are those of other things: resigning, `tolerates` and `/healthz`. |
| 61 | A client leaves a silent node after a second. | unlisted | An idle client pings after a second, and waits another (narrow-61). The 7 s only keep the old connection while it dials. |
| 62 | A cluster that is sized by the manual keeps every promise. | listed | The balancer lets a lane stay at 0.72, and waits with lanes over half busy are listed (K73, K75). |
| 63 | The protocol only adds. | unlisted | The changelog has changes within version 1, such as 410 in place of 503 (narrow-63). |
| 64 | A final error means that the copy was not applied. | unlisted | An HTTP call without an id gets `expired` when it is in doubt, in `http/call.rs`. That [was chosen](../bugs/calls-that-loom-itself-repeated.md), and a code of its own was not weighed (narrow-64). |
| 65 | Only a caller without the right gets `forbidden`. | unlisted | `Guarded::may_subscribe` takes a rule that never returned for a refusal (narrow-65). |
| 66 | Nodes send no `via` with updates, and clients bear one. | kept | The protocol now says both in one sentence. |
| 67 | Views of up to 128 MiB are served. | kept | `MAX_VIEW_BYTES` is the only cause of a view's `too_large`. The protocol now has that figure. |
| 68 | Stamps agree with real time. | unlisted | They are promised to only where events conflict (narrow-68). |
| 69 | A new secret ends old tokens on open connections. | kept | [Fixed](../bugs/6e0c0c2c-k45-a-connection-outlasted-its-key.md), with a test, and the caveats are gone. |
| 70 | An insecure node trusts private addresses only for other machines' browsers. | kept | `sites::check` does just that. The security page now says so. |
| 71 | A player's text controls no terminal. | kept | Line breaks are escaped in [errors](../bugs/6e0c0c2c-K47-line-breaks-in-errors.md) and in [the text log](../bugs/6e0c0c2c-guard-6-forged-log-lines.md). The JSON log is below. |
| 72 | Too many dead letters stop only the callers who left them. | kept | `run/scope.rs` checks each caller's share, up to 256 MiB. The page on recovery now says so. |
| 73 | Each period of `every_without_skipping` is an event. | unlisted | A period whose handler fails [is only counted](../bugs/a-failed-timer-was-lost.md) (narrow-73). |
| 74 | Work that a build can't run is postponed. | unlisted | `try_once`, in `crates/runtime/src/task.rs`, fails a try whose input it can't decode (narrow-74). |
| 75 | A query may have a guard, and there are ten types of field. | kept | `method.rs` takes the option, and `strangers.rs` tests it. Two comments in `crates/macros/src/lib.rs` still lag. |
| 76 | Reads of ranks and ranges wait only for writes within them. | kept | `len` depends on every entry, and a rank on its own score. The table of fields now says so. |
| 77 | Subtrees of two stamps are never joined in silence. | kept | `ask_first` prints its warning under `--yes` too. |
| 78 | A refused restore changes nothing. | unlisted | Two faults of whole restores are listed (K57, K72). A subtree's restore that stops part-way was not (narrow-78). |
| 79 | After a drain's 200, stopping the node goes unnoticed. | kept | By the operator's API, it answers 200 only if each shard has a healthy quorum elsewhere. A node that stops after a failed drain has had no 200. The code was not read. |
| 80 | Lost replicas are replaced wherever a sixth machine exists. | kept | The pages on recovery and monitoring now both say that repair needs five machines that are up. |
| 81 | `/readyz` passes only when two losses are tolerated. | unlisted | `overview.rs` asks only for `tolerates > 0` (narrow-81). The chart's page now goes by `loom status`, as the manual does. |
| 82 | The known issues are complete. | unlisted | They lacked the rows that are marked unlisted here, and that `loom lost` needs a name which some node knows (narrow-82). |
| 83 | The C# client, the image and the chart work as their pages say. | unlisted | Nobody knows. They are listed as not tried, and not as open (narrow-83). |
| 84 | A failure ends no visit, and gives no gap. | listed | Listed (wire-1, wire-2, live-14, K97). |
| 85 | A value is the same everywhere, and bindings give its true type. | unlisted | NaN can now be sent back as it came. `Some(None)` still becomes `null`, TypeScript's types hide a `bigint`, and an odd leap second fails (narrow-85). |

## Limits that had been cut

One was still on no page, and is back: an event that waits for a silent shard keeps its locks for six commits, if that is longer than 100 ms (`COMMITS_ALLOWED`).
The others had been fixed, or were among the known issues again.

## The security page

| it said | the code |
| --- | --- |
| Tasks that timers and follow-ups start on another shard have no quota. | They have one. `check_share_of_shard` spares only a result's event. |
| The log escapes a player's control characters. | The text log does. The JSON log does not use `write_field`, and JSON leaves U+007F to U+009F as they are (narrow-71). Nor is an application's own log escaped. |
| An insecure node trusts the pages of its machine, and of a private network on which it listens. | It also trusts `--allow-sites` and names without a dot, and goes by where the browser is. |
| A rate counts calls. | It counts messages and bytes. Servers and operators have none. |

The page now also says that a backup's bans take effect, and how many nodes a player can stop. No scanner was run: the five advisories were only compared with `deny.toml` and the lock file.
