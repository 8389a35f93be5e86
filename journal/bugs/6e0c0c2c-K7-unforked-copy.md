# K7: an unforked copy takes the place of its stopped original

2027-01-09 · identity · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known issue.

**How it showed.** `rescue_known_copy_takes_its_originals_place`: the copy answers without a confirmed event.

**Cause.** While the original is silent, a copy on another machine sees just what the same disk would see if it had been moved there.

**What was done, and why no more can be.** Nothing new for unforked copies. A rule that stops the copy also stops every cluster whose disks have moved, as pods do unattended. [The design](../decisions/copies-of-a-cluster.md) lists the marks that were tried, all of which a snapshot keeps. A copy that ran under 0.1.0 wrote no mark at all.

A second reading found one case that can be told: [the original lies on the same machine](6e0c0c2c-copies-2-a-copy-on-its-originals-machine.md). One way in which a forked copy joined its original [is closed](6e0c0c2c-ops-2-fork-of-a-fork.md).

**Tests.** That check, which is expected to fail.

**Cost.** None.
