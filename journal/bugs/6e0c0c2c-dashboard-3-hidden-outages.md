# dashboard-3: the list of failovers hid outages

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Only that symptom was reported. Reading gave three causes.

**Cause.** A term was recorded only if another node had led the last. Any pause passed for a handover if the old leader was well afterwards. And the page showed the latest 100 rows, so moves pushed failures out.

**Fix.** Every term but a shard's first is recorded. A pause of 2 s, or of an unknown time, is a failure. The page shows 100 rows of each kind. A node that restarts still forgets its rows.

**Tests.** `dashboard/test/operate.test.ts`, for the first and the last cause.

**Cost.** A handover that takes 2 s is listed as a failure.
