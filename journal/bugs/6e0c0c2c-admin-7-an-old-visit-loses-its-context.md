# admin-7: a visit from before the upgrade lost its context

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After the upgrade the context came to an address that a namesake had had, and went on. The connected client got `no_such_context`, and `#[on_leave]` ran.

**Cause.** An old ticket names no context, so `whereabouts` seeks whoever had the address before its first succession. That is right only at the address where the upgrade found the context.

**Fix.** Not fixed yet.

**Tests.** `admin_old_visit_loses_its_context`, expected to fail.

**Cost.** None yet.
