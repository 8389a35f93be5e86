# admin-7: a visit from before the upgrade lost its context

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After the upgrade the context came to an address that a namesake had had, and went on. The connected client got `no_such_context`, and `#[on_leave]` ran.

**Cause.** An old ticket names no context, so `whereabouts` seeks whoever had the address before its first succession. That is right only at the address where the upgrade found the context.

**Fix.** A visit with such a ticket leaves a forwarding address of its own, under a digest of the ticket, and takes it away where it arrives. That also shows that the player is no stranger.

**Tests.** `a_visit_of_an_earlier_release_follows_its_context_through_the_address_of_a_namesake`, and `admin_old_visit_loses_its_context`.

**Cost.** A change of owner looks through its contexts' visits.
