# clients-11: the Rust client sent its token in the clear

## How it showed
With a token and no authority, a listener read the `authorization` header. It now reads only a TLS handshake.

## Cause
`Transport::new` turned TLS on only if it was given whom to trust.

## Fix
A token turns TLS on, with the system's authorities, as in the other clients. `Settings::without_tls` asks for the clear, as `loom --as`
does.

## Test
`a_token_alone_is_not_sent_in_the_clear`, which fails without the fix.

## Cost
Rust programs that give `dev` a token must now call `without_tls`.
