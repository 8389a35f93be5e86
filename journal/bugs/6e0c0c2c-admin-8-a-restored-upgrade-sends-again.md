# admin-8: a restored context's upgrade sent outside again

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A region was restored in place from before a deploy. An account's `#[upgrade]` ran again, and its follow-up reached another region a second time. The restore asked nothing.

**Cause.** Only timers, follow-ups and visits get a `Replay`, and `missed_upgrades` compares only the versions of the subtree's owners.

**Fix.** An upgrade that is due is pending work, so by [the rule for all pending work](../decisions/restores-in-place.md#one-rule-for-every-restore) its context gets a mark, under which the upgrade runs. Only asking first was rejected, since the operator's yes would still double the follow-up.

**Tests.** `repeats::an_upgrade_that_runs_again_does_not_reach_the_outside`, which failed before, and the check `admin_restored_context_upgrades_again`.

**Cost.** One more cell in each outdated context that is restored, until its upgrade.
