# The C# bindings could not read some untagged enums, and turned an unknown variant into `None`

**How it showed.** Both were found by reading. Take an untagged enum whose variants differ only inside, such as `Numbers(Vec<u32>)` and `Words(Vec<String>)`. A value of the second threw as it was read, though its event had committed.
And a variant of a plain enum that a later build had added was read as `Unrecognized`, and written back as `null`. A node takes that for `None` if the member is an `Option`, so a client that sent such a value back erased it.

**Cause.** The generated reader chose a variant by its outermost shape alone. The writer had no word for `Unrecognized`.

**Fix.** Where variants have no distinct tags, the reader takes the first that it can read, as serde does. `Unrecognized` is written as an empty object, which a node refuses for such an enum.

**Test.** `Alike` in `testing/clients/typed/awkward.rs`, and two more checks in `RoundTrip.cs`. The test of the bindings fails without the fix.

**Cost.** An exception is thrown and caught for each variant that begins alike and does not fit. Bindings must be generated again.

**Narrow types.** The reader went by C#'s types, which are wider than Rust's. So 300 was taken for a `u8` variant that comes before a `u32` one, and a list of any strings for a list of a plain enum, whose items were then `Unrecognized`.
Now the test of an untagged variant also looks at the ranges of small integers and the names of plain enums, through lists, tuples, maps, members and options. `Narrow` in `awkward.rs` fails without that.
The cost is that a variant which holds a name that a later build has added to a plain enum is now taken for a later variant that keeps all of the value, such as one that takes any string, if there is one.

**What remains.** That test goes four levels deep, or fewer if it would be longer than 64 KiB. It looks neither at the keys of maps, nor into an enum with data.
This is untagged-1. The check of `Keyed` in `RoundTrip.cs` shows it for the keys of a map, and fails once that is fixed.

## A second opinion
The change to the generator was read, and no fault was found. The test of the bindings and those of the `loom` command pass. The fix was not taken out again.

The later fix for narrow types had two faults, which are mended.
- A value that held a later build's name of a plain enum used to be read as its own variant. It became `Unrecognized`, or a later variant with fewer members, which dropped the rest.
  Now a variant that is too narrow gives way only to one that writes the same value back, and otherwise the reader goes by C#'s types as before. The checks of `Guest` in `RoundTrip.cs` fail without that. Such an enum's reader is twice as long.
- Four levels of twelve members each made 3.6 MB of C#, which did compile. The length of a variant's test now has a bound. That was tried by hand, and has no test.

The names of lambdas and the precedence of the tests were only read.
