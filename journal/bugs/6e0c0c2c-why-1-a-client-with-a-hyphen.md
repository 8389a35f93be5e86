# why-1: `loom why` took a client's name for a flag

2027-01-09 · operations · current

**Who found it.** A model, in one run of CI.

**How it showed.** `loom why -CK72wGxpOcBiVGU0 1` ended with 2.

**Cause.** Clients draw their names, and some begin with a hyphen.

**Fix.** That argument may begin with one.

**Tests.** `everyday::a_cluster_is_founded_played_and_looked_into` now always asks for such a name.

**Cost.** None.
