# gateway-9 and features-8 (d): a server could rewrite the directory of names

2027-01-02 · security · current

## How it showed

A server called `loom.relist` at `/no:such/loom.names:1`, and so freed a name that was in use.

| reproduction | before | after |
| --- | --- | --- |
| `gateway_server_edits_names` | fails: the call got {}; two members have the unique name `ada` | passes: the call got unknown_event; one member has the unique name `ada` |
| `features_forged_relisting` | fails: `loom.relist`: ok; accounts: /region:eu/town:east/account:ada /region:eu/town:west/account:ada | passes: `loom.relist`: unknown_event; accounts: /region:eu/town:east/account:ada |

## Cause

`admit` let a server send any method to a kind that the build does not know, and `is_bucket` looked only at a path's last segment.

## Fix

At an unknown kind, `admit` refuses every name with `.`, `^` or `$` but the public `loom.here` and `loom.upgrade`. `is_bucket` asks for a child of the root, and
`^loom.claim` runs only at a bucket.

## Test

`no_client_reaches_the_methods_of_the_directory` in `crates/runtime/tests/api/identity.rs`. It fails without the fix.

## Cost

None.

## A second opinion

Both reproductions pass. By the same route a server could still [call internal methods](internal-method-through-an-old-gateway.md) in a rollout, which is mended.
