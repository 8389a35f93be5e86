# `cx.random()` can be predicted, which breaks no promise

2027-01-02 · security · replaced by [A player could work out later values of `cx.random()`](random-numbers-could-be-foreseen.md)

## The suspicion
A player might foresee an event's random numbers. By reading, he can, if the application shows him all 64 bits of one. Each step from a leader's generator to an event's seed, and from there to a draw, can be
undone (`engine/src/run/random.rs`). He then knows that leader's later seeds, and must only guess how many others have drawn meanwhile. Enough smaller results would tell him the same, with more work.

## Why it is no bug
The documents promise that the numbers are the same in every run of an event and in every placement (P25), and no more. `Cx::random` has always said "Not for secrets".
Loom's own security does not rest on them: tokens and links use keys from the operating system. A context's identity, which clients see, is a SHA-256 of the seed.

## What changed
No code. The guide and `SECURITY.md` now say what only the method's own documentation said.

## A second opinion
By reading, this weakens no promise. At f884216 `Cx::random` already said "Not for secrets", and no document said otherwise.
