# dashboard-5: a drain that could not finish began without a warning

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The dialog promised that other nodes would take over.

**Cause.** Nothing told the page otherwise.

**Fix.** `status` names the nodes without which some shard has no quorum and no place for a replica, and the dialog says so. The drain is still allowed, since it finishes once more nodes come.

**Tests.** `dashboard/test/operate.test.ts`.

**Cost.** None.
