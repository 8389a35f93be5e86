# A checkpoint that terms keep cutting short is made in instalments

2027-01-10 · disks · current · Interim manifests list what is done without covering more, and the next leader leaves that out.

## The problem
[heir-1](../bugs/b59f42ed-heir-1-checkpoints-that-are-cut-short.md) and [heir-4](../bugs/b59f42ed-heir-4-short-terms-let-the-tail-grow.md). Work that outlasted a term was thrown away, but its room in the log was not.
The aim was that each try gets further than the last, that a shard which has already stopped comes back, and that an ordinary failover costs what it did.

## Options
Only the last was built. The others lost by reckoning.

| option | verdict |
| --- | --- |
| A checkpoint covers a part of the tail, and trims that. | A cover must end a numbering, since batches refer to the keys and shapes of earlier ones. A numbering lasts a whole period, so the first part would be as large as the checkpoint that can't end. Shorter numberings would cost every event. |
| The tail is imaged slice by slice, and only the last slice covers it. | Nothing is squashed across slices. A tail of 100 MiB over 40 MiB of state would write 100 MiB twice, just where room is short. |
| Each replica rewrites its log without the abandoned images. | It frees the room, but no try gets further, so terms that stay short stop all writes. It also overwrites committed entries. |
| A new leader takes over the closed segments of an ordinary checkpoint. | A segment has up to 64 MiB, so short terms close none. The log does not tell a cleaned copy, which belongs among the old segments, from a new one. A part of a whole image loses the cells that the tail has not written. |
| A new kind of entry records the last key that is done. | It needs a format, and a position within a large page. Each try covers a later entry, so the keys that are done would each need their own. |
| Interim manifests, and the next leader compares contents. | Built. |

## Why it is right
Replaying the tail over any state that its own writes have made gives the same page. That was already relied on. So a manifest may list deltas of the tail without covering more, and every reader, snapshot and backup takes it as it is.
That was wrong for [a part of an image that clears cells](../bugs/b59f42ed-seed-906-half-of-a-cleared-page.md), so such an image stays in one instalment.
The next leader drops a write only if the newest images of that page have its effect. That needs no knowledge of who wrote them, or when. A test holds it against 50,000 random runs.

A manifest is interim if it covers an earlier term than its own, and its instalments are the segments of terms after that. So no field was added. Only a manifest that covers nothing, and so has no members, is new.

## Choices within it
- **The first cut is not resumed.** A checkpoint runs for most of a period, so most failovers meet one. Instalments would cost those a count of all garbage, and whole images of busy pages.
- **Instalments grow by a quarter.** With a fixed size, 256 MiB would make hundreds of segments, or a short term would close none. Doubling could lose as much as was kept.
- **Garbage is left uncounted.** Counting reads the old segments, and so is work that a short term would lose.

## Figures
| check | b59f42ed | now |
| --- | --- | --- |
| 40 MiB of state in 400, killed after each 6 MiB of images | stops for good after 16 kills | serves after 30, with 36 MiB of log |
| `--pending-mib 8`, killed 40 times after 3 MiB | a tail of 167 MiB, and 364 MB | 17 MiB, and 129 MB |

## What it does not do
The log is trimmed only when the whole checkpoint has ended. So disks that shrink below twice the new data still stop their shard ([shrink-1](../bugs/shrink-1-a-disk-that-shrinks-below-a-checkpoint.md)), and a shard that is behind its checkpoints gets no relief from this.
While all terms stay short, nothing is cleaned, and a busy shard's disks can become full. They clean themselves once a term lasts.
