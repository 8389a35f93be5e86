"""What the `admin_` checks share."""

import os
from pathlib import Path
from unittest import mock

import lab
from lab import require
from support.restore_world import Game


class Upgradable(Game):
    """Nodes of `program`. If it `is_old`, they and `loom` are those of commit 6e0c0c2c until `upgrade`."""

    def __init__(self, program, *arguments, is_old=False, **options):
        super().__init__(*arguments, **options)
        old = os.environ.get("OLD_PROGRAMS")
        require(old or not is_old, "set OLD_PROGRAMS to a folder with programs of commit 6e0c0c2c")
        self.program = (Path(old) if is_old else lab.programs) / program
        self.environment = lambda cluster, _: {"BUILD": cluster.build, "TRIES": cluster.folder / "tries"}

    def command(self, *arguments, **options):
        with mock.patch.object(lab, "programs", self.program.parent):
            return super().command(*arguments, **options)

    def spawn(self, *arguments):
        with mock.patch.object(lab, "programs", self.program.parent):
            return super().spawn(*arguments)

    def upgrade(self, nodes=None):
        """Stops all nodes, and starts these, or else all, with this build."""
        self.stop_all()
        self.program = lab.programs / self.program.name
        for node in nodes or self.nodes:
            self.start(node)
