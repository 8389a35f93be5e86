# author-1: An `#[on_leave]` method in another module never ran

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** An inn had its methods for visits in a block that `with` named. Four joins were followed by no leave, and the guests kept their tables.

**Cause.** `has_method` covered only its own block, and a visit's end asks it first. So did the check that such a context has a `Presence`.

**Fix.** The main block asks its further blocks too.

**Tests.** `marks::the_methods_of_visits_run_from_a_further_block` and `marks::they_need_a_presence_there_too` in the `api` tests, and the check `on_leave_in_another_module_runs`.

**Cost.** None.
