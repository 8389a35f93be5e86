# stress-8: findable contexts of one name cost quadratic time

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** 12,000 bags that were all called `main` were not listed within 15 s.

**Cause.** All paths of a name were in one cell, which each change rewrote.

**Fix.** A name's cell takes 16 paths, and each further one has a cell of its own. Unique names are as they were.

**Tests.** `all_are_found_and_no_change_rewrites_them_all`, and `stress_many_findable_namesakes`.

**Cost.** One more read for each change. A large cell of an earlier release shrinks only as its contexts leave.
