# forms-6: a malformed binary call took fifty times its size

2027-01-09 · arguments · current

**Who found it.** CI.

**How it showed.** Admitting a malformed call of 1 MiB took 50 MB.

**Cause.** The fix of [wire-3](6e0c0c2c-wire-3-keys-that-are-not-strings.md) built a tree of arguments that did not fit, to see whether they were made from JSON, and then wrote all their text.

**Fix.** A walk of the tokens decides that, and the text is written token by token as the parser asks for it. Passing over values with no key that looks like JSON was rejected, since a player could add one.

**Tests.** `to_find_the_home_of_a_malformed_call_takes_no_more_memory_than_the_call`.

**Cost.** Each event's decoder is compiled once more.
