"""Deploys of an application, and the upgrade from commit 6e0c0c2c."""

import json
import os
import subprocess
import time
from pathlib import Path

import marks
from lab import check, end_with_parent, poll, require
from support.features_world import World
from support.record_world import LEAVE, facts, open_world, run
from support.rollouts import start_with
from support.upgradable import Upgradable


@check
def admin_renamed_feed_is_let_in(control):
    """A build renames its feed, and does not retire the old name. `check-build` and its node must both refuse it. In
    the control the build renames a field."""
    program, build = ("deploy_old", "copper") if control else ("deploy_feeds", "sales")
    with World(program, flags=["--disk-mib", "1024"]) as cluster:
        file = cluster.folder / "schema.json"
        file.write_bytes(subprocess.check_output([cluster.program, "stored-schema"], env={"BUILD": build}))
        code, _ = cluster.command("check-build", file)
        is_let_in = start_with(cluster, 0, build)
    return code == 1 and not is_let_in, f"`check-build` exits with {code}; the node is let in: {is_let_in}"


VISITOR = """
import asyncio, json, ssl, sys
from loom_client import Client

async def main(address, token, ca):
    async with await Client.connect([address], token=token, tls=ssl.create_default_context(cafile=ca)) as client:
        visit = await client.attend("/room:a/room:x", {})
        ending = asyncio.ensure_future(visit.ended())
        await asyncio.to_thread(sys.stdin.read)
        print(json.dumps(ending.result() if ending.done() else None))

asyncio.run(main(*sys.argv[1:]))
"""


@check
@marks.needs_old_programs
def admin_old_visit_loses_its_context(control):
    """A player attends `x` with Loom's Python client, and stays through the upgrade. `x` then goes to an address at
    which a namesake has been deleted, and later goes on. The visit must last. In the control it begins under this
    build."""
    require(python := os.environ.get("LOOM_PYTHON"), "set LOOM_PYTHON to a Python that has the package `websockets`")
    with Upgradable("record_world", is_old=not control) as world:
        open_world(world)
        address, ca = "{}:{}".format(*world.address(0)), world.folder / "keys/ca.pem"
        with subprocess.Popen(
            [python, "-B", "-c", VISITOR, address, world.token("ada"), ca],
            env=os.environ | {"PYTHONPATH": Path(__file__).resolve().parents[4] / "clients/python"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            preexec_fn=end_with_parent,
        ) as visitor:
            require(poll(lambda: facts(world, "join"), 15), "the visit did not begin")
            world.upgrade()
            world.await_health()
            run(world, "/room:b", ["create", "room", "x", []])
            run(world, "/room:b", ["delete", "room", "x"])
            run(world, "/", LEAVE)
            time.sleep(10)
            require(not facts(world, "leave"), "the visit has ended too early")
            run(world, "/", ["move", "/room:b", "room", "x", "/room:c", [], 0])
            left_at = poll(lambda: facts(world, "leave"), 12)
            ended = json.loads(visitor.communicate(timeout=20)[0])
    return not left_at and not ended, f"the client was told of the end `{ended}`; `#[on_leave]` ran at {left_at}"


@check
@marks.needs_old_programs
def admin_old_dead_letter_is_rejected_again(control):
    """A payment is sent to a bag that was deleted before, and becomes a dead letter. After the upgrade the bag is
    created, and the dead letter is sent to it. It must arrive. In the control this build keeps the dead letter."""
    hero = "/room:a/hero:h"
    with Upgradable("record_world", is_old=not control) as world:
        open_world(world)
        run(world, "/", ["born", hero, [["create", "bag", "b", []]], 0])
        run(world, hero, ["delete", "bag", "b"])
        time.sleep(0.5)
        run(world, "/room:c", ["send", f"{hero}/bag:b", "payment", [["add", 7]]])
        require(poll(lambda: world.listed("dead-letters"), 10), "the payment was not rejected")
        world.upgrade()
        world.await_health()
        run(world, hero, ["create", "bag", "b", []])
        world.must("dead-letters", "retry", "--from", "/", "--to", f"{hero}/bag:b")
        coins = poll(lambda: int(run(world, f"{hero}/bag:b", ["sum"], event="ask")), 3) or 0
        letters = [letter["code"] for letter in world.listed("dead-letters")]
    return coins == 7, f"{coins} of 7 coins arrived, dead letters {letters}"
