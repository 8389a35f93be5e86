# admin-3: a restore that was resumed after the upgrade paid twice

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A restore in place was interrupted under 6e0c0c2c, and resumed with the next release. A timer of the backup paid the outside a second time.

**Cause.** The earlier release's note has no `is_in_place`, which is read as false. `where_to_begin` prefers that to what it has just worked out.

**Fix.** Not fixed yet.

**Tests.** `admin_restore_resumed_after_upgrade`, expected to fail.

**Cost.** None yet.
