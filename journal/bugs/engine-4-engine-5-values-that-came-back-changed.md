# engine-4, engine-5: values that came back changed, or could never be read

2027-01-02 · deploys and values · replaced by [A closed set of types](../decisions/closed-set-of-types.md)

## How it showed
A player crafted an item with the property `type`, inside an enum with `#[serde(tag = "type")]`. The event was confirmed, and from then on that entry could not be read or
removed, nor its map listed. `High { x, y, z }` of an untagged enum came back as `Flat { x, y }`. A `None` that was skipped came back as its default, 3.

| reproduction | before | after |
| --- | --- | --- |
| `engine_unreadable_value` | `craft` gave {}; then `entries` gave handler_failed, and `remove` gave handler_failed | `craft` gave handler_failed; then `entries` gave 1, and `remove` gave {} |
| `engine_untagged` | storing {'x': 1, 'y': 2, 'z': 3} gave {}, and it came back as {'x': 1, 'y': 2} | storing {'x': 1, 'y': 2, 'z': 3} gave handler_failed, and it came back as None |
| `engine_skipped_default` | storing None gave {}, and it came back as 3 | storing None gave handler_failed, and it came back as None |

## Cause
A value was read back before it was stored only if the encoder had met one of three shapes, and nothing compared what was read with what was written.

## Fix
Every value whose type is not known to be exact is read back and compared: when it is stored, passed, returned, refused with, sent, set on a timer or given to a task.
If it can't be read or differs, the event is rejected with `handler_failed`, in the same words in every placement. A task with such a result is parked.
The encoder's guessing (`Sink::doubt`) is gone.

| how to compare | why not, or why |
| --- | --- |
| The encodings | `Gold(5)` and `Gems(5)` of an untagged enum are written alike, and a hash table is written in another order each time. |
| `==` | A value with a NaN differs from itself. To let such values pass would let one NaN switch the check off. And not every type has `==`. |
| `Debug` | It has the order of hash tables, and other crates' types print what they like. |
| A trait of our own, then `==`, then the encodings in any order | **Chosen.** `#[loom::data]` derives `Compare`, to which any NaN equals any other. |

The macros pick the best of the three for each concrete type, so no author's type needs a new bound. Fields are generic, and get the choice as a `RoundTrip` when they are bound.

What is left: a type from outside `#[loom::data]` that has no `==`, or holds a NaN, is judged by its encoding alone, and so is what an upgrade writes through `cx.former`.
A value that an earlier release stored unreadably stays so.

## Test
`api/round_trips.rs` of the runtime tries nine lossy values and four sound ones in twelve ways, in both placements. Before, the lossy ones were taken.
`api/lossy.rs` had pinned the changed values, and now demands the rejection.

## Cost
One decoding and one comparison for each write of a type that is not exact, and a comparison for each such call. This was not measured. Events that used to
change a value silently are now rejected. That includes a type that is derived by hand with a skipped field, if its `==` looks at that field. No format changed.

## A second opinion

The three reproductions pass. No false rejection was found: `sound_values_of_generic_and_foreign_types_are_taken` stores generic enums around foreign types and NaNs,
JSON numbers at every limit, times, a heap, and a skipped field in a type without `==`. `api/lossy.rs` is as strict as before: it has every case that it had, and compares both placements.

A variant that is written just like an earlier one still came back as that one, if it was inside a type without `==`, beside a NaN in a foreign type, or written through `cx.former`. Serde does not tell a serializer which variant
of an untagged enum it has. So `#[loom::data]` now gives such an enum a `Serialize` that notes its variant and then runs serde's code (`runtime/src/encoding/variants.rs`), and values that are judged by their encodings are judged by those
notes too. The three tests that were expected to fail pass. It costs a look at a thread-local variable for each such enum that is written, and no format changed.

**Still wrong then:** the same for an untagged enum whose `Serialize` is not Loom's, because it is derived by hand, or has `into`, `cfg_attr` or a generic `bound`. If no `==` can be reached either, nothing that Loom can call behaves differently
for the two variants, so it could only refuse every type without `==`, `BinaryHeap` among them. The last sections mend most of that.

An unreadable entry can be removed by naming its field as one of JSON values. The guide now says so, and `an_entry_that_can_not_be_read_can_be_removed_as_json` tests it with an entry of another type.

The notes of variants were read by another model, which found no fault. Nothing more was run.

## Enums that are derived by hand

Such an enum does say something: every stored type has a `JsonSchema`, which lists the variants. A variant can only be mistaken for another that writes the same bytes.
So where no comparison can tell, the encoded value is matched against the schema of what the type writes (`runtime/src/doubt/overlap.rs`). If only one variant fits at each place, the
encodings settle it, as before. If several do, `Debug` is asked (`runtime/src/doubt.rs`): it must name one of them, and after reading it must have lost none of their names and gained no capitalised word but `None`. Otherwise the event is rejected, and told to give
the enum a tag or `#[loom::data]`. A type without a schema is judged by its `Debug` alone. `#[loom::data]` marks its own enums in the schema, for Loom's eyes only (`runtime/src/marks.rs`), so those are never doubted.

| also weighed | why not |
| --- | --- |
| `mem::discriminant` | It needs a sized type, and serde hands a serializer every part of a value as `?Sized`. It would see only an enum that is the whole value. |
| A serializer that records more | For a newtype variant, serde's code calls nothing but the `Serialize` of its contents. |
| `Debug` alone | `cx.former` can't ask for it, a type may lack it, and it would refuse every value with a skipped field. |
| To refuse each type whose variants overlap | Most values of such a type are sound: a number over 255 can only be the `u64`. |

**Tests.** `api/foreign_enums.rs` tries eleven ways to lose a variant, and sound values of twelve shapes, one of them a hundred levels deep. `so_it_is_in_an_enum_that_is_derived_by_hand` was expected to fail, and passes.

**Cost.** A sound value is now refused if another variant could have written it and no `Debug` says which: `Gold(1)` as well as `Gems(1)`. That includes each such write through `cx.former`, and an update of such a value that is stored already.
The form of a text is not looked at, so two variants that both hold text overlap. An argument or a result that has `Debug`, but no schema and no `==`, is refused if a skipped field comes back showing a new name, such as a default variant.
Values that are compared by their encodings pay one look-up, and those with such an enum one more encoding and a walk. This was not measured. No format changed.

## Why the rest can't be mended

What passes between an owner and its child needs only `Serialize` and `Deserialize`. If it has nothing else, `vec![Gold(1)]` and `vec![Gems(1)]` make the same calls of any serializer, and no
other function can be called on them. So Loom takes both or refuses both, and it can't tell their type from a plain `Vec<u8>` with a wrapper, which is sound. Only to demand more of every such type would end it, and
that would stop sound applications from compiling. A schema that is written by hand and hides the variants leaves as little to go by.
`it_is_refused_in_a_call_though_its_type_has_nothing_but_serde` is expected to fail.

## A second opinion on the doubt

Keep the change. Three kinds of value that used to be taken were refused though they have a derived `Debug`, and are taken again. `the_earlier_one_is_taken_if_debug_shows_which_it_is` fails for each without its mend.

- `Count(1)`, beside a variant that holds an enum with overlapping variants, and a `None` of an `Option` of an enum with two variants that can be null. `Debug` was asked to name a variant of an enum that was not in the value.
  What is in doubt within one variant is now also settled by the name of another that fits.
- An argument with a `#[serde(skip)]` cache, no schema and no `==`. Any change in the capitalised words counted. Now only a new word does, other than `None`, or the loss of an overlapping variant's name.
  So without a schema, a change to a variant that is itself called `None` is not seen.

`usual_types_are_taken_without_debug_or_equality` passes JSON values, nested options, an address, a time, results and a generic enum, and found no fault. Values that `==` or `#[loom::data]` can compare pay one more branch.

One more gap was found, which is not new. A schema does not describe the keys of a map, so a foreign enum in a key can still change if the value around it has no `==`. To ask `Debug` about every such value would refuse skipped fields again,
and do nothing for a type without it. `it_is_refused_as_a_key_of_a_map_too` is expected to fail.

The three tests that demand a refusal were seen to fail without the doubt.

## The keys of maps
`Debug` is now asked about every value that no comparison can judge. Where the schema gives no cause for doubt, only the capitalised words in the keys of maps are compared, and only one that is gained counts. So a skipped field is
not refused, unless its default is a map with variants for keys. The case `key, shown` in `foreign_enums.rs` is refused with the later variant, and taken with the earlier one, beside skipped fields and text that looks like keys.
The refusal was seen to be missing without the change. It costs two calls of `Debug` for each such value, which was not measured. No format changed.

**Without `Debug` it can't be mended.** `schemars` makes a key's schema and keeps only a pattern, a serializer gets the key by a reference that it can't look behind, and a deserializer sees only the variant that is read.
So a map with the keys `Left(u8)` and `Right(u8)` looks in every way like one whose second variant holds a `bool`, which is sound. To refuse all untagged keys would stop such an application's writes.
`it_is_refused_as_a_key_of_a_map_though_the_value_has_no_debug` is expected to fail.

## A second opinion on the keys of maps
Keep it. `engine_untagged` passes, with programs that were not built for release. The rest is by reading: text in quotes is passed over, and the order of a hash map's entries does not count.
A value without `==` now has its `Debug` called whenever it is stored, so one that panics fails the event.

A third reading of the doubt found no new way to lose a variant. Another variant brings its own name, and a `Some` that holds a null is kept by the encoding itself, so neither rests on the words that are now passed over.
