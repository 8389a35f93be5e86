# clients-1, clients-10: one key in a player's map reordered calls, and stopped Rust mirrors

2027-01-02 · clients · current

## How it showed
- `clients_reserved_key_order`: in TypeScript, Python and C# the odd call had no outcome, and another session's steps took the places `[2,
  1]`. Now the odd call gets `bad_request`, and the places are `[1, 2]`.
- `clients_reserved_key_frame`: neither call of a frame was answered. Now both are.
- `clients_reserved_key_mirror`: the key was stored, and the Rust client's mirror never opened. Now the key is refused, and the mirror
  opens.

## Cause
`serde_json` reserves the key `$serde_json::private::RawValue`. Its `RawValue`, with which frames were split into fields, refuses any value
that has an object with that first key. So valid JSON counted as a broken frame, on nodes and in the Rust client. A node then dropped the
rest of the frame and stayed open, so the next frame's calls overtook those.

Its `Value` goes further, and puts the JSON in that key's string in the place of the object. The guide forbids the key, but only stored
values were checked.

## Fix
- `json/scanner.rs` splits frames, messages and changes, with `IgnoredAny` and byte offsets.
- A frame that can't be read to its end closes the connection, in either encoding.
- `Payload::to_json` builds its `Value` with a visitor that knows no special key, so a map that already has the key can be mirrored.
- An event is rejected if it puts the key into a `Map`, a result or an output, since a user's own `serde_json::Value` would misread it.

## Test
`the_key_that_serde_json_reserves_*` in the protocol's `golden.rs`, and the conformance test
`no_call_is_served_after_a_frame_that_could_not_be_read_to_its_end`, all of which fail without the fix. The runtime's
`the_key_that_serde_json_reserves_is_never_shown_to_a_client` fails without it too.

## Cost
A client that sends a broken frame loses its connection, which the protocol has always allowed. A `Map` that has the key from before can be
read and the entry removed, but an event that returns it as a key is rejected. The scanner's speed was not measured.

## A second opinion
The three reproductions pass. The scanner was held against `serde_json` on 160,000 frames of JSON with odd keys, spacing and damage, and
agreed on each about whether it is broken and how many messages it has. That is now the property
`a_frame_is_broken_exactly_if_it_is_not_json`. A client that knows only version 1 of the protocol passes its 806 checks of conformance, with
the close at a broken frame and the fields `identity`, `cluster` and `early`.
