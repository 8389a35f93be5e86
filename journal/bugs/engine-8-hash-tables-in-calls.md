# engine-8: an event that passed a `HashMap` to another shard never ended

2027-01-02 · deploys and values · replaced in part by [A closed set of types](../decisions/closed-set-of-types.md)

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

**What remained then.** A table under `#[serde(flatten)]`, directly inside an internally tagged enum, or of a type with another name is not sorted. Nor can the calls that a handler makes while it iterates over a table be.
Across shards such an event is now rejected unless it gets through by chance, while on one shard it commits.
Two tests in `determinism.rs` were expected to fail: one with a flattened table, and one that calls while it iterates.

**A second opinion.** A slice has no name of its own, so a slice whose items are or begin with hash tables, such as `Box<[HashSet<u32>]>`, passed for a table and was sorted. The check that arguments come back unchanged then rejected
the event, in every placement. Slices now keep their order (`a_slice_of_hash_tables_keeps_its_order`). By reading, no false verdict was found: what a run peeks at without an access only decides whether it passes a limit.

**By another route.** An `#[args]` struct was encoded as a whole, by the plain encoder, so its tables were not sorted and the event was rejected across shards. It now goes through `Arguments::whole`.
`a_struct_of_all_the_arguments_can_take_hash_tables_to_another_shard` fails without that.

**Maps that the encoder can't know.** Serde hands over the entries of a flattened map one by one, and to sort them all would reorder a map that keeps its order. But the arguments of a call to another shard are read back anyway.
They are now written again, and if that gives other bytes, they are read and written once more. A map that comes out in two orders from the same bytes does not carry its order, so it is sorted by key (`runtime/src/encoding/unordered.rs`).
That repeats until nothing new is found, since a small map often agrees by chance. It covers flattened maps, those that are all of a tagged variant, and those of any name.
`a_flattened_hash_table_can_be_passed_to_another_shard` now passes, and `so_can_many_in_tagged_variants_and_a_flattened_map_beside_them_keeps_its_order` checks a hundred small tables, and a map that must not be sorted.
It costs one more encoding for each call to another shard whose arguments are not exact, and a few more decodings where there is such a map. This was not measured. No format changed.

**What remains.** A handler that calls while it iterates over a table makes other calls in each run, and the test of that is still expected to fail. The standard library seeds each new table from a value of the thread that nothing can set.
To keep the decoded arguments between runs would need `Clone`, and do nothing for a table that is read from a field or built by the handler. To answer calls out of their order would give results that no single run could have had.
Only a handler that is suspended and never run again would end it, and that is another engine. Lists are never sorted by their readings, so a hash set of another name is not either. And a few maps of two or three entries can stay unsorted in
a run, so an event that makes dozens of calls with one each can still be rejected.

**A third opinion.** Keep the change. By reading, the loop ends, since a sorted map stays sorted, and arguments are only replaced by ones that pass the same comparison, so no receiver sees another value or order. Calls with exact arguments and calls on
one shard do no more than before. The test of a hundred small tables depends on chance within each run, but has 1,024 runs to agree in, and passed 150 times in 150. The README and the guide had dropped the case of many calls with a small map each.
They have it again, and `a_small_hash_table_can_be_passed_to_another_shard_in_each_of_many_calls` is expected to fail. It shows only if the calls write. More readings would make it rarer, but every flattened struct would pay for them. Both tests of the fix were seen to fail without it.
