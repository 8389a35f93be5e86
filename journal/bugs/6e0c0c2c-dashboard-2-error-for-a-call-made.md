# dashboard-2: the call form said `error` for a grant that it made

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** Only that symptom was reported. It shows when a reply is lost.

**Cause.** A lost reply, a retryable error, and a final error for a retry were all tagged `error`, though none says that the event was not applied.

**Fix.** They are tagged `unknown`. Only a final error for the only copy is an `error`.

**Tests.** The same test, which used to demand `error` for a lost reply.

**Cost.** None.
