# One adapter around `raft`, and invariants that only a bug can break

2027-01-01 · replication and disks · current

## The problem

A review found that the replica assigned to the `raft` crate's fields from seven files, called `become_leader` itself,
and allowed any 0.7 release. Whether each of those was safe could only be learnt by reading `raft`. The replica also
asserted next to nothing, so a broken rule showed only if it reached one of the simulator's outer checks.

## The adapter

| option | why, or why not |
| --- | --- |
| Use `RawNode`, as `raft` intends | It has no way to forget what a restarted follower acknowledged, or to count votes by another rule. |
| Write the rest of Raft ourselves | Little of `raft` is still used, but that is a change of behaviour, and this step was to have none. |
| One type that owns `raft` and the log | Chosen. |

`Consensus` has an operation for each thing that the replica did to `raft`, and each says why it is safe. It owns the
log too, because every append had been three steps that callers had to keep together: tell `raft`, store the data, and
tell `raft` that it is stored.

To show that nothing changed, we hashed the end time, the confirmed writes, the leaders and the counts of messages of
300 seeds of the group test. The hash was the same before the renaming and after the assertions.

## Which invariants

The textbook ones are about the group: one leader in a term, and terms that never fall along a log. We did not assert
those. They fail, with no bug, once more disks have gone back in time than the group tolerates, and after
`loom salvage`. A node that then stopped at each start would take from the operator what is left. So each assertion is
about one replica's own state, and the group's rules stay with the simulator, which knows what it has done to the disks.

A test backs this: it gives one replica well-formed messages that contradict each other, with commands and disk faults
in any order. It runs 1,000 seeds of 3,000 steps. We ran 100,000 once, and nothing tripped.

The storage checks appends on the lane's thread, although the log's thread would be the natural place. There, panics
are contained and taken for a failed flush, and `raft-engine` notices a gap only after it has written the entry.

The planted bug that acknowledges before the flush is let past the assertion that would stop it. It is there to show
that the outer checks can fail, which it could not if the replica caught it first.

We did not measure what the assertions cost. They are a few comparisons for each poll and each message.
