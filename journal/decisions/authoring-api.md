# The shape of the authoring API

2027-01-01 · authors and clients · current

**Problem.** Emberfall's trade must read as game rules, cost about a microsecond when everything is on one shard, and
still work unchanged when a player is on another machine. Mistakes must be caught by the compiler, in words that help.

## Fields are handles, not data
A context could be a plain struct that is decoded before an event and encoded after it. That reads best, but a trade
would then lock, log and undo a whole 1 KB player. So each field is a handle on cells (`Value`, `Map`, `Counter`,
`Recent`), and the author's choice of field is the choice of what conflicts. The price is `.get()` and `.set()`. The
plain struct was not built, so the difference is not measured.

Fields are identified by a 23-bit hash of their name, not by position or by a number that the author assigns. So they can
be added, removed and reordered freely. Two names of one type that collide fail the build.

## One method, three ways to call it
An owner calls through `RoomRef`: on the same shard that is a direct call, with borrowed arguments and no encoding
([unless encoding might change a value](values-and-nesting.md#types-that-change-their-own-values)). On another shard the same generated method encodes them. Follow-ups, timers and the test kit all go through `RoomCalls<P>`,
which only encodes. One generic type for all four would have put encoding on the hot path.

An owner's call is dispatched as `^name`, and gets the whole `Result` back, where an event's error becomes a rejection.
No Rust method has such a name, so no client can reach an internal method, by construction and not by a check.

## Is the return type a `Result`?
A macro sees only words, so `type Outcome<T> = Result<T, Refusal>` would fool it. The error would then be *committed*,
as a value. Instead the macro writes `Returns::<R>::answer`, which is an inherent function for `Result` and a trait's
for all else. The compiler picks, and sees through aliases.

## Ownership at compile time
`Room: Beneath<World>` must follow from `owner = Region` alone, also for types that own their own kind.
- A const list of ancestors, asserted in `owned`: the error comes only when code is generated, so `cargo check` and
  editors miss it.
- A witness type that is inferred: ambiguous as soon as a type owns its own kind.
- **Chosen:** one blanket impl for each type, through its first owner. Its limit is that a type with several owners is
  known to be beneath only the first one's line, so the deepest must be listed first.

## Read-only is checked at run time
`&self` for reads and `&mut self` for writes would be the Rust way. But a trade holds two players at once, so `Children`
would need split borrows, and every reference type a second, read-only form. A read-only event that writes fails its
first test instead.

## Access rules see no state
They run at the node that holds the connection, before any shard is bothered. Arguments are decoded there only if a
player is calling or the event has a `home`, so a server's trade is decoded once.

## What was guessed wrong
- A failed `assert!` in a `const fn` quotes the standard library's source if that is installed, so the recorded compiler
  errors would have differed between machines. The checks now return their message, and the macro's output panics.
- Attribute macros are shown fields and methods that `#[cfg]` removes. The first version generated calls to them.
- `SmallVec` looked like the obvious stack buffer for encoding, but each of the encoder's one-byte writes went through
  its general insert. Emitting a trade's output took 3,800 instructions of the handler's 32,100 (callgrind, `cargo bench
  -p emberfall --bench events -- trade`). With a plain array the handler took 26,200, though faster lookups of cells
  came in between, so the array's own share is not measured.
- A rejected follow-up was reported to the sender's *address*. If the sender had changed owner by then, the report was
  only logged, and an auction's coins would have been lost. It now follows `moved_to`.

## What a trade costs
The aim was 1.5 µs. The benchmark above gave 5.1 µs in its best round and 7.0 in the median, at a load average of 76 on
32 cores and before the last two changes. It decodes JSON and commits after every event, and the handler is about half
of its instructions. So the aim is probably missed; a quiet machine has not been tried.
