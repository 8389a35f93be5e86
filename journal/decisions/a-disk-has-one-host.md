# A directory has one host, and a node one id, until an operator says otherwise

2027-01-10 · identity · current

## The problem

Four ways to lose confirmed events were left, and each was a guess where a fact was missing.

| what Loom saw | what it guessed | measured, on real nodes |
| --- | --- | --- |
| a directory under a new host, and no answer at the old one | the node has moved | a copy answered a balance of 0 where 1 was confirmed |
| a directory at another path, at the same address | it is the same disk | the copy started beside its original |
| a secure node with no id in its settings | it may note the id itself, or need none in an old cluster | wiped and founded again, it told a server `no_such_context` |
| a fork of format 8, with no sign of a tear | it is whole | that format records no such sign |

## The design

Each guess is now a refusal that names its remedy.

- **No node gives itself the id.** The notes in `joined/` are gone, and the flag `needs_id` is stored but not read. A second founding is
  still possible, and harmless to players: it draws an id that no settings name.
- **A new host needs `--moved-from OLD_HOST`.** The flag names the host that was left, so one that stays in the settings excuses no later copy.
  Ports don't count, since local clusters take new ones at each start. Formats 4 and 5 note no address, so it is read from the node's saved record.
- **A new copy does not start beside its original,** at the same address either.
- **`fork` refuses format 8 or earlier** without `--even-if-torn`.

A refusal must not convert the directory. Otherwise a refused start of a snapshot of format 8 would make it pass `fork` afterwards. So looking at
a directory's provenance now only locks it, and opening its storage or forking it converts it.

What stays: a copy that starts on another machine under its original's very host. It has the bytes and the name of that node after a reboot, so it is an old disk.

## What failed

**Refusing whenever another directory of the node last ran at the address.** That was the plan, at five lines. Three existing checks failed:
`cluster_right_disks_put_back` and both of `quorum_right_disk`. In each, a machine first boots with an empty or old volume and then gets its right one.
The right one was refused as a copy of the wrong one.

| option | result |
| --- | --- |
| Have the checks detach the wrong volume | Tried for two of them, and taken back: an unmounted volume leaves its empty stand-in behind in production too |
| A random mark that a directory gets at its birth | Not built. It tells the empty volume apart, but not the old image |
| The directory's inode | Not built. Roots of volumes and block snapshots share theirs |
| **The path at which the directory last ran,** in its file `place` | All three pass unchanged. A new copy has its original's path there, and a disk that is put back has its own |

So a copy that has once run as the node, which takes a reboot or a renamed original, counts as one of that node's disks from then on.

**Lending a local cluster's id only for a moment.** To leave a user's keys as they were, `LocalCluster` wrote `cluster.id`, removed it once all nodes had read it, and
gave later processes a variable. Ten tests failed: a node that restarts itself keeps its old command line and environment. The keys now get a link into the
cluster's own folder, which leads nowhere once that is gone.

**Each check of `testing/repro` giving the id itself** was not tried. They found clusters in over a dozen ways, so the rig gives it before a call to whichever nodes ask.

## The scrub, beside this

The scrub read through the system's cache: a pass over a segment of 5 MiB that had just been written read 0 bytes from the device, and now reads all.
It drops each aligned 2 MiB as it gets there. Dropping only the 32 KiB of a step would miss the kernel's large units of cache, and dropping a whole segment would hold the lane for longer.
Neither was measured. Direct reads would spare the cache, but need aligned buffers and a thread. The price is that a hot page is read from the device once more in each pass, which is at most hourly.
