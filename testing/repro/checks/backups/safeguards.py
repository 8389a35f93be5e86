"""What the guards of restores and keys must leave working."""

from lab import check, is_ok, outcome
from support.backup_world import offline, scratch
from support.restore_world import Game


@check
def seam_restore_creates_owners_on_another_node(control):
    """docs/recovery.md: a subtree's restore creates missing owners.

    A pet's region is not on the root's node, and is deleted. The pet's restore must bring the region back, with the
    town that owns the pet. In the control only the pet is deleted."""
    with Game(3, 1, build="cents") as game:
        town, file = game.town("east", "a"), game.folder / "world"
        game.pin("/region:east", (game.where("/") + 1) % 3)
        game.do(town, "adopt", {"pet": "rex"})
        game.must("backup", file)
        game.do(*((town, "bury", {"pet": "rex"}) if control else ("/", "raze", {"region": "east"})))
        restored, said = game.loom("restore", file, "--context", f"{town}/pet:rex")
        travel = game.call("/", "travel", {"pet": "rex", "from": town, "to": game.town("west", "b")})
    return restored and is_ok(travel), f"the pet's journey gives {outcome(travel)}; the command said: {said[:200]}"


@check
def seam_keys_renewal_drops_links(control):
    """seam-2. `loom keys --renew` replaces the nodes' key and certificate.

    Those two are links into the folder that the nodes read. Unless the command fails, that must get a new key. In the
    control they are plain files."""
    with scratch() as folder, scratch() as deployed:
        offline("keys", "--keys", folder)
        for name in [] if control else ["node.key", "node.pem"]:
            (folder / name).rename(deployed / name)
            (folder / name).symlink_to(deployed / name)
        key = (folder / "node.key").resolve()
        before = key.read_text()
        code, _ = offline("keys", "--keys", folder, "--renew")
        is_new = key.read_text() != before
    return is_new or code != 0, f"the command exits with {code}, and the nodes' key is {'new' if is_new else 'old'}"
