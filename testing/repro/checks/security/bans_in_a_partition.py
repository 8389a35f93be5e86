"""Known issues of bans that a part of the cluster has not heard of."""

import contextlib
from collections.abc import Iterator

import marks
from lab import check, is_ok, poll, require
from support.ops_world import CuttableRealm, Realm

FAR = 2


@contextlib.contextmanager
def ban_beside_a_cut(is_cut: bool) -> Iterator[tuple[CuttableRealm, str]]:
    """A region's only replica is on a node that may be cut off when Mallory is banned. Gives the region's town."""
    with CuttableRealm(3, 0, flags=["--believe-tokens"]) as world:
        town = world.town("east", "a")
        require(world.where("/") != FAR, "the root is at the node that is to be cut off")
        world.pin("/region:east", FAR)
        if is_cut:
            world.cut_off(FAR)
        world.must("ban", "mallory", nodes=[0])
        yield world, town


@check
@marks.open_bug("cut-1")
def shown_ban_at_a_cut_off_node(control: bool) -> tuple[bool, str]:
    """cut-1. A node that is cut off must refuse a subject who is banned meanwhile. In the control there is no cut."""
    with ban_beside_a_cut(not control) as (world, town):
        call, token = {"to": town, "event": "fund", "args": {"coins": 1}}, world.token("mallory", "server")
        is_refused = poll(lambda: not is_ok(world.http(FAR, "/v1/call", call, token)[1]), 5)
    return bool(is_refused), f"Mallory is {'refused' if is_refused else 'served'}"


@check
def shown_subtree_backup_lacks_a_ban(control: bool) -> tuple[bool, str]:
    """cut-2. A backup of the region, taken at that node, must have the ban or fail. In the control there is no cut."""
    with ban_beside_a_cut(not control) as (world, _), Realm() as new:
        file = world.folder / "region"
        is_taken, said = world.loom("backup", file, "--context", "/region:east", nodes=[FAR])
        if not is_taken:
            require(not control and "--without-latest-bans" in said, said)
            return True, f"the backup failed: {said}"
        new.must("restore", file, "--context", "/region:east", "--yes")
        bans = new.listed("bans")
    return bool(bans), f"the backup brought the bans {bans}"
