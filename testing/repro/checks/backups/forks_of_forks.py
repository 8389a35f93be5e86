"""Forks of a cluster that is itself a fork, with `apps/ops_world.rs`."""

import re
import shutil
import subprocess

from lab import check, is_ok, poll, require
from support.ops_world import Realm


class Fork(Realm):
    """Stops a cluster, and forks copies of its disks. It has the same keys, and the id that `fork` prints."""

    def __init__(self, original, label):
        super().__init__(len(original.nodes), original.tolerate)
        self.original, self.label = original, label

    def _make_keys(self):
        shutil.copytree(
            self.original.folder / "keys", self.folder / "keys", ignore=shutil.ignore_patterns("cluster.id")
        )
        for name in ("secret", "tls", "operator", "server"):
            setattr(self, name, getattr(self.original, name))

    def _found(self):
        self.original.stop_all()
        for node in self.nodes:
            shutil.copytree(self.original.data(node), self.data(node))
            done = subprocess.run(
                [self.program, "fork", "--data", self.data(node), "--label", self.label], capture_output=True, text=True
            )
        self.id = None if done.returncode else re.search(r"--cluster (\w+)", done.stdout)[1]
        (self.folder / "keys/cluster.id").write_text(self.id or "")


@check
def ops_fork_of_a_fork_joins_it(control):
    """ops-2. N250: a fork never talks to its original.

    A cluster was once made by `fork --label copy`. Its disks are copied, and forked with that label again. The copy's
    n2 starts while the original's n2 is down, and a test sends it 500 coins. Unless `fork` has refused, the original
    must not get them. In the control the second label is another.

    Cause: `make_fork` in `crates/storage/src/provenance.rs` takes the same label for a repeated command. It keeps the
    id and so the peers' addresses, removes the files that would tell a copy, and still prints "the new cluster"."""
    with Realm(3, 1) as first:
        town = first.town("east", "a")
        with Fork(first, "copy") as world:
            world.start_all()
            world.await_health()
            world.do(town, "fund", {"coins": 1})
            with Fork(world, "other" if control else "copy") as fork:
                if not fork.id:
                    require(not control, "`fork` failed")
                    return True, "`fork` refused"
                world.start(0)
                world.start(1)
                require(world.do(town, "balance") == 1, "the original does not serve")
                fork.start(2)
                poll(lambda: fork.status(2).get("ready"), 5)
                fork.start(0)
                fork.start(1)
                reply = fork.call(town, "fund", {"coins": 500}, node=2)
                coins = world.do(town, "balance")
    sameness = "the same id" if fork.id == world.id else "another id"
    return is_ok(
        reply
    ) and coins == 1, f"the fork has {sameness}, and answered {reply}; the original's 1 coin has become {coins}"
