# stress-5: inspecting a large context restarted its node

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `loom inspect` of 50 MiB of tiles restarted the node.

**Cause.** An inspection was bounded in entries but not in bytes, and each stored byte can become a JSON value of 32 bytes.

**Fix.** One inspection decodes at most 4 MiB of values, apart from short ones. For each other value it gives the size.

**Tests.** `large_contexts::an_inspection_gives_the_sizes_of_the_values_for_which_it_has_no_room`, and `stress_inspect_ends_nodes` on real nodes.

**Cost.** A single value of over 4 MiB can be seen only in a backup, with `loom inspect --from`.
