# `create_unique` did not hold its address to `PATH_BYTES`

2027-01-02 · events · current

## How it showed

Found by reading. If a unique type may own itself, a client can name an address of any length, and a call to another shard then keeps every prefix of it. In the test, a path of 9,000 bytes
made the sandbox panic on a key that was too long for a page.

## Cause

`cx.owned` asks `exists`, which checks the length. `create_unique` goes straight to `Scope::reach`, which did not.

## Fix

`Scope::reach` rejects the event with `handler_failed`, naming `PATH_BYTES`.

## Test

`a_unique_context_is_not_sought_at_a_path_that_is_too_long` in `crates/runtime/tests/api/identity.rs`. It fails without the fix.

## Cost

None.
