# clients-13: numbers changed on the way through a client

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
say `number`, so arithmetic that mixes such a `bigint` with a `number` throws. Rust in JSON encodes arguments twice if they have a `null`. A
result with NaN still reaches a JSON client as `null`.

## What was considered and not done
`BigInteger` would need a reference to another assembly in every project that copies the C# sources.

## A second opinion
`clients_floats` passes in all four clients. NaN in a result still becomes `null`, which
`a_result_with_nan_does_not_reach_a_json_client_as_null` shows, and is expected to fail. JSON has no such number. Rejecting the event would
refuse results that binary clients get correctly, and would not help a view.
