# Values that come back as they were

2027-01-01 · authors and clients · current

## The problem

A review found three faults on real nodes, all in how values became MessagePack through `rmp-serde`.

- `Some(())` and `None` are both nil. A child on another shard sold an item and returned `Some(())`, and its owner was
  told that it was out of stock. `Value<Option<Option<T>>>` lost `Some(None)` in the same way, even on one shard.
- The library's limit on depth does not count enum variants. A forbidden player sent `Not(Not(…))` 520,000 deep, and
  the node overflowed its stack before it asked the access rule.
- Reading had a limit and writing had none. An argument 126 deep was stored a little deeper, and its field became unreadable.

Reading the sources of serde, `serde_json` and `rmp-serde` for more of the same kind gave five more. Each has a test now,
but none was first reproduced on a real node.

- `struct List(Option<Box<List>>)` is decoded from the number 5 for ever, in both encodings, without taking a byte. So is
  an untagged enum that holds itself. No scan of the input can see that.
- `serde_json::Value` starts a new parser, with a new limit, on the string under the key `$serde_json::private::RawValue`.
  That hides depth from any scan. And if the key is not the first, it is accepted, sorted to the front, and unreadable once stored.
- A unit struct, written as an empty array, can't be read inside an untagged enum.
- `Box<RawValue>` could be stored but not read.
- The Rust client wrote serde's compact forms in binary, and nodes the human-readable ones, which differ for an `IpAddr`.

## Telling `Some(())` from `None`

| option | why not, or why |
| --- | --- |
| Wrap every `Some` in an array | Old state has no wrapper, and `Some(vec![1])` could not be told from it. It would also break making a field an `Option` later. |
| `postcard` between shards | It has no names, so two builds could not call each other in an upgrade, and it can't do untagged or flattened types. It does nothing for stored state. |
| Refuse such types at compile time | `Option<()>` is ordinary Rust, and for `Option<serde_json::Value>` it depends on the value. |
| A mark in front of nil, only when nil is inside a `Some` | **Chosen.** All other options keep their bytes, so old state reads as before. |

The mark is 0xc1, the one byte that MessagePack never uses. Results and outputs are written without it, and a property
test holds them to `rmp-serde`'s bytes.

Reading the mark takes a look at the next byte, which `rmp-serde` does not offer to a wrapper. So the decoder is our own.
The encoder is too, because calls on one shard must be measured against the same limits without being encoded. One
encoder with three destinations (heap, stack, and a count) can't disagree with itself.

## Nesting

There are four limits, each with room above the last: 128 levels for a client's arguments, 256 for what is stored, 600 for
what is passed or returned, and 4,096 for the decoder. With one limit for reading and writing, a field would stay
readable, but an event that returned it inside a list would fail. The first guess for the third was 256. But a `Parcel` takes
three levels for each context, a path may have 175, and such a tree could already change owner within a shard. The last is
high because older builds stored enums of any depth.

A client's arguments are scanned without recursion where the call arrives. Every decoder also runs inside a guard that
counts levels, allows 32 options and newtypes in a row, and refuses the reserved key. Serde decodes untagged, internally
tagged and flattened types from a buffer of its own, which no guard sees. So `#[loom::data]` gives boxed newtype fields a
counter of their own. It stays tripped until the outermost field ends, since two recursive variants would otherwise be tried
2^4096 times.

## Before the access rule

Only the arguments that a rule names are decoded. The first version decoded them into a struct of just those fields, **and
that was a hole**: a binary client may give a field by its position, so `{0: "eve", 1: "ada"}` was `from: "eve"` to the rule
and `from: "ada"` to the method. It was noticed before it was committed. Now the other fields keep their places, and are skipped.

## What is left to authors

Serde's buffer has no 128-bit integers, in any format. A macro sees only one type's own fields, so it refuses the direct
case. For the rest, a write that contained such an integer or a flattened field is decoded once before it is stored. The
[guide](../../docs/evolution.md#values) has the whole list.

## Types that change their own values

An untagged enum whose variants look alike, or a type with `into` and `try_from`, was passed as it was in a call within
one shard, but came back changed or was not read at all across two. The first remedy decoded a call's values only if they
held a 128-bit integer or a flattened field, and threw the outcome away. That made one kind of failure the same in both
placements, and no answer.

| option | why not, or why |
| --- | --- |
| Refuse such types at compile time | A macro can't see a hand-written impl, nor whether two variants look alike. |
| Decide while the value is measured | The encoder is not told that an enum is untagged, or that a value went through `into`. |
| Encode all but numbers and strings | Every `Result`, and every `Parcel` with all the state of its context, would be copied twice. This was not measured. |
| Encode unless the type is known to be *exact* | **Chosen.** What Loom does not know about a type costs time, and never an answer. |

The macros ask `Exactness::<T>::is_exact`, which is an inherent function if `T` has the trait `Exact`, and otherwise a
trait's function that says no. So no author's type needs a new bound. A marker trait bounded by the fields' types, or a
constant, would be a cycle for a recursive type, and a macro can't see recursion through a second type. So it is a function
that counts eight levels down and then says no. Options such as `rename_all` count as inexact, since two names may become one.

If one argument is not exact, all of them go through the very code that a call to another shard uses. A call to another shard
also decodes such values once where they are made, so that an unreadable one fails with the same words, and is not taken
for another build's. It still sends the bytes of the original, since a second trip might change the value again.

Emberfall's calls pass only exact types. Under cachegrind, no event of its bench changed by more than 0.1% of its instructions.

## Cost

Instructions of the `events` bench under cachegrind, in millions, less the set-up. One run each, without link-time
optimisation. They include the bench's own work, and "after" also has two unrelated commits, but not the measuring of calls.

| | walk | trade | say | inspect | look | travel |
| --- | --- | --- | --- | --- | --- | --- |
| at 9d8fa1b | 5,252 | 13,175 | 5,736 | 26,851 | 4,954 | 62,294 |
| after | 5,180 | 12,931 | 5,700 | 25,090 | 4,859 | 61,787 |
