# bind-1: the Rust client dropped a queued call by name

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on a real node.

**How it showed.** A program queued `call_named`, dropped its client and its session, and awaited the answer. It got `Stopped`, and the event was never sent (P122). `call` worked.

**Cause.** Since 82ff3122 a call by name runs in the client's own task, with a weak handle. Its future held no strong one, as that of `call` does.

**Fix.** Both futures come from `Session::outcome_of`, which holds the handle. Nothing else sends an errand.

**Tests.** `bind_answer_by_name_outlives_its_client`, which failed at dd14cff1.

**Cost.** None.
