# rerun-3: an upgrade made a context too large to restore

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes, while it tested the fix of [stress-2](6e0c0c2c-stress-2-upgrade-of-a-large-context.md).

**How it showed.** An upgrade took a context from 112 MB to 280 MB. The backup succeeded, and its restore stopped halfway at `STATE_BYTES`.

**Cause.** That fix bounded what a large upgrade writes, but not the state that it leaves. A restore takes 256 MiB for one context.

**Fix.** Such an upgrade fails if it grows the state beyond 224 MiB. The rest is for what a restore adds to tasks and dead letters. A higher bound for restores would not do, since each further upgrade could add as much again.

**Tests.** `an_upgrade_leaves_no_more_state_than_a_restore_takes` in the engine, and `rerun_upgrade_outgrows_a_restore` on real nodes.

**Cost.** The context is unreadable until a build with a smaller form is deployed.
