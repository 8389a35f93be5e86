# mark-9: A timer that a player named could be that of her visit

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** An event cancelled the timer with a player's label. She gave `loom.visit:` and her ticket, and vanished. Her visit never ended.

**Cause.** Authors' timers share one space of names with those of visits and dismissals.

**Fix.** An author's name that looks like one of those two is stored with a `^` before it, and so is one that looks like such an escaped name. Every other name is stored as before, so timers of earlier builds can still be cancelled. To reject names that begin with `loom.` was the other way, but a player called `loom.x` could then fail any event that names a timer after him. A task's name is fixed in the source, so one that begins with `loom.`, `^` or `$` is refused when compiling.

**Tests.** `marks::no_name_of_an_authors_timer_is_one_of_looms` in the `api` tests, `idle_marks` in the `mistakes` test, and the check `authors_timer_is_apart_from_a_visits`.

**Cost.** Two comparisons for each timer that is set or cancelled. The `^` counts against `KEY_BYTES`.
