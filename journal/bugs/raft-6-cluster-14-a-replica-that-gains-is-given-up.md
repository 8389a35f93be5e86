# raft-6, cluster-14: a large, busy shard never gets its lost replica back

2027-01-02 · replication · current

## How it showed

A new replica that needed over 36 s for the log that had gathered during its snapshot was removed, and began again from nothing two minutes later.
In the simulator, at a scaled-down pace: "the shard is still a replica short after ten minutes".

## Cause

The placer took only a snapshot for headway.

## Fix

A lag below the least since the replica's snapshot, or since it was last healthy, is headway too (`cluster/src/placer/peer_history.rs`). A replica that gets entries but loses ground
sets no new least, and is given up as before.

## Test

`a_new_replica_that_keeps_gaining_on_the_log_is_not_given_up` among the placer's tests, and `long_repairs::a_large_shard_is_repaired_while_it_is_busy` in the simulator's scripts.
Both were expected to fail before, and did. The script had been cut to five minutes, since a third try can succeed by luck. It runs for ten again, and also demands that the repair took under five.

## Cost

A replica that gains very slowly is kept, where another machine might have been quicker.

## A second opinion

It held. The busy script was run with another seed (225 s), with a quarter more events (323 s), with the new replica paused for 1.5 s in every 20 (220 s), and with it restarted after 90 s (325 s). Each repair ended.
By reading, a replica is still given up if one setback takes it over 36 s to make good.

## Twelve seeds (2027-01-08)

The busy script once took 305 s, after `cx.random()` had changed. A copy of it was run with the seeds 1 to 12, and noted each change of the shard's learner. **No replica was given up:** each run had one learner from start to end.

Ten runs took 220 to 285 s, seed 7 took 300.3 s, and seed 11 took 430 s. In that one the snapshot took 117 s in place of 70, for a reason that was not found, and left more log to catch up on.
The replica gains only about 10 entries a second, so a small setback costs much time.

So the limit of 300 s lies within the usual spread, and an unrelated change can fail the script with a message that is untrue. The script is unchanged. Asserting that the learner never changes would test what it means.
