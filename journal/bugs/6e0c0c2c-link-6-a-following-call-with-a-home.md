# link-6: a following call with a `home` reached a namesake

2027-01-09 · clients · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** The call was applied beneath a namesake that had come to its target's path.

**Cause.** Such a call does not run at its target's page, so the id was not compared.

**Fix.** The run asks the target, on its own shard or by a call.

**Tests.** `a_call_that_follows_a_context_reaches_no_namesake_that_owns_its_home`.

**Cost.** Such a call may span shards.
