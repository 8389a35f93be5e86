# A closed set of types

2027-01-08 · authoring · current

## The problem

Loom stored any Serde type, and then tried to find out what that type's code does. It read each write back and compared it, asked `Debug` and the JSON Schema
which variant an untagged enum had, led decoders through made-up values to learn aliases, and overheard their errors to learn the widths of keys.
Four expected failures and three known issues showed that this can't be complete: a variant could come back as another, a narrower key passed the check of a deploy,
and a dropped alias erased a member.

## The decision

The description decides the decoder. `loom::Data` is implemented only by Loom and by `#[loom::data]`, and gives its `Type` directly. Serde still writes the bytes,
so no stored value changes. The derive reads attributes with Serde's own parser, after `cfg_attr` is resolved, and refuses the options that can lose something.

The runtime and the macros lost 3,740 lines and gained 2,295, without their tests. The generator and the C# client lost 559 and gained 31. No speed was measured.

## Which forms stay

| form | options | chosen |
| --- | --- | --- |
| hash tables | leave out; sort when writing | Sort. The encoder already did for arguments, by bytes, which puts `"b"` before `"aa"`. It now compares tokens. |
| `tag`, `tag` with `content` | refuse, as first planned; keep | Keep. They are the usual form of a JSON API, and are exact once a variant holds only named members. Refusing them would have changed what clients send. |
| `untagged`, `flatten`, `with`, conversions | keep with a check of each write; refuse | Refuse. They were the reason for all the guessing. `Raw` reads what they stored. |
| `skip_serializing_if` | refuse; any function; known functions with `default` | Known functions, which are true only for the default. |
| a name for writing and another for reading | refuse; keep if the written one is an alias | Keep. The check of a deploy already knew it. |
| `SocketAddr`, `RangeInclusive`, `DateTime<FixedOffset>` | refuse the rare lossy value when it is written; refuse the type | Refuse the type, so that no write needs a check. |
| any Serde type in `cx.former` | a second set of field methods; `Raw` | `Raw`. One mechanism, and every read knows its `Type`. |

`JsonSchema` is no supertrait, since `time` and `glam` have no impl and Loom may not write one. Each type names the type that describes it to clients.
A parcel names one that has no schema, and so is `Exact` but not `Data`.

A feature of another crate can change a form. `time` writes tuples or text by `serde-human-readable`, so Loom's feature turns that on. `rust_decimal` writes floats under
`serde-float`, which Cargo can't forbid, so describing a `Decimal` panics then.

## What a reader would drop

Serde passes over unknown members in silence. The first plan was to note them in `deserialize_ignored_any`, but a tagged enum is read from Serde's own buffer, where no decoder of
Loom's sees that. So the decoder only notes a suspicion: something was read untyped, or the value has fewer items than its bytes. Then the bytes are walked beside the `Type`.
A member that no remembered schema has in that field makes the value unreadable, and so do merged keys.

At first the excuse went by name within the field, and mirrors and `loom inspect` made no check. The last section says what replaced that.

The comparison of encodings in `builds/novelty.rs`, which keeps a later build's members, stays as it was.

## Old records

A cluster remembers schemas for ever, so each form must be described as `schemars` made it look, quirks included: variants without contents or doc comments come first, a map with such
keys is a struct, and `Bounded` keys are `i64`. What is newly known went into additions that old records lack: `key` in a map, and `Some(None)` among an option's values.
`recorded_forms` holds the record that 0.1.0 wrote for an application with each form. The stored schemas of Emberfall and the three examples were byte for byte the same, until `is_exact` was added (see the last section).

The price was that a few types were described more widely than they read: `char`, a signed `NonZero`, `SocketAddrV4`, `Duration`, `serde_json::Value`.

## What failed

- A 128-bit integer can't be read from Serde's buffer. A bound or a constant can't say so for a recursive type, but the instances of a function with a constant parameter can, so `walk::<true>` holds the assertion.
  `let _ = T::walk::<false>` was meant to instantiate it, and does not. The `compile_fail` test showed that; a function pointer through `black_box` does.
- The property test draws values from each of about 130 descriptions, and tries every change of type that a deploy lets in. It found two faults in the first version: a `Vec<Option<u8>>` was let in after a `ByteBuf`
  and could not read it, and `serde_json::Value` merged the repeated keys of a `Raw` in silence.
- `chrono` can put a leap second on any second, and writes such a time as the next second. Only `with_nanosecond` above a billion makes one.

Against 0.1.0, four tests of `unread_parts` failed: an undeclared member was erased, also in a tagged enum, two keys were merged, and a NaN became null.

## An attempt to break it

A model that wrote none of the design read its code and its changed tests, and tried it in the sandbox. It mended five faults.

| fault | fix | test that failed |
| --- | --- | --- |
| An undeclared member was erased if another struct or variant in the field had its name. | The excuse goes by place: the bytes are walked beside each remembered form of the field, tags included. Going by the struct would refuse sound values where two places share one. | `unread_parts::so_it_does_though_another_struct…` |
| Mirrors and `loom inspect` showed a default where events refused the value. | Both make the same check. | `unread_parts::neither_a_mirror_nor…` |
| `chrono`'s stray leap second came back as the next second. | With that feature, each value is walked before it is stored, passed or returned. The encoder can't tell, since it gets only the text. | `libraries::a_leap_second…` |
| `skip_serializing_if = "Vec::is_empty"` took a newtype with a `Deref`, so an empty one came back as its default, `[1]`. | The member's type must be one whose default is its only empty value. | a `compile_fail` example of `Data` |
| A change to a type that is narrower than its form passed the check of a deploy. | `Type::Special`, and `is_exact` in each record. | the property test, without its excuse for such types |

The first test passed at first against the faulty code. A new sandbox remembers no build, and so excuses nothing. The tests of `unread_parts` now begin with a deploy.

A gateway that has not yet heard of a later build takes that build's new members for strays. Its mirror is then `unavailable` until gossip arrives, which costs time and shows nothing wrong.
Open mirrors take over each new list of builds without beginning again. A mirror now walks each value of a tagged enum twice; that cost was not measured.

A plain `String` has the same record in both releases, so only a mark on the record can say that it is no `SocketAddrV4`. That changes every schema's id, and `Build::ids` recognises the application without the mark.
Leaving the mark out of the digest would have kept the ids, but two nodes could then hold different records under one digest. To refuse such types after any unmarked record would keep out unchanged applications.
So the first deploy over a record of 0.1.0 still compares only forms.

By reading, these held: options within options, `Raw` within tagged enums, the order of hash tables behind pointers, and a `RawValue` in a tagged enum, which does not compile. The deleted tests were of forms that no longer compile,
and the ported ones ask as much as before. Clippy's `disallowed-types` can't tell a handler's own hash table from one that is data, so the template turns on `iter_over_hash_type`, which sees only `for` loops.
