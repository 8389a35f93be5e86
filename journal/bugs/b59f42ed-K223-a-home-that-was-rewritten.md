# K223: a retry across the upgrade from 0.1.0 could be applied twice if its `home` had been rewritten

2027-01-10 · retries · current

**Who found it.** A model that reviewed [the rule for homes](../decisions/a-home-is-a-plain-argument.md). It has not been shown with a build of 0.1.0 that rewrites one.

**Cause.** That release let `deserialize_with` make another address of a home in an `#[args]` struct, which no schema shows. Its record then lies where no later build looks, perhaps on another shard.

**Fix.** A shard's first leader after that release looks at the kinds in its log. If an event has such a home, it expires the dates of the last retry window, in the batch that logs its own kinds. So it happens once, and moves and backups take it along.
A call of that time gets its recorded outcome or `expired`. The restore of such a backup does the same, as it did for the first layout.

**What is left.** A client whose clock was ahead by more than the time for which the nodes were down has dated its call after the upgrade. To cover that, the cluster would have to refuse every call for a retry window.

**Test.** The tests of `format-5/salvaged.tar.gz` send a call of that time which has no record. It was applied before.

**Cost.** At that one upgrade, of such an application, the calls that were under way or were made while the nodes were down get `expired`. That was why this fix had been turned down.
