# A restart could change a caller's subject or role

2027-01-08 · security · current

Retries are recognized by subject and role. A running node refused an `issuers.toml` that changed an issuer's prefix or roles, but a restart took it,
and so did taking the issuer off the list and putting it back. A retry that spanned the change was applied again.

| option | verdict |
| --- | --- |
| Take the change, and let calls that are dated before it expire | During a rolling restart both versions serve, so a call can still reach one node of each. |
| Recognize retries by issuer and `sub` | The stored records would no longer match, and a new prefix would still make every player a new one. |
| Keep the issuers in the data directory, and refuse a change at a start too | Chosen. The message says how to make a change on purpose. |

`a_restart_changes_no_subject_or_role_until_the_operator_confirms_it` was seen to fail first. A node with an empty disk knows no issuer, so it takes any file.
Comparing issuers in the peers' handshake would close that, but would then part a cluster over a mistake that concerns only one node's clients.
