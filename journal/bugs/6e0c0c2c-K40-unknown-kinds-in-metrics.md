# K40: calls to kinds that don't exist swelled the metrics

2027-01-09 · monitoring · current

**Who found it.** It was a known issue, which a model had found.

**How it showed.** After 1,024 such names, real events were counted as `(others)`.

**Cause.** Each kind and event got an account before anything had looked at the kind.

**Fix.** All unknown kinds share the account `(unknown)`. The application is asked only when an account would be opened.

**Tests.** The test in `dashboard/test/operate.test.ts` that was expected to fail.

**Cost.** None.
