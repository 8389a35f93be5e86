# Are the tests as strict as at f884216?

2027-01-02 · testing and measuring · current

Two readers who wrote none of them read the changed and removed lines of the older test files, checkers and scenarios, at e131602. They ran nothing, read a few long changes only in part, and left out the test modules within source files.

- **One check was looser than it had to be, and is mended.** Once a shard had been salvaged, the simulator's check of succession let every later era of it give up commits. Each request now excuses one.
- **One is weaker than its promise in one case:** [the black-box checker's 5 s](../bugs/flood-drill-counted-unread-time.md), if a node stops reading in the middle of a frame.
- `scripts/budgets.rs` was changed after it had failed, and repeats its load until the data at rest exceed the budget ([why](../bugs/lineage-1-one-entry-overruns-a-small-disk.md)). Its seed and assertions are the same, and the reader found it sound.
- In `scripts/found.rs`, the scrub's script rots any block again, which is broader. The snapshot script's ballast no longer compresses, which is stricter.
- `disorder_tests.rs` also draws the new messages, so its seeds play other sequences than they did. The seeds, steps and assertion are the same.
- `node/bad_input.rs` and `deployment/chart.rs` expect what the fixes of clients-12 and health-1 have changed. Those pages have second opinions.

The rest is mechanical, or as strict or stricter.

## The check of succession, read again
A third reader compared it with f884216, and found the change of a5562a9 right. An excuse needs both a request for that shard and a higher era, and is used up by the first leader of that era. The check of flushes still applies to that leader.
No seed asks for a salvage, and no script of f884216 did, so for all of those the check is exactly as strict as it was. It is looser only in the scripts that salvage, which it must be.
There a request that was refused, or that found its shard healthy, also leaves an excuse. So in those scripts this check would not catch a needless salvage of a healthy shard, and only their own assertions could.

## A later reading
Another reader, who wrote none of them, read every change from f884216 to c959d9ae in these files.

- `scripts/budgets.rs` had its load lengthened after a failure. The first workload now passes with each of the seeds 1 to 40, so the original test has it again. Only the tests that were added later may repeat the load.
- `node/bad_input.rs` no longer demands that a call be applied at once behind its own client's refused one. That demand was [clients-12](../bugs/clients-12-refusal-lost-in-a-deploy.md), so it can't be restored. The old answers are demanded after one retry, and at once of different clients.
- `api/lossy.rs` has all of its old cases, and expects the rejection where it had pinned a changed value.
- The simulator's `nemesis/mod.rs` and `outside/client.rs` no longer replace clients, which is stricter. The protocol's `properties.rs` also draws the new fields.
- The cluster's `network.rs`, the replica's `random.rs` and `restarts.rs`, `records/tests.rs` and `subscriptions/tests.rs` have only additions and changes of signature. The older tests of `random.rs` draw the same faults as before.

### The strained seeds
- The check of `stages` is as it was at f931de4a. Its findings are dropped only where `excuses_stalls` is set, which also governs the allowance in `answers`. Only a strained plan sets that, and no script or older seed has one.
- Every client is polled at every step again, as at f931de4a.
- No test named a seed from 9,000,000,000 to 9,999,999,999 before those became strained. The caravan's seeds in CI are all below 7,000,052,000. Only one table in [the simulator's entry](../decisions/simulator.md#how-many-seeds) has such seeds from before, and the text below it says so.
- One older fault is narrower: a restart brings back only entries that were really trimmed. By reading, the one older script with that fault gets the same entries back. Overwritten entries that return have a test in `restarts.rs`.
