# clients-13: numbers changed on the way through a client

2027-01-02 · clients · current

## How it showed
`clients_floats` gave `csharp: 4 changed` of 20,000, and now gives 0 for all four clients. By reading, TypeScript rounded integers over
2^53, and both it and Rust in JSON sent NaN as `null`, which an `Option<f64>` takes for `None`.

## Cause
Mono's `double.Parse` does not always round correctly. `JSON.parse` makes a double of every number. `JSON.stringify` and `serde_json` write
`null` for a float that is not finite.

## Fix
- C# reads floats with `Doubles.Parse`, which corrects an estimate by exact comparisons, and checks the short form that it writes with the
  same.
- TypeScript gives a `bigint` for an integer that a `number` can't hold, and sends a `bigint` with all its digits.
- TypeScript and Rust in JSON refuse arguments with NaN or an infinity, as Python and C# do.

## Test
The scripts "floats pass unchanged" (fails for C# without the fix) and "integers of 64 bits arrive unchanged" (fails for TypeScript), and
Rust's `a_float_that_json_lacks_is_refused_and_not_sent_as_null` (fails too). TypeScript's refusal of NaN is in its `client.test.ts`.

## Cost
C# makes a few small lists for each float of over 15 digits. TypeScript searches each frame for long integers, and its generated types still
say `number`, so arithmetic that mixes such a `bigint` with a `number` throws. Rust in JSON encodes arguments twice if they have a `null`.

## What was considered and not done
`BigInteger` would need a reference to another assembly in every project that copies the C# sources.

## A second opinion
`clients_floats` passes in all four clients.

## NaN in a result
It still became `null`. JSON has no such number, and to reject the event would refuse results that binary clients get correctly, and would not help a view. So a node now writes `"NaN"`, `"Infinity"` or `"-Infinity"`,
as Protocol Buffers' JSON does. `a_result_with_nan_does_not_reach_a_json_client_as_null` was expected to fail, and passes. A JSON client that wants a number there gets a string, or an error from its decoder, in place of a
silent `None`. The golden text of the transcoder changed with it.

That was checked by reading. The protocol had promised nothing about such numbers. The golden test pins every byte, as before. A typed Rust or C# client that asks for a float gets an error. TypeScript and Python hand on the string,
though TypeScript's generated types say `number`, as its README now says.
