"""Worlds in which callers are banned, or backups are forged."""

import contextlib
import os

from lab import CommandedCluster, require


@contextlib.contextmanager
def world(size=3, **options):
    with CommandedCluster("guard_app", size, size // 2, **options) as cluster:
        cluster.do("/", "open", {"room": "a"})
        cluster.do("/room:a", "spawn", {"hero": "ada", "account": "ada"})
        yield cluster


class BackedUp(CommandedCluster):
    def backup(self, context):
        file = self.folder / f"{os.urandom(4).hex()}.backup"
        code, said = self.command("backup", file, "--context", context)
        require(code == 0, f"no backup: {said}")
        return file
