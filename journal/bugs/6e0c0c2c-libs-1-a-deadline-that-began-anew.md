# libs-1: calls by name ignored their deadline

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `libs_named_deadline`: calls with a deadline of 1 s were applied after an outage of 5 s.

**Cause.** A deadline was a duration that began at each sending. A call by name waits for its turn and for a search before that. A call that follows its context had the same fault.

**Fix.** In all four libraries, the later steps of a call share the moment at which its deadline ends, and none is sent after it.

**Tests.** Two scripts in `testing/clients/scripts/overload.txt`, which failed before.

**Cost.** A call by name with a deadline of zero is always given up.
