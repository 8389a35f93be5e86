# dashboard-4: a node that leads nothing showed 0% CPU

2027-01-09 · monitoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A drained node that still holds replicas shows it.

**Cause.** The figure came from the records of the shards that a node leads.

**Fix.** The page takes each node's own measurement, from the history that it asks for anyway. `loom status` shows no figure for such a node. Gossiping one was rejected, since every node's record would change each second.

**Tests.** `dashboard/test/operate.test.ts`.

**Cost.** One number for each node in an answer.
