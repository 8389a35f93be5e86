# A reused id got another call's result

2027-01-08 · retry records · current

## The problem

A transfer of 55, two seconds after one of 10 under the same `client` and `seq`, got `ok` and moved nothing. Loom's clients draw their
names, but an HTTP caller with a fixed name meets this at its first restart. Three places took an id for a call: the retry record, the
engine's table of open jobs, and the gateway's pipeline.

## Options

| option | verdict |
| --- | --- |
| Compare `at`, which the record has | Free. But a retry that is dated anew would lose its result, and two calls of one date would still be confused. |
| A hash of the arguments' bytes | A proxy that writes the JSON again, or a retry over HTTP of a binary call, would be refused. |
| A hash of the decoded arguments | It needs the application's types, and would change with a deploy. |
| **A hash of the value as JSON shows it** | Chosen. A map is the sum of its entries, and a number is its value. |

A call whose content differs is refused even if its `at` is the same. The refusal is `expired`, since that code
says nothing about an earlier copy. So it stays true for a real retry that Loom can't recognize, such as one
with an integer of 128 bits in the other encoding.

A refusal does not lengthen the record's life. If it did, a program with a fixed name that restarts often would never get its first
call through. So the id is free again after the retry window, like any other.

## What it costs

Four bytes in each record, which do not compress. Records from before have none, and answer any call with their id, as they did.
A follow-up has none either, since Loom makes its id.

| arguments | binary | JSON |
| --- | --- | --- |
| none | 51 ns | 76 ns |
| three floats | 212 ns | 300 ns |
| a trade: three strings and two numbers | 356 ns | 522 ns |

These are the best of 50 runs of 1,000, on one busy core, in the `dev` profile (`opt-level` 1). A release build was not timed.

The first draft hashed a JSON integer of over 64 bits as the float that the reader makes of it, which confused amounts that differ in their last digits.

## Tests

Four tests in `testing/system/tests/conformance/retries.rs` fail on the release before: those of moves, crashes, a race and one frame.
`records/tests.rs` in the engine has failovers, restores and old records, and `records/digest.rs` the ways of writing a call.

## An attempt to break it

A model that had not written the code reviewed it. A retry that sent `null` for a member that was left out got `expired`, though its `at` was the same.
Three bytes of the digest now ignore such members, and are enough under the same `at`. Under another, the fourth must agree too.
Ignoring them always would have confused `{"a":null}` with `{"b":null}`, which differ as maps. `a_retry_may_send_null_for_a_member_that_was_left_out` failed before.

An integer of 128 bits that is written once as a number and once as sixteen bytes still counts as a difference. Only the application's types could tell that from a list.
