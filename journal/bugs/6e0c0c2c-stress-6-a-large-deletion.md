# stress-6: a large deletion restarted its node

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Deleting a subtree of 550,000 empty contexts restarted the node.

**Cause.** The watchdog counted Loom's own work for a handler's steps as the handler's time. A legal event can have five million steps, which take longer than 2 s.

**Fix.** A run shows the watchdog how many steps it has made, and gets 4 µs for each. A loop that makes steps ends at `EVENT_STEPS`, and one that makes none gets no more time than before.

**Tests.** `a_run_gets_time_for_its_steps` in the engine, and `stress_deletion_ends_node` on real nodes.

**Cost.** Each step compares its count with a field instead of a constant. An event can keep its lane for up to 22 s.
