# jwks-1, jwks-2: an unknown login key stopped a node, and `use` and `alg` were ignored

2027-01-02 · security · current

**How it showed.** One X25519 key in `jwks.json` kept a node from starting, and a token that was signed with an `"use":"enc"` key was accepted.

**Cause.** The set was read as a whole, and only a key's family limited the algorithms.

**Fix.** Keys are read one by one. One that is unknown, malformed, or not for signatures by its `use`, `key_ops` or `alg` is ignored with a warning, and a key with an `alg` checks only that.
A secret in the set is still an error, and so is a folder with no usable key at all.

**Tests.** The last four of `crates/keys/tests/tokens.rs`, of which three were expected to fail.

**Cost.** A key that was garbled now shows as a warning and refused tokens, and no longer stops the start.

## A second opinion

Reading found no break. A key that is ignored checks no token, and an `alg` can only narrow what its key's family allows.

## An `exp` in milliseconds
The same finding says that such a token is accepted for ever. That is not a bug. RFC 7519 counts `exp` in seconds, so the issuer has signed a date in the far future, and a node honours it as it does a token with no `exp`.
