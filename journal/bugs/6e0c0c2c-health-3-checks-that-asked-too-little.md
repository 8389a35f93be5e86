# health-3: `/readyz` and `/healthz` asked too little

2027-01-09 · cluster · current

**Who found it.** A model that compared the documents with the promises.

**How it showed.** With one of five nodes down, `/readyz` let a rolling restart stop a second. `/healthz` passed at a secure node that turned every player away for lack of its cluster's id.

**Cause.** The first asked only for `tolerates` above 0. The second did not ask for the id.

**Fix.** `/readyz` needs the tolerance that the cluster was founded with, and `/healthz` the id. `/caughtupz` does not need the id: the chart gives that by a rollout, which waits for ready pods.

**Tests.** `health::nodes_that_are_cut_off_leave_the_service_and_the_others_stay_but_may_not_be_restarted`, which had demanded the fault, and `founding::a_node_without_an_id_serves_only_operators_until_it_is_given_one`.

**Cost.** A cluster that has shrunk below five machines never passes `/readyz`.
