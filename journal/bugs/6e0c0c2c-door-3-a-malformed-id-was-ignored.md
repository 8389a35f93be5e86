# door-3: a running node ignored a malformed `cluster.id`

2027-01-09 · cluster · current

**Who found it.** A model that tested the fix of [field-4](6e0c0c2c-field-4-an-id-for-a-running-node.md).

**How it showed.** `door_quoted_id_is_given_to_a_running_node`: the id had JSON's quotes. `init` founded a second cluster, which served players, and the node would not start again.

**Cause.** A running node took a file that it could not read for no file.

**Fix.** Such a file counts as one that names another cluster. It is told in `status` and the log, and keeps a cluster that is founded meanwhile from serving players. `init` at that node is refused.

**Tests.** `founding::a_running_node_tells_of_an_id_that_it_can_not_read` and `founding::a_node_that_can_not_read_its_id_founds_nothing`.

**Cost.** None.
