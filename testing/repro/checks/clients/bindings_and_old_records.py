"""Bindings that are written after a deploy, and the records that a feed has kept from before it."""

import subprocess

from lab import CommandedCluster, check, poll, require
from support.attending_drivers import SHIMS, addresses_of, mono_program


@check
def new_bindings_do_not_read_an_old_record(control):
    """N335, P154. A deploy has a member of a feed's records written under another name. That build must be refused, or
    a C# consumer with its bindings must read the records from before it too. In the control both records are new."""
    build, flags = {"BUILD": "2" if control else "1"}, ["--disk-mib", "512", "--memory-mib", "512"]
    with CommandedCluster("respelled_trades", 1, 0, flags, lambda *_: build) as cluster:
        cluster.do("/", "sell", {"price": 1})
        build["BUILD"] = "2"
        cluster.stop(0)
        cluster.start(0)
        require(poll(lambda: not cluster.is_running(0) or cluster.http(0, "/healthz")[0] == 200, 30), "no node serves")
        if poll(lambda: not cluster.is_running(0), 1):
            require("can't take over" in cluster.log(0), "the node has ended")
            return True, "the build was refused"
        cluster.do("/", "sell", {"price": 2})
        bindings = cluster.folder / "Game.cs"
        code, output = cluster.command("generate", "csharp", "--out", bindings)
        require(code == 0, f"loom generate: {output}")
        program = mono_program(bindings, SHIMS / "typed/respelled_Trades.cs")
        arguments = [addresses_of(cluster)[0], cluster.folder / "keys/node.pem", cluster.server]
        lines = subprocess.run([*program, *arguments], capture_output=True, text=True, timeout=40).stdout.splitlines()
    require(lines, "the consumer got nothing")
    return lines == ['{"cost":1}', '{"cost":2}'], f"the consumer got {lines}"
