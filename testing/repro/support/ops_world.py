"""What the `ops_` checks share."""

import os
import subprocess

import lab
from lab import poll, require
from support.restore_world import Game


class Realm(Game):
    """Nodes of "ops_world". Its task gives up until `bring_provider_back`."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.program = lab.programs / "ops_world"
        self.environment = lambda cluster, _: {"BUILD": cluster.build, "PROVIDER": cluster.folder / "provider"}

    def bring_provider_back(self):
        (self.folder / "provider").touch()


class CuttableRealm(Realm):
    """Its nodes are insecure, since only those can be told to cut their links."""

    def _security_flags(self):
        return ["--insecure", "--allow-faults"]

    def _make_keys(self):
        super()._make_keys()
        self.tls.wrap_socket = lambda plain, **_: plain

    def command(self, *arguments, nodes=None, limit=20):
        variables = {"LOOM_ADDRESS": ",".join("{}:{}".format(*self.address(node)) for node in nodes or self.nodes)}
        done = subprocess.run(
            [lab.programs / "loom", *arguments],
            env=os.environ | variables,
            capture_output=True,
            text=True,
            timeout=limit,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def cut_off(self, node):
        others = [other for other in self.nodes if other != node]
        require(
            self.http(node, "/v1/faults", {"cut": [f"n{other}" for other in others]})[0] == 200,
            "the links were not cut",
        )
        require(poll(lambda: self.status(node).get("isolated"), 30), "the node does not notice that it is cut off")
