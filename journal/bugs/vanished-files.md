# Files that vanish under a running node

2027-01-08 · storage · current

## The problem

A clean-up job removed the data directories of three followers. For 30 s `status` said that the cluster tolerated two losses, nothing was
logged, and after two machines were lost no copy was left of 550 answered events. A flush through an open descriptor succeeds whether
or not the file has a name, and a follower never opens its segments.

## How a loss is noticed

| option | verdict |
| --- | --- |
| `fstat` before each acknowledgement, for the count of links | A system call on every flush. It sees only the newest log file, and no rename. |
| `inotify` | Linux only, limited by a quota, and blind to a parent that is renamed or mounted over. |
| Compare each path's inode with the one that was opened | It misses `> file` and `cp` over the file, which keep the inode, and takes an identical copy for a loss. |
| **A landmark for each file:** the last eight bytes that were flushed, and their place | Chosen. It asks just what a restart would ask, and costs one `stat` for a file that has not changed. |

A thread looks every second, or with many files after half a millisecond for each, up to 20 s. It keeps the landmark of its last look as well as the
latest: a log file that is emptied and then written to has the latest.

The first draft noted landmarks at the write. That was wrong, since a failed flush may take the bytes back, and a crash may leave zeros in
an unfinished segment that is then written again. Both would have passed for losses.

A file that was emptied within a second of its first batch was still missed. Its earlier landmark was the end of its header, which is zeros, like the hole
that the next write leaves. Such a landmark now gives way to the first batch's.

## What the node does

The first plan was to restart in every case, since a start already handles each kind of damage. That would have made the most likely
accident worse: a job that removes old "log files" does so on all nodes at once, and all would have set their logs aside together.
But the node holds each log file open. So it copies the file back from its descriptor, and recovers the log in place.

In any other case every write stalls, and the node restarts itself and fetches its replicas again. A node with the only copy of a shard
does not restart: it fails `/healthz`, and goes on if the files come back.

Writes are confirmed for up to one look after the loss of a segment or an older file. Such a disk is one of those that `tolerate` allows for.

## Two smaller faults nearby

- **An intact disk was taken for an old one** if it ran once under another guard directory and then under the first again. The state
  now has the last marks of up to eight earlier lineages. A guard that holds one of those knows nothing, so the disk is unverified.
  A serial that goes on across lineages would be smaller, but would let a rewound disk outrun the guard.
- **The watchdog's `exec` kept the log's files open,** because `raft-engine` 0.4.2 opens them without `O_CLOEXEC`. The log now opens its own
  files, which putting one back needs anyway. Marking descriptors just before `exec` would have left them to a task's child processes.

## Tests

`crates/storage/tests/vanishing.rs`, `testing/system/tests/node/vanishing.rs`, and the two tests of another rollback guard in
`crates/replica/tests/group/restarts.rs`. Scripts with the same three faults fail on the release before.

## An attempt to break it

A model that had not written the code reviewed it, and found three faults.

- **Writes were confirmed into a file that was gone,** until the next look. If the node stopped first, the file was never put back, and the whole log was set aside.
  Each batch now compares its file with that file's path before it counts, which takes two `stat` calls. Their cost was not measured.
  The two tests of this in `vanishing.rs` fail without it.
- **The rest was 200 times a look's duration by the clock.** So on a busy machine, a look that waited 100 ms for a core put the next off by 20 s. It now goes by the number of files.
- **An intact disk could still be taken for an old one.** Each start that was too short to rejoin put a lineage into the ancestry, and eight of those pushed out the one that another guard had.
  The state now says whether any guard has heard of its lineage, and only such lineages are kept. The test of restarts under two guards failed before.

That fault was a wrong guess at why a new random test, which changes nodes between two guards, stopped a lone replica at seed 31. The true cause is still open, as guard-1: the node's replica had been removed and made again under one guard,
and the other still had the mark of the old one. That costs a rebuild, or stops a shard if it befalls too many replicas. The random test leaves this case to one that is expected to fail.

No false alarm came from random overwrites, trims, clearings, purges and renewals under a watcher that hardly rests (`renewals.rs`).
