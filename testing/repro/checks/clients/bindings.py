"""What `loom generate csharp` writes, against a real node."""

import subprocess
import time

from lab import CommandedCluster, check, require
from support.attending_drivers import SHIMS, addresses_of, mono_program

FLAGS = ["--disk-mib", "1024", "--memory-mib", "512"]


def typed_program(cluster, name):
    bindings = cluster.folder / f"{name}.cs"
    code, output = cluster.command("generate", "csharp", "--name", "Game", "--out", bindings)
    require(code == 0, f"loom generate: {output}")
    program = mono_program(bindings, SHIMS / "libs_Typed.cs")

    def run(task):
        arguments = [task, addresses_of(cluster)[0], cluster.folder / "keys/node.pem", cluster.server]
        return "; ".join(
            subprocess.run([*program, *arguments], capture_output=True, text=True, timeout=40).stdout.splitlines()
        )

    return run


@check
def libs_only_variant(control):
    """A game ships with bindings for an enum that has the one variant `Healed`. A deploy adds `Wounded`, which the
    shipped game must get as `Unrecognized`. In the control the enum has two variants when the bindings are written."""
    build = {"BUILD": "0" if control else "1"}
    with CommandedCluster("libs_builds", 1, 0, FLAGS, lambda *_: build) as cluster:
        run = typed_program(cluster, "libs_Variants")
        require("Healed" in (first := run("cast")), f"the first build's result was read as {first}")
        build["BUILD"] = "2"
        cluster.restart_one_by_one()
        sent = cluster.do("/", "cast")
        require(sent["type"] == "Wounded", f"the second build does not run: {sent}")
        read = run("cast")
    return read.startswith("Unrecognized"), f"the node sent {sent}, and the bindings gave: {read}"


@check
def libs_infinity_in_csharp(control):
    """A player has kills and no deaths, so a ratio in a view and in a record of a feed is infinite. The typed mirror
    and the typed consumer must read it. In the control the player has died once."""
    with CommandedCluster("libs_builds", 1, 0, FLAGS) as cluster:
        run = typed_program(cluster, "libs_Ratios")
        for deaths in (2, int(control)):
            cluster.do("/", "rate", {"kills": 3, "deaths": deaths})
        time.sleep(1)
        read = run("ratios")
    return "failed" not in read and "2 records" in read and "mirror:" in read, read
