"""What the `restore_` checks share."""

import json
import re
import shutil
import signal
import subprocess

import lab
from lab import poll, require
from support.backup_world import World, offline


class Game(World):
    """Nodes of "restore_world". A node runs the `build` that is set when it starts."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.program = lab.programs / "restore_world"

    def restart(self, node, build):
        self.stop(node)
        self.build = build
        self.start(node)
        self.await_health()

    def deploy(self, build):
        for node in self.nodes:
            self.restart(node, build)

    def rescue(self, file):
        """Stops the nodes, and rescues all their disks. The world must be whole."""
        self.stop_all()
        code, said = offline("rescue", file, *map(self.data, self.nodes), "--json")
        require(code == 0 and json.loads(said)["whole"], f"the rescue is not whole: {said}")

    def save(self, file, by_backup):
        return self.must("backup", file) if by_backup else self.rescue(file)


class Fork(Game):
    """Forks the directories of a stopped cluster."""

    def __init__(self, original):
        super().__init__(len(original.nodes), original.tolerate)
        self.original = original

    def _found(self):
        for node in self.nodes:
            shutil.copytree(self.original.data(node), self.data(node))
            done = subprocess.run(
                [self.program, "fork", "--data", self.data(node), "--label", "staging"], capture_output=True, text=True
            )
            require(done.returncode == 0, done.stderr)
        self.id = re.search(r"--cluster (\w+)", done.stdout)[1]
        (self.folder / "keys/cluster.id").write_text(self.id)
        self.start_all()
        self.await_health()


def delete_and_restore(game, region, file):
    game.do("/", "raze", {"region": region})
    game.must("restore", file, "--context", f"/region:{region}")


def travel(game, pet, *towns):
    for start, end in zip(towns, towns[1:], strict=False):
        game.do("/", "travel", {"pet": pet, "from": start, "to": end})


def interrupt_restore(world, file, root, how=signal.SIGKILL):
    """Signals the command once it has loaded the subtree's root, and returns it."""
    command = world.spawn("restore", file, "--context", root)
    poll(lambda: world.do(root, "loom.restore.probe", token=world.operator), 30, 0.002)
    command.send_signal(how)
    require(world.do(root, "loom.restore.progress", token=world.operator), "the restore was not interrupted")
    return command


def delete_a_large_region(game):
    file = game.folder / "world"
    fund_east(game)
    game.do("/region:east/town:a", "breed", {"first": 0, "count": 5000, "bytes": 1000})
    game.must("backup", file)
    game.do("/", "raze", {"region": "east"})
    return file


def fund_east(game):
    game.town("east", "a")
    game.do("/region:east", "fund", {"coins": 5})
