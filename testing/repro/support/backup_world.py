"""What the `backup_` checks share."""

import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

import lab
from lab import CommandedCluster, poll, require


class World(CommandedCluster):
    """Nodes of "backup_world". Unless it is `founded`, they have only met, as a restore of a whole world wants them."""

    made = 0

    def __init__(self, size=1, tolerate=0, build="plain", founded=True, disk_mib=2048, flags=()):
        self.build, self.founded = build, founded
        flags = ["--memory-mib", "512", "--disk-mib", str(disk_mib), *flags]
        super().__init__("backup_world", size, tolerate, flags, lambda cluster, _: {"BUILD": cluster.build})
        # One check may run several clusters at once.
        self.first_port = 23300 + World.made % 20 * 40
        self.peer_ports = self.first_port + 20
        World.made += 1

    def address(self, node):
        return self.host, self.first_port + node

    def _found(self):
        if self.founded:
            return super()._found()
        self.start_all()
        self.await_meeting()

    def await_meeting(self):
        require(poll(lambda: len(self.status(0).get("nodes", [])) == len(self.nodes), 30), "the nodes did not meet")

    def loom(self, *arguments, nodes=None, limit=100):
        """Whether the command succeeded, and what it printed."""
        code, said = self.command(*arguments, nodes=nodes, limit=limit)
        return code == 0, " ".join(said.split())

    def must(self, *arguments, **options):
        succeeded, said = self.loom(*arguments, **options)
        require(succeeded, f"`loom {arguments[0]}` failed: {said}")
        return said

    def restore(self, *arguments, **options):
        return self.loom("restore", *arguments, "--tolerate", str(self.tolerate), **options)

    def spawn(self, *arguments, stdin=None):
        """Starts `loom`, and does not wait for it."""
        addresses = ",".join("{}:{}".format(*self.address(node)) for node in self.nodes)
        variables = {"LOOM_ADDRESS": addresses, "LOOM_TOKEN": self.operator, "LOOM_CA": self.folder / "keys/ca.pem"}
        command = [lab.programs / "loom", *arguments]
        pipes = {"stdin": stdin, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen(command, env=os.environ | variables, preexec_fn=lab.end_with_parent, **pipes)

    def town(self, region, town):
        self.do("/", "found", {"region": region, "town": town})
        return f"/region:{region}/town:{town}"

    def listed(self, what):
        code, answer = self.http(min(self.processes), f"/v1/{what}?limit=1000")
        require(code == 200, f"can't list the {what}: {answer}")
        return answer[what.replace("-", "_")]


def offline(*arguments):
    """The exit code of a `loom` command that needs no cluster, and what it printed."""
    done = subprocess.run([lab.programs / "loom", *arguments], capture_output=True, text=True, timeout=100)
    return done.returncode, (done.stdout + done.stderr).strip()


def stored_fields(context, backup, *more):
    code, said = offline("inspect", context, "--from", backup, "--json", *more)
    require(code == 0, f"`loom inspect` failed: {said}")
    return json.loads(said)["fields"]


@contextlib.contextmanager
def scratch():
    with tempfile.TemporaryDirectory(prefix="loom-repro-") as folder:
        yield Path(folder)
