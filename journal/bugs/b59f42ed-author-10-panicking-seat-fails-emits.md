# author-10: One seat whose function panicked failed `emit_to_group` for every group

2027-01-10 · outputs and mirrors · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** The function of `#[viewers]` divided by zero for Bob's seat. An event that emitted to Ada's group failed, though a mirror only hides such a seat.

**Cause.** `members` ran the function without catching a panic.

**Fix.** Such a seat is in no group.

**Tests.** `marks::a_seat_whose_function_panics_is_in_no_group` in the `api` tests, and the check `seat_whose_function_panics_is_only_hidden`.

**Cost.** None.
