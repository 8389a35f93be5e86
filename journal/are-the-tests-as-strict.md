# Are the tests as strict as at f884216?

Two readers who wrote none of them read the changed and removed lines of the older test files, checkers and scenarios, at e131602. They ran nothing, read a few long changes only in part, and left out the test modules within source files.

- **One check was looser than it had to be, and is mended.** Once a shard had been salvaged, the simulator's check of succession let every later era of it give up commits. Each request now excuses one.
- **One is weaker than its promise in one case:** [the black-box checker's 5 s](flood-drill-counted-unread-time.md), if a node stops reading in the middle of a frame.
- `scripts/budgets.rs` was changed after it had failed, and repeats its load until the data at rest exceed the budget ([why](lineage-1-one-entry-overruns-a-small-disk.md)). Its seed and assertions are the same, and the reader found it sound.
- In `scripts/found.rs`, the scrub's script rots any block again, which is broader. The snapshot script's ballast no longer compresses, which is stricter.
- `disorder_tests.rs` also draws the new messages, so its seeds play other sequences than they did. The seeds, steps and assertion are the same.
- `node/bad_input.rs` and `deployment/chart.rs` expect what the fixes of clients-12 and health-1 have changed. Those pages have second opinions.

The rest is mechanical, or as strict or stricter.

## The check of succession, read again
A third reader compared it with f884216, and found the change of a5562a9 right. An excuse needs both a request for that shard and a higher era, and is used up by the first leader of that era. The check of flushes still applies to that leader.
No seed asks for a salvage, and no script of f884216 did, so for all of those the check is exactly as strict as it was. It is looser only in the scripts that salvage, which it must be.
There a request that was refused, or that found its shard healthy, also leaves an excuse. So in those scripts this check would not catch a needless salvage of a healthy shard, and only their own assertions could.
