# tables-2: publishing rows that a child had read undid a publishing

2027-01-09 · events · current

**Who found it.** The model that redesigned the shared tables, by reading.

**How it showed.** In the simulator, three events each asked a child on another shard for a price, and published that plus 100. The price did not rise by 300.

**Cause.** A run that stages rows waits until the latest publishing is in effect, if it has read that table. Reads on other shards were not noted.

**Fix.** A callee's answer says whether it has read any table, and that counts as a read of all of them.

**Tests.** The script `events_that_publish_what_they_make_of_a_table_do_not_undo_each_other`.

**Cost.** One byte in each answer between shards. Such an event waits for a pending publishing even if its callee read another table.
