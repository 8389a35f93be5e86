# clients-11: the Rust client sent its token in the clear

2027-01-02 · security · current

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

## A second opinion
Nothing else in the project gave `dev` a token without TLS. The commands of the guide's second section, `loom --as` with `call`, `status`
and `watch`, the README's demo, `emberfall play` and `cargo xtask packages` were run, in development builds, and work.
