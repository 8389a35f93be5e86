# author-6: `Presence::of` did not give a name's visits oldest first

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** Twelve joins of one client in one millisecond came as 9, 1, 10, 8 and so on. The oldest visit and the oldest dismissal were chosen for removal in the same order.

**Cause.** Visits sort by their tickets, which had only random digits after the time, the context, the caller and the grace.

**Fix.** A new ticket is made to sort after the last visit and the last dismissal of its name (`visit::sorted_after`). Three of its random digits now count the turns within a millisecond. If those don't suffice, as after a clock was set back, its time is put after the other's. `since_ms` stays the event's time.

**Tests.** `marks::visits_of_one_millisecond_come_in_the_order_of_their_joins` and `marks::the_oldest_dismissals_of_one_millisecond_are_forgotten_first` in the `api` tests, and the check `visits_of_a_name_come_oldest_first`.

**Cost.** Two more range reads for each join. A ticket has 44 random bits in place of 56. It never was a secret: only its caller can use it.
