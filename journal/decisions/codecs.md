# The codecs: serde_json for syntax, our own code for the rest

2027-01-01 · authors and clients · current

**Problem.** The goal of 640,000 calls/s on 8 cores leaves 12.5 µs of one core for a whole call, replication included,
and outside clients speak JSON. The protocol also asks that a malformed call be answered under its own id, without
harm to the others in its frame, which a derived `Deserialize` can't do: it stops at the first wrong type.

**Measured** with `cargo bench -p loom-protocol`: one trade, 16 to a frame, best of 100 rounds. The machine had a load
average of 25 to 40 on 32 cores, so trust the ratios more than the figures.

| step | option | ns | bytes |
| --- | --- | --- | --- |
| read a JSON call | into a `serde_json::Value` (before any field is checked) | 1,109 | 189 |
| | **`serde_json` splits the object into raw fields; we convert each** | 589 | |
| | a scanner of our own, eight bytes at a time | 644 in one run; 430, 438 and 466 in three more | |
| result, MessagePack to JSON | through a `serde_json::Value` | 327 | 58 |
| | **one pass, no tree** | 101 | |
| write a JSON reply, with that | **by hand** | 125 | 149 |
| read a binary call | | 120 | 94 |
| write a binary reply | | 16 | 72 |

**Why.** Raw fields give the error handling for free (any value is accepted, and judged later), and leave `args` as
bytes that the handler's own type decodes once.

**Guessed wrong.** I expected a scanner of our own to take 200 ns, and wrote it: 160 lines, agreeing with `serde_json`
on 20,000 damaged texts. At best it saved 160 ns, about 1% of the budget. That does not pay for a home-made parser
facing the network, so it was removed. A client that cares should use the binary encoding, which saves 580 ns a call.

**The binary form** puts a length on every message, one byte as a rule. That lets a bad message be skipped, and fields
and kinds be added without a new version. `postcard` was not used, since an added field breaks its readers.
