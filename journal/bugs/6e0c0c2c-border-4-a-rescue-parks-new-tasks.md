# border-4: a rescue parks tasks that never ran

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A world was stopped, rescued whole, and restored. A timer that sets itself again then had its tasks parked as `may_be_applied`, for as long as the world had been down and 2 s more.

**Cause.** It is a cost of the fix of admin-2. The undone history is taken to last until the restore, though a stopped world has done nothing since its rescue.

**Fix.** The bug is open. Ending the undone history at the rescue was rejected. The same file and the same empty nodes also meet after the old nodes have run again, or after the file has been restored elsewhere for a week, and the tasks would then pay twice. Only the operator can tell these apart, and `--even-if-applied` is how.

**Tests.** `border_rescue_parks_new_tasks`, expected to fail.

**Cost.** None yet.
