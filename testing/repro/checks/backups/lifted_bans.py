"""A ban that was lifted, and an older backup that has it."""

from lab import check, require
from support.backup_world import World, scratch


@check
def lifted_ban_stays_lifted_through_two_restores(control):
    """P147, and docs/recovery.md: a subtree brings no bans if it has been here as of a later moment.

    Ada is banned during one backup, and the ban is lifted. The world is then restored into new nodes, twice. There a
    region is deleted, and restored from that first backup. Ada must still be served. In the control the world is
    restored once."""
    with scratch() as folder:
        with World() as first:
            first.town("east", "a")
            first.must("ban", "ada")
            first.must("backup", folder / "early")
            first.must("unban", "ada")
            first.must("backup", folder / "late")
        if not control:
            with World(founded=False) as second:
                second.must("restore", folder / "late", "--tolerate", "0")
                second.must("backup", folder / "late", "--force")
        with World(founded=False) as last:
            last.must("restore", folder / "late", "--tolerate", "0")
            require(last.listed("bans") == [], "the ban was not lifted")
            last.do("/", "raze", {"region": "east"})
            last.must("restore", folder / "early", "--context", "/region:east", "--yes")
            bans = [ban["subject"] for ban in last.listed("bans")]
    return not bans, f"the banned are {bans}"
