# ledger-2: a caller went on past a failed call

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A child on another shard panicked at a bad count, and its caller worked on that count until the node restarted.

**Cause.** A call that returns nothing does not wait for its answer.

**Fix.** None has been tried. The bug is open.

**Tests.** `ledger_caller_outruns_failed_call`, expected to fail.

**Cost.** None yet.
