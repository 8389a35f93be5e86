# admin-3: a restore that was resumed after the upgrade paid twice

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A restore in place was interrupted under 6e0c0c2c, and resumed with the next release. A timer of the backup paid the outside a second time.

**Cause.** The earlier release's note has no `is_in_place`, which is read as false. `where_to_begin` prefers that to what it has just worked out.

**Fix.** A resumed restore works out anew whether it is in place, and believes the note only if that says so too. It then marks what the first run has loaded and not yet woken, which a second import could not do once the waking has begun. One case is left. If the earlier release restored another cluster's backup for the second time, its claim has replaced the only trace of the first.

**Tests.** `repeats::a_restore_is_resumed_in_place_though_its_note_does_not_say_so`, which failed before, and the check `admin_restore_resumed_after_upgrade`.

**Cost.** Such a restore sends one more event for each address, and marks all the subtree's dead letters.
