# plug-5: a feed's old records don't fit the bindings after a member is written under another name

2027-01-10 · deploys · open

**Who found it.** A model that wrote none of the code, on real nodes.

**How it shows.** A deploy gives the member `price` of a feed's records `#[serde(rename(serialize = "cost"), alias = "cost")]`. The deploy check lets that in, though it refuses a plain `rename`. The new bindings have only `cost`, and the old records only `price`. A typed C# consumer throws at each `Next`, and never gets past the first old record. TypeScript's type promises a `cost` that those records lack.

**The promise.** N335 and P154, with `docs/live-game.md`: "Old records keep their form, so a deploy's type must still read them."

**Cause.** `Records::mismatch` in `crates/protocol/src/schema/feeds.rs` asks whether the Rust type reads the old records, as it does for a field. But a field is decoded and written again for clients, and a record is passed on as it was written. Bindings know only the name that is written now.

**A fix for its kind.** Hold a feed's type to the names that were written, for members, variants and tags alike. By the code, text that becomes bytes is let in too, and a turn back after `retired = ["FEED.MEMBER"]` also leaves records that the bindings can't read.

**Check.** `new_bindings_do_not_read_an_old_record`. The bug is open.
