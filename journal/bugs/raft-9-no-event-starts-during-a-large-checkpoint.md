# raft-9, a third time: no event starts until a large checkpoint has ended

2027-01-02 · replication · current

## How it showed
At e2265be, seed 853 of the caravan failed `waits`: a trivial event on one shard got no answer for 10 s, though that shard had a leader and a quorum all the time.

## Cause
The shard's new leader inherited a tail of 170 KB, with memory for a few. Its first checkpoint took 7 s. The tail at which events stop starting grows with the checkpoint, but only
as far as the memory for tails. So the leader took all its writes in the first 0.14 s, and then started nothing until that checkpoint had ended, and little during the next.

## Fix
The writes that would pay for a checkpoint's images so far, a byte for each eight, no longer count towards its tail. So events start at an eighth of the checkpoint's pace, however large it is.
A checkpoint that stands still stops them as before.

## Test
`a_leader_starts_events_again_as_a_checkpoint_that_is_larger_than_its_memory_advances`. Without the fix no event starts for 10.6 s.

Seed 853 passes, but the change redraws its run long before the stall, so that shows little. The fix was therefore also switched on only from that leader's term, which leaves the run the same up
to the stall. The event was then answered after 0.46 s.

## Cost
A tail can be longer by an eighth of the running checkpoint. For a checkpoint that the memory is planned for, that is at most one period. No format has changed.

## A second opinion
It held, and its test fails without it. The allowance is bounded, since a checkpoint's images are. By reading, it ends once the manifest is proposed, so no event may start from then until the page store has that.
