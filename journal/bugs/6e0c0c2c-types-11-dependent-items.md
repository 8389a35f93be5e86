# types-11: items that depend on each other took quadratic time

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An `at_once` over 1,000 children took 28 s and 700 MB across shards, and 0.01 s on one.

**Cause.** Each item passed on a value that the one before had changed. So each round's calls were wrong but for the first, and all kept their intents.

**Fix.** After three rounds that got further but abandoned calls, a round makes only twice as many calls as the last one gained answers.

**Rejected.** Running in order from the first abandoned call on would make a wide event take hundreds of rounds because one value had changed meanwhile.

**Tests.** `undone_runs::items_that_depend_on_each_other_make_a_linear_number_of_calls`, and `types_dependent_items` on real nodes.

**Cost.** None for independent items.
