# field-4: a running node ignored a new `cluster.id`

2027-01-09 · cluster · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_id_is_given_to_a_running_node`: `init` founded a second cluster, and the node would not start again.

**Cause.** The file was read at the start, and after that only by a node that had already joined.

**Fix.** A secure node reads the file every second. An id there binds a node that has joined nothing. One that contradicts its cluster is told in `status` and the log, and keeps a node that was founded just then from serving players.

**Tests.** `founding::an_id_that_is_given_to_a_running_node_keeps_it_from_founding` and `a_running_node_tells_of_an_id_that_is_not_its_clusters`. Both failed before.

**Cost.** One small read a second.
