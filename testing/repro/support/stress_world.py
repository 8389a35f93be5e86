"""What the `stress_` checks share."""

import time

from lab import CommandedCluster, poll, require


class World(CommandedCluster):
    """Nodes of "stress_world". Unless it is `founded`, they have only met, as a restore of a whole world wants them."""

    made = 0

    def __init__(self, size=5, tolerate=2, founded=True, flags=(), memory_mib=1024, disk_mib=512):
        self.founded = founded
        flags = ["--memory-mib", str(memory_mib), "--disk-mib", str(disk_mib), *flags]
        super().__init__("stress_world", size, tolerate, flags, lambda cluster, _: {"PARK": cluster.folder / "park"})
        # One check may run several clusters at once.
        self.first_port = 24000 + World.made % 20 * 200
        self.peer_ports = self.first_port + 100
        World.made += 1

    def address(self, node):
        return self.host, self.first_port + node

    def _found(self):
        if self.founded:
            return super()._found()
        self.start_all()
        require(poll(lambda: len(self.status(0).get("nodes", [])) == len(self.nodes), 30), "the nodes did not meet")

    def make(self, name, owner=""):
        self.do(owner or "/", "make", {"name": name})
        return f"{owner}/n:{name}"

    def move(self, path, node, timeout=40):
        return self.http(min(self.processes), "/v1/move", {"context": path, "node": f"n{node}"}, timeout=timeout)

    def loom(self, *arguments, limit=100):
        """Whether the command succeeded, what it printed, and the seconds that it took."""
        began = time.monotonic()
        code, said = self.command(*arguments, limit=limit)
        return code == 0, " ".join(said.split()), time.monotonic() - began
