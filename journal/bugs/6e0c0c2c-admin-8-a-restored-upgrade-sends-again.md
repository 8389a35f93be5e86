# admin-8: a restored context's upgrade sent outside again

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A region was restored in place from before a deploy. An account's `#[upgrade]` ran again, and its follow-up reached another region a second time. The restore asked nothing.

**Cause.** Only timers, follow-ups and visits get a `Replay`, and `missed_upgrades` compares only the versions of the subtree's owners.

**Fix.** Not fixed yet.

**Tests.** `admin_restored_context_upgrades_again`, expected to fail.

**Cost.** None yet.
