# guard-2: long event names were kept in memory

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One player, within her rate, called events with names of 1 MB. The node grew by over 128 MiB.

**Cause.** A lane keeps its slowest calls for five minutes, for `loom why`, and kept their names whole.

**Fix.** It keeps 256 bytes of the event's name, and of a path the longest owner that is legal.

**Tests.** `long_names_are_not_kept` in the lane, and `guard_long_event_names_are_kept` on real nodes.

**Cost.** None.
