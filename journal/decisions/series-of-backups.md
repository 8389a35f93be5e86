# Series of backups: only what is new, in a directory or in S3

2027-01-08 · backups · current

## The problem
Every backup was a whole file, on a local disk. A restore sent one chunk and waited for its commit, at 10 to 13 MB/s. To see one player of a backup took a restore.

## What is new
| | why not, or why |
| --- | --- |
| Copy the segments that the directory lacks | It would spare the nodes most of the reading. But segments hold erased values and outputs, and cleaning and renewal rewrite those whose pages have not changed, at least daily. Not built. |
| Store chunks under their hashes | With 1% of the contexts changed, 72% of the chunks of 128 would differ, by arithmetic. Not built. |
| **Replace each part that an earlier file has by its place there** | A file keeps the exact order of a whole backup, so the restore did not change. Chosen. |

The price: nodes still export everything, and the command holds a table of 24-byte digests for all parts. A context of over 128 KiB is split by size, so an early insertion makes all its later parts new.
A folder is a series, which ends after a week or when its changes outweigh its first file. Removing folders is all the pruning there is, and needs no lock or count of references.

S3 is `object_store`'s, with its retries and credentials. `rusty-s3` only signs requests, and would have left those to Loom. The lock file takes `idna_adapter` 1.0, which leaves ICU out. No crate of a node depends on any of it.

## Measured
Accounts of 1 KB that hardly compress, on six nodes of one busy machine, with data in memory. One run each.

| | cores for all | before | now |
| --- | --- | --- | --- |
| written after 1% of 800,000 have changed | | 996 MiB | 11 MiB, after a first of 1,017 |
| restore of 400,000 | 4 | 52.7 s, 9 MB/s | 15.6 s, 32 MB/s |
| restore of 800,000 | 4 | | 39.1 s, 26 MB/s |
| restore of 1.5 million | 8 | | 46 s, 41 MB/s |
| backup of 1.5 million, with a restart every 8 s | 8 | | 10.0 s |
| `inspect --from`, of 800,000 | | | 1.7 s |

A restore has 128 chunks on their way. The goal of 60 MB/s is missed. On four cores the loading is bound by the processors, which pay for five replicas. The digest of each call's arguments takes 14% of the nodes' time.
Leaving that out for a restore's events was turned down, since a reused id would then pass for a retry. Shards load side by side only where kinds are placed apart. Any other world lands on the root's shard, and is spread later.

## Tests
`backups::a_directory_takes_only_what_is_new_and_gives_each_moment_back` of the command's tests, and the same against SeaweedFS. A unit test assembles every backup of a random series.
