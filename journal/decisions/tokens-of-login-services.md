# Tokens of login services, and keys that change

2027-01-08 · security · current

## The problem

On a mock issuer, four ordinary forms of token were refused: no `role`, a role of the service's own, a list of roles, and `client_id` in place of
`aud`. One that claimed `operator` was believed, and one without `exp` was good for ever. Files were read once, so a rotated key locked everybody
out and a renewed certificate expired, while all health checks passed. SIGHUP ended the node. No real service was called, before or after.

## Choices

These were reasoned, and the rejected ones were not built.

| question | chosen | rejected |
| --- | --- | --- |
| Where issuers are listed | `issuers.toml` in the key folder, which is reloaded and is mounted wherever the keys are | The node's settings: they need a restart, and the chart has no such file. |
| Equal subjects of two issuers | A `prefix` for each, which the operator must write. An issuer without one can't use another's. | The `iss` as a prefix: it changes with a service's domain, and would change every subject in an upgrade. |
| A token of `jwks.json` that claims `server` | Refused, unless `--token-max-role` allows it | Taking it as a player's: its retries would have another scope, and be applied twice. |
| Noticing a change | Reading the files every second | Notifications: they miss the swap of a mounted secret's link, and network file systems. |
| A file that is missing | A fault, with the old keys in force | A removal: renewal tools remove and then write. |
| An unknown `kid` of a URL | One fetch in 2 s at most. An HTTP request waits for it, and a lane answers `unavailable`. | `unauthorized`, which sends a player with a good token to the log-in screen. |
| Claims | A field of `Caller`, as JSON text, that only the messages between nodes serialize | A plain field: it would change what an application has stored or sent of a `Caller`. |
| When expiry alerts | With a fifth of the lifetime left, and at most two weeks | Two weeks flat, which is always true of a certificate for six days. |
| `loom status --ca` beside a public certificate | The client asks again for the cluster's own name | Showing the cluster's certificate to whoever names no host, which would break proxies that check the public one. |

Loom's clients tell a change of caller by a token's `sub` and `role`. With two issuers that would have sent open calls again under another subject, so they now
compare `iss` too.

## Tests

Checks on real nodes of each accident above failed before this change and pass after it. The project's own are `crates/keys/tests/issuers.rs` and
`testing/system/tests/node/logins.rs`.

## An attempt to break it

A model that wrote none of this tried it on real nodes, with a mock issuer. Three things broke, and each fix has a test in `issuers.rs` that was seen to fail.

- A service in `jwks.json` that was also listed with a prefix gave `ada` or `login:ada`, by the key that had signed. Such settings are now refused. Without
  `--token-issuer` they don't show it, so the token is refused.
- A changed `prefix` took effect within a second, and one call with one id was applied twice. A running node now keeps its issuers and names the fault.
- Three quarters of `token.secret` counted as a new secret, which locked the operator out. The beginning of the secret in force is now a bad file.

These held: empty, cut and UTF-16 files of every other kind; a URL that hangs (its tokens get `unavailable` after 2 s, and others don't wait); a restart while it
hangs; and retries across an upgrade from efc0df5e, in each role.

A restart still takes another prefix, since an operator must be able to mend a wrong one. A changed `role` or `max-role` was at first taken at once, so that an operator
could withdraw one, but a file that was cut short changed it too. That change now needs a restart as well. A retry across either change is applied again.
