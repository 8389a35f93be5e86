"""The clients against real nodes of Emberfall."""

import asyncio
import bisect
import contextlib
import json
import os
import re
import signal
import tempfile
import time
import urllib.request
from pathlib import Path

from testing.harness.ports import claim_address

from . import bindings
from .driving import BINARIES, LOOM, Failure, driver, expect, run

EMBERFALL = BINARIES / "emberfall"
TURNS = 300


@contextlib.asynccontextmanager
async def cluster(application=EMBERFALL, **variables):
    """Starts five nodes, and gives each one's process id by its address."""
    dev = await asyncio.create_subprocess_exec(
        application, "dev", "--port", "0", stdout=asyncio.subprocess.PIPE, env=os.environ | variables
    )
    try:
        nodes = {}
        while "is ready" not in (line := (await dev.stdout.readline()).decode()):
            expect(line, "the cluster did not start")
            if found := re.search(r"(\S+:\d+) +pid (\d+)", line):
                nodes[found[1]] = int(found[2])
        yield nodes
    finally:
        # Not SIGINT, which is ignored when the suite is started in the background.
        dev.terminate()
        await dev.communicate()


def host_of(context, address):
    with urllib.request.urlopen(f"http://{address}/v1/where?context={context}") as answer:
        return json.load(answer)["address"]


async def fail_under_play(languages, nodes, fault):
    """Every client plays in one room and watches it, while the room's node gets a signal. Gives that node's address.

    The clients follow `via`, so it is the node that they are talking to.
    """
    region = f"/region:{fault.name}"
    room = f"{region}/room:0"
    async with contextlib.AsyncExitStack() as stack:
        players = {name: await stack.enter_async_context(driver(name, {"addresses": [*nodes]})) for name in languages}
        for player in players.values():
            await player.report("client", wait=60)
        first = players[languages[0]]
        await first.ask("call", to="/", event="open_region", args={"region": fault.name, "treasury": 0})
        await first.ask("call", to=region, event="open_room", args={"room": "0"})
        for name, player in players.items():
            await player.ask("call", to=room, event="spawn", args={"player": name, "gold": 0, "items": {}})
            player.do("subscribe", "news", to=room)
            expect(await player.report("news") == {"first": 1}, f"{name} could not subscribe")
            player.do("mirror", "room", to=room)
            expect(await player.report("room") == {"mirrored": True}, f"{name} could not mirror")
        host = host_of(room, next(iter(nodes)))

        try:
            for turn in range(1, TURNS + 1):
                for name, player in players.items():
                    player.do("call", f"walk{turn}", to=f"{room}/player:{name}", event="walk", args={"x": turn, "y": 0})
                    player.do("call", f"say{turn}", to=room, event="say", args={"player": name, "text": str(turn)})
                    player.do("look", "looks", at="room")
                if turn == TURNS // 2:
                    os.kill(nodes[host], fault)
                await asyncio.sleep(0.005)
            await check_play(players)
        finally:
            if fault == signal.SIGSTOP:
                os.kill(nodes[host], signal.SIGCONT)
    return host


async def check_play(players):
    said = {}
    walks = {name: [] for name in players}
    for name, player in players.items():
        for turn in range(1, TURNS + 1):
            walk = await player.report(f"walk{turn}")
            expect(walk.get("ok", {}).get("steps") == turn, f"step {turn} of {name} gave {walk}")
            walks[name].append(walk["stamp"])
            say = await player.report(f"say{turn}")
            expect("ok" in say, f"line {turn} of {name} gave {say}")
            said[say["stamp"]] = {"said": {"player": name, "text": str(turn)}}
    for name, player in players.items():
        heard = [await player.report("news") for _ in said]
        expect([output.get("n") for output in heard] == [*range(1, len(said) + 1)], f"{name} missed an output")
        expect({output["stamp"]: output["data"] for output in heard} == said, f"{name} heard what was not said")
        looks = [await player.report("looks") for _ in range(TURNS)] + [await player.ask("sync", at="room")]
        stamps = [look["stamp"] for look in looks]
        expect(stamps == sorted(stamps), f"the mirror of {name} went back")
        expect(stamps[-1] >= max(walked[-1] for walked in walks.values()), f"the mirror of {name} is stale")
        for look in looks:
            for walker, shown in look["view"]["players"].items():
                steps = bisect.bisect_right(walks[walker], look["stamp"])
                expect(
                    shown["position"] == [steps, 0, steps], f"{walker} had made {steps} steps, but {name} saw {look}"
                )
        expect(looks[-1]["view"]["players"].keys() == players.keys(), f"the mirror of {name} lacks a player")


async def through_faults(languages):
    async with cluster() as nodes:
        await bindings.for_emberfall(languages, next(iter(nodes)))
        del nodes[await fail_under_play(languages, nodes, signal.SIGKILL)]
        await fail_under_play(languages, nodes, signal.SIGSTOP)


async def with_tls_and_tokens(languages):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        keys = folder / "keys"
        await run(LOOM, "keys", "--keys", keys)
        await run(LOOM, "keys", "--keys", folder / "other")
        operator = (await run(LOOM, "token", "--keys", keys, "--subject", "root", "--role", "operator")).strip()
        player = (await run(LOOM, "token", "--keys", keys, "--subject", "auth0|5f7c")).strip()
        forged = (await run(LOOM, "token", "--keys", folder / "other", "--subject", "mallory")).strip()
        address, peer = claim_address(), claim_address()
        flags = ["--name", "n0", "--data", folder / "data", "--listen", address, "--peer-listen", peer, "--seeds", peer]
        node = await asyncio.create_subprocess_exec(
            EMBERFALL, "node", *flags, "--cores", "1", "--keys", keys, stderr=asyncio.subprocess.DEVNULL
        )
        try:
            loom = [LOOM, "--address", address, "--ca", keys / "ca.pem", "--token", operator]
            await once_up(*loom, "init", "--tolerate", "0")
            await give_id([loom], keys)
            await run(*loom, "call", "/", "open_region", '{"region": "0", "treasury": 0}')
            await run(*loom, "call", "/region:0", "open_room", '{"room": "0"}')
            for language in languages:
                options = {"addresses": [address], "tokens": [player]}
                await check_access(language, {**options, **trust_in(keys)})
                async with driver(language, {**options, **trust_in(folder / "other")}) as duped:
                    report = await duped.report("client", wait=60)
                    expect(report.get("code") == "unreachable", f"{language} trusts a stranger's certificate")
                async with driver(language, {**options, **trust_in(keys), "tokens": [forged]}) as refused:
                    report = await refused.report("client", wait=60)
                    expect(report.get("code") == "unauthorized", f"{language} does not say that its token is refused")
        finally:
            node.kill()
            await node.wait()


def trust_in(keys):
    return {"ca": (keys / "ca.pem").read_text(), "node_certificate": (keys / "node.pem").read_text()}


async def once_up(*command):
    deadline = time.monotonic() + 60
    while True:
        try:
            return await run(*command)
        except Failure:
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.1)


async def give_id(looms, keys):
    """Lets players into a secure cluster that has just been founded. Each command asks another of its nodes."""
    (keys / "draft").write_text(json.loads(await run(*looms[0], "--json", "status"))["cluster"])
    (keys / "draft").rename(keys / "cluster.id")
    deadline = time.monotonic() + 60
    for loom in looms:
        while not (status := json.loads(await once_up(*loom, "--json", "status")))["ready"] or status["operators_only"]:
            expect(time.monotonic() < deadline, "a node does not take its cluster's id")
            await asyncio.sleep(0.05)


async def check_access(language, options):
    room = "/region:0/room:0"
    async with driver(language, options) as player:
        report = await player.report("client", wait=60)
        expect(report == {"connected": True}, f"{language} can't connect: {report}")
        name = (await player.ask("name", subject="auth0|5f7c"))["name"]
        # The rule lets a subject speak only under its own name. The handler then finds that it is not in the room.
        for speaker, code in ((name, "no_such_player"), ("ada", "forbidden")):
            player.do("call", "say", to=room, args={"player": speaker, "text": ""})
            report = await player.report("say")
            expect(report.get("code") == code, f"{language}, speaking as {speaker}, got {report}")


async def in_the_realm(languages):
    async with cluster(BINARIES / "realm") as nodes:
        await bindings.for_realm(languages, next(iter(nodes)))


async def past_namesakes(languages):
    async with cluster(BINARIES / "test-app", LOOM_TEST_APP="inn") as nodes, contextlib.AsyncExitStack() as stack:
        options = {"addresses": list(nodes)}
        players = {name: await stack.enter_async_context(driver(name, options)) for name in languages}
        keeper = next(iter(players.values()))
        for chamber in range(3):
            await keeper.ask("call", to="/", event="open", args={"id": chamber})
        for name, player in players.items():
            player.do("attend", "visit", to="/chamber:0/lodger:x")
            expect("visit" in await player.report("visit"), f"{name} can't attend")
        for number, turn in enumerate(([0, 1], [1, 2], [0, 1])):
            await keeper.ask("call", to="/", event="act", args={"id": 10 + number, "turn": turn})
        await asyncio.sleep(7)  # Longer than a lease and the grace together.
        visitors = (await keeper.ask("call", to="/chamber:2/lodger:x", event="visitors"))["ok"]
        expect(visitors == len(players), f"{visitors} of {len(players)} visits have gone on")
        await keeper.ask("call", to="/", event="act", args={"id": 20, "turn": [1, 2]})
        for name, player in players.items():
            report = await player.report("visit")
            expect(report == {"ended": "no_such_context"}, f"its context was deleted, and {name} heard {report}")
