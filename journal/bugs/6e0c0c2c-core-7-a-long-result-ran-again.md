# core-7: a slow callee with a long result was run again and again

2027-01-09 · events · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** A method on another shard took 0.9 s and returned 40 MB, on nodes of 1 GiB. Its event did not end. Just before this fix it did in one run, after four runs of the method.

**Cause.** An answer that was larger than the bound on kept answers was not kept, so each repeat of its call ran it again.

**Fix.** That bound lets one answer pass, as all others do. A repeat is not answered while the answer may still be on its way. The event took 2.7 s and two runs.

**Tests.** `a_slow_callee_whose_result_is_larger_than_the_memory_for_answers_is_not_run_for_each_repeat`, which had nine runs, and the check `core_long_result_runs_again`.

**Cost.** One result may stay in memory beyond the bound, until its attempt ends.
