# link-5: a call at the bound of results was applied long after its deadline

2027-01-09 · overload · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A player was at `--player-records-mib` for 15 s. His call with a deadline of 1 s was refused all that time, and then applied, in all four clients (P60, N321).

**Cause.** `Overload::RetryRecords` never has `"taken":false`, so the clients take the call to be in doubt. By reading, `Overload::Tasks` is the same.

**Fix.** Not fixed yet.

**Tests.** `link_deadline_is_ignored_at_the_bound_of_results`, expected to fail.
