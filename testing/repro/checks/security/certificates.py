"""Changing a running cluster's certificate, with `apps/ops_world.rs`."""

import time

from lab import check, require
from support.backup_world import offline
from support.ops_world import Realm


@check
def ops_renewal_drops_host_names(control):
    """ops-8. N206: `loom keys --renew` adds host names.

    The certificate is renewed for one new host name, as docs/operations.md says. Clients must still reach the node by
    its old name. In the control the old name is given again.

    Cause: `KeysArgs::make` in `crates/keys/src/folder.rs` does not read the old certificate, nor say which names it
    drops."""
    with Realm() as world:
        world.must("status")
        hosts = ["eu.game.example", *[world.host] * control]
        code, said = offline("keys", "--keys", world.folder / "keys", "--renew", "--host", ",".join(hosts))
        require(code == 0 or not control, said)
        time.sleep(3)
        is_reached, said = world.loom("status")
    return is_reached, f"`loom status` said: {said[:160]}"
