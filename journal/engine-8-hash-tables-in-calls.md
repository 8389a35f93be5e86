# engine-8: an event that passed a `HashMap` to another shard never ended

**How it showed.** A handler handed its argument, a `HashMap` of 20 entries, on to a context on another shard, and had no outcome in 30 s (`engine_hash_map`). On one shard it ended at once.

**Cause.** A run finds the answer to an earlier run's call by the encoded arguments. Each run decodes a new table, which has a new order, so each made a new call.

**Fix.**
- In a call's arguments the entries of a `HashMap` or `HashSet` are sorted by their bytes, at any depth (`runtime/src/encoding/write.rs`). Serde writes a set just like a list, so the encoder goes by the name of the type
  that `collect_map` or `collect_seq` is given. All other collections keep their order.
- A handler that really is not deterministic is rejected with `handler_failed` (`engine/src/job/stalls.rs`). A run that finds the same values as the last, in the same placement, and has the answers to its calls, must
  get further. The engine looks into that once an attempt has got no further 1,024 times, or fewer after timeouts, and compares a hash of what the last run accessed. So no amount of contention gets a
  deterministic handler rejected, and one that makes a few calls in changing order still gets through by chance.

**Tests.** `runtime/tests/api/determinism.rs`.

**Cost.** An allocation for each entry of a hash table in an argument, and a sort. No format changes.

**Not chosen.** To refuse hash tables when compiling would break applications that work. To compare calls without regard to order would give a reordered list the answer to another call.

**What remains.** A table under `#[serde(flatten)]`, directly inside an internally tagged enum, or of a type with another name is not sorted. Nor can the calls that a handler makes while it iterates over a table be.
Across shards such an event is now rejected unless it gets through by chance, while on one shard it commits.
Two tests in `determinism.rs` are expected to fail: one with a flattened table, and one that calls while it iterates.

**A second opinion.** A slice has no name of its own, so a slice whose items are or begin with hash tables, such as `Box<[HashSet<u32>]>`, passed for a table and was sorted. The check that arguments come back unchanged then rejected
the event, in every placement. Slices now keep their order (`a_slice_of_hash_tables_keeps_its_order`). By reading, no false verdict was found: what a run peeks at without an access only decides whether it passes a limit.

**By another route.** An `#[args]` struct was encoded as a whole, by the plain encoder, so its tables were not sorted and the event was rejected across shards. It now goes through `Arguments::whole`.
`a_struct_of_all_the_arguments_can_take_hash_tables_to_another_shard` fails without that.
