# dashboard-1: the call form said `ok` for a grant that it did not make

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** Only that symptom was reported. It shows when Call is pressed again with the same arguments, or when they are typed again after a reply that nobody saw.

**Cause.** The form rightly sends a retry then, but showed the first event's outcome as if it were a new one's.

**Fix.** Such an outcome is tagged `repeat`, and says how to make a second event.

**Tests.** The test of the call form in `dashboard/test/cluster.test.ts`, which used to demand `ok` there.

**Cost.** A double click shows `repeat` too.
