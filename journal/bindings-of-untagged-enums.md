# The C# bindings could not read some untagged enums, and turned an unknown variant into `None`

**How it showed.** Both were found by reading. Take an untagged enum whose variants differ only inside, such as `Numbers(Vec<u32>)` and `Words(Vec<String>)`. A value of the second threw as it was read, though its event had committed.
And a variant of a plain enum that a later build had added was read as `Unrecognized`, and written back as `null`. A node takes that for `None` if the member is an `Option`, so a client that sent such a value back erased it.

**Cause.** The generated reader chose a variant by its outermost shape alone. The writer had no word for `Unrecognized`.

**Fix.** Where variants have no distinct tags, the reader takes the first that it can read, as serde does. `Unrecognized` is written as an empty object, which a node refuses for such an enum.

**Test.** `Alike` in `testing/clients/typed/awkward.rs`, and two more checks in `RoundTrip.cs`. The test of the bindings fails without the fix.

**Cost.** An exception is thrown and caught for each variant that begins alike and does not fit. Bindings must be generated again.

**Narrow types.** The reader went by C#'s types, which are wider than Rust's. So 300 was taken for a `u8` variant that comes before a `u32` one, and a list of any strings for a list of a plain enum, whose items were then `Unrecognized`.
Now the test of an untagged variant also looks at the ranges of small integers and the names of plain enums, through lists, tuples, maps, members and options. `Narrow` in `awkward.rs` fails without that.
The cost is that a variant which holds a name that a later build has added to a plain enum is now `Unrecognized` as a whole, or a later variant that takes any string.

**What remains.** That test goes four levels deep. It looks neither at the keys of maps, nor into an enum with data.

## A second opinion
The change to the generator was read, and no fault was found. The test of the bindings and those of the `loom` command pass. The fix was not taken out again.
