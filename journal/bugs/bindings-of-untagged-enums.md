# The C# bindings could not read some untagged enums, and turned an unknown variant into `None`

2027-01-02 · clients · replaced by [A closed set of types](../decisions/closed-set-of-types.md)

**How it showed.** Both were found by reading. Take an untagged enum whose variants differ only inside, such as `Numbers(Vec<u32>)` and `Words(Vec<String>)`. A value of the second threw as it was read, though its event had committed.
And a variant of a plain enum that a later build had added was read as `Unrecognized`, and written back as `null`. A node takes that for `None` if the member is an `Option`, so a client that sent such a value back erased it.

**Cause.** The generated reader chose a variant by its outermost shape alone. The writer had no word for `Unrecognized`.

**Fix.** Where variants have no distinct tags, the reader takes the first that it can read, as serde does. `Unrecognized` is written as an empty object, which a node refuses for such an enum.

**Test.** `Alike` in `testing/clients/typed/awkward.rs`, and two more checks in `RoundTrip.cs`. The test of the bindings fails without the fix.

**Cost.** An exception is thrown and caught for each variant that begins alike and does not fit. Bindings must be generated again.

**Narrow types.** The reader went by C#'s types, which are wider than Rust's. So 300 was taken for a `u8` variant that comes before a `u32` one, and a list of any strings for a list of a plain enum, whose items were then `Unrecognized`.
Now the test of an untagged variant also looks at the ranges of small integers and the names of plain enums, through lists, tuples, maps, members and options. `Narrow` in `awkward.rs` fails without that.
The cost is that a variant which holds a name that a later build has added to a plain enum is now taken for a later variant that keeps all of the value, such as one that takes any string, if there is one.

**What remained** was untagged-1. That test went four levels deep, or fewer if it would be longer than 64 KiB. It looked neither at the keys of maps, nor into an enum with data.
It has been [replaced](#untagged-1-the-variant-is-chosen-by-its-schema).

## A second opinion
The change to the generator was read, and no fault was found. The test of the bindings and those of the `loom` command pass. The fix was not taken out again.

The later fix for narrow types had two faults, which are mended.
- A value that held a later build's name of a plain enum used to be read as its own variant. It became `Unrecognized`, or a later variant with fewer members, which dropped the rest.
  Now a variant that is too narrow gives way only to one that writes the same value back, and otherwise the reader goes by C#'s types as before. The checks of `Guest` in `RoundTrip.cs` fail without that. Such an enum's reader is twice as long.
- Four levels of twelve members each made 3.6 MB of C#, which did compile. The length of a variant's test now has a bound. That was tried by hand, and has no test.

The names of lambdas and the precedence of the tests were only read.

## untagged-1: the variant is chosen by its schema
**How it showed.** By reading, and in a check of `Keyed` that was expected to fail. The same mistake had more forms than were known. A value was also taken for an earlier variant with a `Name`, a `Text`, a `Bounded`,
a `char`, an address, an array, `deny_unknown_fields` or `try_from`. And a variant of an internally tagged enum that holds a map took the values of all later variants.

**Cause.** The generator wrote its tests from a model that keeps only what C#'s types need.

**Fix.** Unless tags alone tell the variants apart, the bindings carry an outline of each variant's schema (`cli/src/generate/outline.rs`), and the client's `VariantChooser` compares the value with those, at any depth.
It takes the first that fits. One that would fit only in a later build gives way to one that this build could have written, as before. If several could be a later build's, the value is `Unrecognized`.

A schema does not show all that a type refuses, as with `try_from` or `SocketAddr`, and JSON does not show whether a key was an integer. So a fit can be *doubtful*. If another variant could have written the value too, the reader throws, and names the enum.
Nodes tell where a schema may hide a check, with `x-loom-doubtful` (`runtime/src/hidden_checks.rs`). They trust only known standard types, Loom's own, and `#[loom::data]` types that serde's own code reads, so an unforeseen type gives an error and not a wrong variant.

**The other clients** were read, and choose no variant. TypeScript and Python hand over the JSON as it came, and their bindings only describe it. Rust uses serde. What is generated for the first two from the awkward application is the same as before, byte for byte.

**Test.** `CheckVariants` in `RoundTrip.cs`. With the former generator, 24 of its values were read wrongly. The values of `Subtle` are also read by serde, in `awkward.rs`. There is no reproduction in `testing/repro`.

**Cost.**
- Some values that used to be read rightly by luck now throw: those that fit a doubtful variant and another one, such as `{"1":1}` for a map with integer keys and one with any.
- A later build's value that is out of a variant's range is now `Unrecognized`, though C#'s wider type could hold it.
- A value is walked once more for each variant, and for each untagged enum that it lies within. That was not measured.
- Bindings must be generated again, from a node of this release, and need its client. An older node's schema has no marks, so hidden checks are not seen there.

`GET /v1/schema` gains one keyword. Nothing that is stored or sent between nodes changes.

### A second opinion
Three faults were found by running new cases, and are mended. Each case is in `awkward.rs` and `RoundTrip.cs`, and was seen to fail first.
- **A bound that serde ignores ruled a variant out.** With `#[schemars(length(max = 2))]`, the valid text `éé` was `Unrecognized`, since it was measured in bytes like a `Text`. With `range`, a value silently became a later variant.
  Within a doubtful schema, only the ranges of integer types and fixed lengths now count. The cost is that a `Text` or a `Bounded` there no longer tells variants apart, so that the reader may throw.
- **Every integer threw** if a doubtful variant took it and a later one was a float, as in any such enum that is not `#[loom::data]`. No node writes a float as an integer, so that variant no longer competes.
- **Exponential time.** An enum with several variants that box the enum itself was searched as many levels deep as the bindings have definitions. With four such variants the test took half a minute. A definition is now entered once on each way.

That last case also showed an older fault: the TypeScript bindings of such an enum did not compile, since an alias may not be among its own choices. Those and Python's now name only the other choices.

The time is linear in the size of a value, but the factor is large: about 50 µs for each value within a recursive untagged enum, under Mono on a busy machine.

The fix had also made `marks` and `hidden_checks` import each other, which `cargo xtask cycles` refuses. That is mended.

The runtime's tests (with `mistakes` and the doctests) and the test of `loom new` pass. Types with lifetimes, constants and defaults as parameters compile.
That the stored schema is unchanged was only read: the marks are made only while clients' schema is described. No bindings or schemas are checked in that could be stale.
