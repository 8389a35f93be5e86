# Never deleting on a guess

2027-01-01 · replication and disks · current

**The problem.** A review started five stopped nodes once each under a limit of two threads. Afterwards the cluster was
unfounded, a second `init` succeeded, and a confirmed counter read 0. `raft-engine` panics when it gets no thread; we
called every panic damage; we answered damage by removing the log; and the next start removed every page store that the
empty log did not name. Each step looked reasonable, since a wiped node is rebuilt from the others. But nodes share their
configuration, so they make the same wrong guess together.

## What the audit found

| place | guessed | now |
| --- | --- | --- |
| opening the log | that any panic or unknown error is damage | Only a checksum or a format error is. Anything else fails the start |
| `raft-engine`'s recovery | that the first unreadable batch of the newest file is a torn write, also if it is the header, or if the *read* failed | It may cut off only what was never flushed, and nothing after a failed read |
| page stores that the log does not name | that they are left over | They are set aside |
| clearing a damaged page store | that the rebuild will succeed | It is set aside |
| `Replica::open` | that a read which failed is damage, which it then wrote down for good | The start fails |
| the folder's `identity` | that a file which can't be read is damaged, so it was overwritten without the check of name and format | The start fails |
| the witness | that one which can't be read is missing | The start fails, unless it is permission that is lacking |

These were left as they are, because each rests on proof: trimming the log behind a checkpoint; clearing a replica for a
snapshot, or after a leader's admission; erasing a replica that a committed membership leaves out, or that holds no write.
A panic of `redb` in an open store still counts as damage. It starts no threads and returns the system's errors, and the
file is kept in any case.

## Telling a torn write from damage

| option | why not, or why |
| --- | --- |
| Refuse every broken tail (`AbsoluteConsistency`) | Every `kill -9` leaves one, since files are preallocated and recycled |
| Keep a copy of every tail that is cut off | Up to 32 MiB for each crash, which an only copy would never remove, and no start on a full disk |
| Search the tail for an intact batch | It needs the library's private format, misses damage to the last batch, and a client's bytes could forge a batch or make the search quadratic |
| **Record how far each flush reached,** in an unflushed file | One `pwrite` for each flush. It also shows a file that is shortened, zeroed or missing |

The record is exact after a kill, and may be behind after a power loss. Damage in that last stretch still passes for a
torn write, so it takes both faults at once. In a loop of 2,000 flushes on a busy ext4 disk, the extra write took 40 µs at the
median and 67 µs at p99, beside 3.9 ms and 8.1 ms for the flush. Its effect on a whole cluster was not measured.

We first meant to keep serving the log's intact beginning, as before. That goes wrong when the damage is early: the log
then says that the root shard is still being founded, and an only copy founds it again, empty. So a log is whole or is set
aside whole, which is one rename. An operator can still ask for the beginning, by removing the record.

## When the files go, and the second `init`

An unreadable log can't say which shards it held, so it stays until every shard in the directory has a healthy majority,
with this node's replica in it if it has one. A timer was never an option.

The note that said "founded" lay in the log. Moving the whole note to a file would cost two more flushes at every change
of the cluster's shape, and an old note can say that the root is unfounded. So only the cluster's id has a file, written
once and *after* the note. In the other order, a power loss during `init` would look like a lost log. The id also keeps
the node from joining another cluster, whose health would otherwise be taken as leave to remove the files.

## `redb` panics twice

The review saw one abort in 80 starts with a damaged store, in the commit that `redb` makes as it closes. We guessed that
skipping that commit was the whole fix; every commit of ours already records what an open needs. Then we flipped one bit in
each of 6,000 copies of a small store, opened and read each, and wrote to half of them (release build):

| | aborts |
| --- | --- |
| without the closing commit | 49, all in the 3,000 that were written to |
| and with the file's checksums verified before the first write | 0 |

An ordinary commit trusts the same records of free space, and a node would have met them again after every restart.
`redb` can verify only a whole file. For one of 570 MB in the kernel's cache, the start took 48 ms, the first write
815 ms and the second 24 ms (one run, on a busy machine). Verifying at the start would have been one line, but a restart
would then take as long as reading all data. So the checkpoint thread does it, before its first write to that store.

**What is left.** Bits that rot in those records *while* the node runs can still abort it once; the next process verifies
the file first. And verifying finds damage to unused pages at a moment that the scrub would not have chosen.

**A test that could not fail.** The test of this passed with either fix removed. A debug build of `redb` walks the whole
file as it opens, and so met the damage earlier than production does. Tests now build it without its assertions, and each
removal aborts the test. The opposite risk, that a crash is taken for damage, has a test too; 800 kills in the midst of
writes, purges and checkpoints set nothing aside. No test cuts real power.
