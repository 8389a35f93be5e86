"""What the `features_` checks share."""

import contextlib
import tempfile
from pathlib import Path

from lab import CommandedCluster, is_ok, outcome, poll, require


class World(CommandedCluster):
    """`variables[node]` are further variables for that node, from its next start on."""

    def __init__(self, program="features_world", size=1, tolerate=0, flags=(), environment=None, memory_mib=1024):
        self.variables = {node: {} for node in range(size)}

        def all_variables(cluster, node):
            return {"TRIES": cluster.folder / "tries"} | (environment(cluster, node) if environment else {}) | self.variables[node]

        super().__init__(program, size, tolerate, ["--memory-mib", str(memory_mib), *flags], all_variables)

    def loom(self, *arguments, nodes=None, limit=100):
        """Whether the command succeeded, and what it printed."""
        code, said = self.command(*arguments, nodes=nodes, limit=limit)
        return code == 0, " ".join(said.split())

    def must(self, *arguments, **options):
        succeeded, said = self.loom(*arguments, **options)
        require(succeeded, f"`loom {arguments[0]}` failed: {said}")

    def open_account(self, town, name, coins=0):
        region, town_name = (segment.split(":")[1] for segment in town.split("/")[1:])
        self.do("/", "found", {"region": region, "town": town_name})
        self.do("/", "sign_up", {"town": town, "name": name, "coins": coins})
        return f"{town}/account:{name}"

    def can_sign_up(self, town, name, limit=5):
        """Whether the name is free, or becomes so within `limit` seconds."""
        return bool(poll(lambda: is_ok(self.call("/", "sign_up", {"town": town, "name": name, "coins": 0})), limit))

    def coins(self, account):
        return self.do(account, "report")["coins"]

    def listed(self, what):
        """The first 1,000 dead letters or parked tasks."""
        code, answer = self.http(min(self.processes), f"/v1/{what}?limit=1000")
        require(code == 200, f"can't list the {what}: {answer}")
        return answer[what.replace("-", "_")]

    def tries(self):
        file = self.folder / "tries"
        return file.read_text().split() if file.exists() else []


@contextlib.contextmanager
def backup_file():
    with tempfile.TemporaryDirectory(prefix="loom-repro-") as folder:
        yield Path(folder) / "world.backup"


def answer(reply):
    return "ok" if is_ok(reply) else outcome(reply)


EAST, WEST, ABROAD = "/region:eu/town:east", "/region:eu/town:west", "/region:us/town:main"
