# Narrowing the integer keys of a map inside a value passed the schema check

2027-01-02 · deploys and values · replaced by [A closed set of types](../decisions/closed-set-of-types.md)

## How it showed
By reading: `Value<BTreeMap<u64, _>>` could become `Value<BTreeMap<u8, _>>`. Events would then fail at every context with a larger key.

## Cause
JSON Schema has only a pattern for such keys, which says whether they have a sign.

## Fix
For each such map in a field, the field's own decoder is given a value that leads there and has a key that is no number. Serde's complaint names the type that it expected (`runtime/src/stored/integer_keys.rs`).
The ranges are compared if both builds have one.

## Test
`stored_schema::the_integer_keys_of_a_map_within_a_value_may_widen_and_not_narrow`, in `runtime/tests/api`. It fails on the earlier code.

## Cost
A few decodings when a node starts. A map's type has one more optional member in the stored schema.

## A second opinion
Maps in arguments and in untagged enums were not compared, and had tests in `stored_schema.rs` that were expected to fail. Both pass now. Each method's arguments are searched as a field is. An untagged enum complains in other words,
so it is given a complete value with the greatest key of each width, until it takes one.

## Text of some form
That failed if the variant also needed an address, other text of some form, or an array of a fixed length. A map within a map whose keys have a form was missed too.
The complete value now has a real path for each kind of address, an example of each form that `schemars` names, and enough items. Each such text is tried as a key.
`nor_may_those_in_an_untagged_variant_that_also_needs_an_address` and `nor_may_those_beside_a_deep_address_or_beside_or_beneath_text_of_a_usual_form` fail without that.

## What remained then
A value that only the application's own decoder can tell from others, such as a colour that must begin with `#`, can't be guessed. Serde hides why a variant failed, and `schemars` hides a key's type.
To refuse every unknown range would refuse each deploy of such an application, changed or not. So the range is not compared, and a value that the new build can't read fails its events and is never overwritten.
`nor_may_those_in_an_untagged_variant_that_also_needs_text_of_the_applications_own_form` showed that, until keys were read by name.

## A third opinion
Keep the change. The search is the same at every start, so an unchanged build is never refused. Two faults were found.

A map that is an item of an array in an untagged variant was still missed, since the way to it had one item only. It now has as many as the array needs.
`nor_may_those_in_an_array_within_an_untagged_variant` fails without that.

A harmless build can now be refused. Serde does not say which untagged variant took a value. If an enum with a map from IP addresses to maps with `u64` keys gains a map from any text to maps with `u8` keys,
the new variant answers for both, and the old one seems to narrow. To take the widest range under any text would hide a real narrowing of the other variant, so that was not tried. A refusal harms nothing,
and a new `version` gets past it, so the old fault was worse. `an_untagged_enum_may_gain_a_variant_with_other_text_keys_and_narrower_integer_keys` showed it, until keys were read by name.

## Keys by name
The name of a Rust type has what its schema lacks: `BTreeMap<Colour, BTreeMap<u64, u8>>`. `#[loom::data]` now marks each field's schema with the key types in its name, for Loom's eyes only (`runtime/src/marks.rs`),
and so are a context's fields and a method's arguments marked. The maps in the name are paired with those in the schema by their order, if there are as many (`runtime/src/stored/key_names.rs`). No value has to be guessed, so
a text's form can't mislead. The name counts where trying finds no range, or a narrower one.

The two tests that were expected to fail pass, and so does `nor_may_those_beneath_a_key_of_such_a_form`.

**Cost.** What is stored keeps its format, but a build's schema may now have a range that it lacked, and so another id.

**What remains.** A name does not show the integer inside a key such as `Slot(u64)`, and no macro of Loom's sees the fields of a type that is derived by hand. A transparent type, a flattened field and one with `with` can't be marked without
changing their schema, or not at all. Those keys are still found by trying, with the gaps above. `wrapped_integer_keys_beneath_a_key_with_a_check_may_not_narrow` is expected to fail.

## A fourth opinion
Keep 3ab9de09. This is by reading only. The array's header and its items agree for every length from 1 to 32. The visited item comes first, so a complaint about it is heard even if the example after it is refused.

## A fourth opinion
Keep the change, with one mend. At first the name always counted, and that got an unchanged application refused. In `Few(BTreeMap<u8, u32>)` beside `Many(BTreeMap<u64, u8>)`, trying gives both variants `u64` keys, and a5562a9 has recorded that.
By name, `Few` then seemed to narrow. A cluster remembers every build, so it would have been refused until its `version` changed.

The keys are now tried just as before, on a schema without marks, and a name only fills a gap or widens a range (`widen_keys`). So no range is ever narrower than the one that a5562a9 recorded, and f884216 recorded none.
A schema gets another id only if trying had missed a range or found too narrow a one. If a compiler should spell the names of types otherwise, what is left is the range that is found by trying.
`an_unchanged_application_keeps_its_schema_though_an_earlier_checkout_recorded_too_wide_a_range` fails without the mend. It costs a second description of the application when a node starts.

The price is that `Few` may really narrow unseen, as it could before. To record both ranges would need a new form of record, which a node of an earlier checkout could not compare.
`the_keys_of_a_variant_may_not_narrow_though_another_variant_has_wider_ones` is expected to fail.

Emberfall and the three examples have the same schema ids as at a5562a9. The three tests of keys by name were seen to fail there.

## Keys by asking the decoder
A map asks its deserializer for a key and a value at once, so [one that only asks](features-1-old-node-erases-member.md#asking-the-decoders) can go into either without making up a key. At the key, the decoder names the integer that it wants,
through any wrapper. That fills the gaps that trying and names have left, and changes no range that they have found. `wrapped_integer_keys_beneath_a_key_with_a_check_may_not_narrow` was expected to fail, and passes,
and `nor_may_those_in_a_type_that_is_transparent_or_derived_by_hand_there` is new. Both fail without the change. A schema that gains a range gets a new id, which [no longer needs force](features-1-old-node-erases-member.md#an-unchanged-application-is-not-refused).

**What remains** lies in serde's own buffer, for untagged, internally tagged and flattened types. A decoder gets there only with a valid key above it, or valid members beside it, and those can't be guessed.
`nor_may_wrapped_ones_in_an_untagged_variant_that_also_needs_text_of_the_applications_own_form` is expected to fail.

## A second opinion, and a second range
Keep the asking, which by reading only fills gaps. A variant's keys could still narrow beside wider ones, and its values were then read as the other variant, or not at all. A map's record now has the range by name beside the one that is found by trying
(`Type::Map::named`). Each is compared only with its like, so an earlier record, which has none, refuses nothing. `the_keys_of_a_variant_may_not_narrow_though_another_variant_has_wider_ones` was expected to fail, and passes.

`an_unchanged_application_keeps_its_schema_though_an_earlier_checkout_recorded_too_wide_a_range` demanded the very record that can't show the narrowing. It now demands that record apart from the new range, no difference as before,
and also that the build is let in wherever the earlier record runs. A directory and a backup of f931de4a with such an enum opened without force, also after a deploy that was turned back.

**Cost.** A map's record has one more optional entry, so an application with integer keys within a value gets a new schema id.

The second range was read once more, and no fault was found. The tests in `stored_schema.rs` pass. No older directory was opened again.

**What remains.** Keys that no name shows can still narrow beside wider ones, since both variants are decoded from serde's buffer, and trying hears only that one of them took the key. `nor_may_they_if_they_are_wrapped` is expected to fail.
The first deploy of this release is not checked for it either, since no earlier record has the range.

A further reading of `widen_keys` found no fault. A name replaces a range only if it covers that range, or if there was none.

## Overhearing the variants
An untagged enum drops its variants' errors, but it makes them with the error type of Loom's decoder, so they can be overheard (`runtime/src/stored/heard_keys.rs`). Each map that has no range by name is given a fraction for a key,
which no variant takes. Every variant that gets there says which integer it expected, through any wrapper and without any macro of Loom's. The map comes first among its struct's members, so those need not be valid.
The complaints come in the order of the variants, and the schema says which maps the value leads to, so each map gets its own range. If their numbers differ, it gets them all, as a tuple, and any change but a widening is refused.
Up to serde's buffer the way is taken by the decoder that only asks, so a key above the buffer need not be valid either. A flattened map now gets the members beside it, without which it was never reached.

The range is recorded as the one by name, and like that it may only widen the one that is found by trying. So an unchanged application is let in.
As with plain integers, a variant may narrow if another one reads all of its values whole.

`nor_may_wrapped_ones_in_an_untagged_variant_that_also_needs_text_of_the_applications_own_form` and `nor_may_they_if_they_are_wrapped` were expected to fail, and pass. `nor_may_they_in_any_type_that_serde_buffers` is new,
and `an_untagged_enum_may_gain_a_variant_with_narrower_keys_that_no_name_shows` guards against needless refusals. All four fail without the change.

**Cost.** An application with such keys gets a new schema id. No format has changed. A node decodes a few more values when it starts, and each error of the decoder looks at a thread's variable.

### What no decoder can be brought to
Within the buffer, serde decodes a map's key before its value, a tuple's items in order, and a struct's own members before what is flattened into it. It stops at the first that is refused. So the map is never reached without a value
that the application's own code takes, and that code may take just one text of all. If the types are derived by hand, the two builds then have the same schema, and their decoders do the same on all that can be tried.
To refuse the one is to refuse the unchanged one, at every start. `nor_may_they_beneath_a_key_that_cannot_be_guessed_there` is expected to fail.

Keys that an earlier checkout recorded too widely can't be compared, since the record is all that is left of that build.

## A second opinion
Keep the overhearing, with one mend. An unchanged application is let in: a range that is heard only widens the one that is tried, and no earlier record has a range by name where one is heard.
An application with 23 awkward fields (recursive, flattened, tagged in each way, with arrays of arrays, and with a `from` that panics) was described by the runtime as it was before that change, and by this one.
Neither finds a difference from the other, the new build follows the old, and describing it takes 5 ms. Emberfall and the three examples have the same schema ids with both. Records of f931de4a and f884216 say less still, which is by reading only.

A harmless new variant could be refused, which had been let in before. If fewer maps complained than the value led to, a lone complaint was taken for every one of them, and several became a tuple, which no integer reads.
Now every range that can't be told apart is a tuple, with a gap for each silent map, and two ranges are compared only if they have the same gaps.
`an_untagged_enum_may_gain_a_tuple_whose_complaint_cannot_be_told_from_the_others` and `an_untagged_enum_may_gain_a_variant_whose_text_keys_are_of_another_form` fail without that.
The price is that a deploy which both adds such a variant and narrows such keys is checked only by trying, as it was before. Nothing says which complaint is the new variant's.

## Wrapped and flattened keys by the macro
`#[loom::data]` now does three more things, only while the stored schema is described, and none needs a value to be guessed (`runtime/src/marks.rs`).
- For each map that a field spells out, it asks the key's own schema which integer that is, so the name of any wrapper counts as that integer's.
- A flattened map's mark goes on the struct or variant around it, since `schemars` drops those of a flattened field.
- A struct around one integer gives itself a second pattern, which `schemars` hands on to every map with such keys, also in a type that is derived by hand.

`the_keys_in_a_type_of_looms_may_not_narrow_though_no_decoder_can_be_brought_to_them` fails without that. The ranges are recorded as those by name, so they too only widen what is tried.

**Cost.** An application with such keys gets a new schema id. No format has changed. The schema of each key and of each newtype is made once more when a node starts.

**What failed.** A transparent type can't be marked. With a mark on its field, `schemars` gives it a definition of its own, which changes the schema that clients' bindings are made from.
With a `with` on the whole, to a type that marks, the field's own bounds are lost: `length(max = 3)` was gone. Both were tried on `schemars` alone, and both would change sound applications.
The rest is by reading. A plain integer can't be given a pattern, since its schema is not Loom's. A field with `with` has a type that says nothing of what is stored.
A variant that is tagged from outside has its mark around the tag, not on the flattened map. A second decoder would need bounds that generic types do not declare, and sound ones would no longer compile.
