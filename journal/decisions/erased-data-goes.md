# Erased data goes

2027-01-08 · storage · current

## The problem

A player was sent a marker, exported and deleted. A backup of 11 minutes later had the marker, and after 20 minutes it was still in the log and
the segments of all five idle nodes. No document gave a bound, and there was none:

| where | why it stayed |
| --- | --- |
| segments | Cleaning leaves a mostly live segment alone, and an idle shard does not clean. |
| the log's files and its spares | They are purged by size, so a node that writes little keeps them. |
| a leader's log and dead segments | They were kept for a follower that is down, up to 1 GiB and without a limit in time. |
| outputs | A context kept its last unfilled chunk for good, also after its deletion. |
| retry records | They already went within two retry windows, but for a follow-up's last one, which kept a result that nobody reads. |
| the ends of incarnations | They aged by the shard's clock, which stands still when it is idle. |

## Options

| option | verdict |
| --- | --- |
| A key for each context, thrown away at its deletion | It does nothing for an overwritten value or another context's copy, and the keys need erasing in turn. |
| Clean the segments that hold a deleted page | Any write erases something. Each would have to find its older segments, and cleaning is about to be redesigned. |
| An operator's command | The default would stay wrong. |
| **Write everything anew at intervals, unless nothing has changed** | Chosen. It needs to know nothing of what was erased. |

With `--erase-within` E, a day by default:

- A shard begins a *renewal* E/4 after its first change since the last, and spreads it over E/8. The state is in the manifest, so it outlasts leaders and restarts.
- A node copies its live log entries to new files every E/16, and drops its spares. The date is that of a file, for the same reason.
- A write waits for a checkpoint, and a leader for a follower, for E/32 at most.
- The sweep removes outputs that are older than a retry window, and at least two minutes.

A value is in no segment after 3E/8. The first draft stopped there, which was wrong: cleaning may copy a tombstone, and with it a deleted context's
path, while an older segment still has the page. Such a copy now counts as a change, so the next renewal takes it, after 3E/4. The rest is for the log.

Any write counted as a change at first. But every batch writes the shard's totals, so each renewal called for the next, and no shard came to rest.
`idle::an_idle_shard_that_has_renewed_its_segments_writes_nothing` showed that.

Outputs are aged by readings of the shard's clock against the leader's monotonic one. A comparison of stamps with the wall clock was drafted
first. One jump ahead would have dropped fresh outputs, and stamps that a wrong clock had raised would have kept them for years.

`raft-engine`'s call that rewrites the whole log is meant for offline use: it can remove a file whose first batch is not in its index yet. So its
copying runs beside writes, and its two short steps under a lock.

## What it costs

These figures are computed, and were not measured on a large world. A shard that keeps changing writes its state anew at most four times a day, in steps
of one segment. For 40 GB of compressed pages in all, that is 1.9 MB/s of images: 7 MB/s between nodes, and 19 MB/s on all disks together,
since each of five replicas writes an image twice. A shard that has come to rest writes nothing after one or two renewals.

A subscriber that resumes at a quiet context after more than a retry window may now get a `gap`.

## What stays

- The path of a context that has emitted outputs stays at its address, with their count. Without that, a late subscriber would take a namesake's outputs for the old ones.
- A node that is down erases nothing until it is back. Files that were set aside go once their replicas have been rebuilt.
- Dead letters and parked tasks are live data until an operator discards them.
- The files are removed, and not written over. What the device keeps of them is beyond Loom.

## Tests

`testing/sim/tests/scripts/erasure.rs` holds the bound, `crates/cli/tests/commands/erasure.rs` searches real files and backups, and
`crates/storage/tests/renewals.rs` has the log. The first two know only markers, and first see that they can find them.

## An attempt to break it

A model that had not written the code reviewed it, and found no lost or changed data. The replica's random tests had never renewed a segment, and now one does so under every fault.
Another test overwrites, trims and clears three shards' entries at random while the log is renewed every few milliseconds.

Each part was then switched off in turn:

| part | tests that failed |
| --- | --- |
| renewing segments | three in the simulator |
| renewing the log | `renewals.rs` |
| ageing outputs | one in the simulator |
| the limit on keeping entries for a follower | none, so `retention.rs` now has one |
| giving up a stalled snapshot | none, so `retention.rs` now has one |
| a copied tombstone counts as a change | none, and none was added |

One more thing stays: a follow-up's record, with its sender's path and any rejection, until that sender acknowledges it.

## A renewal that met an overwrite

On a quiet machine `renewals_and_purges_among_random_jobs…` failed twelve times of twelve, though it had passed on a busy one. `raft-engine` panics if an index
is used again while it copies the entry. The log recovered, but a write stalled meanwhile. Holding all writes during the copy would stall every
shard of the node. So only a write that replaces or clears entries, which takes a change of leader or a snapshot, waits for a renewal.
One run of sixteen still failed after that. A purge copies entries too, and has always had the same race, so it now takes the same lock. What that wait costs a failover was not measured.
