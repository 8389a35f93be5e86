"""What a torn fork does while it keeps players out, and what opens it."""

import os
import re
import subprocess
import time
from pathlib import Path
from unittest import mock

import lab
import marks
from lab import check, outcome, poll, require
from support.cluster_rig import Rig
from support.members import forked, ring, snapshot


def fork_all(rig):
    rig.kill(*rig.nodes)
    rig.take_id()
    for node in rig.nodes:
        rig.settings[node] = {"data": f"snapshot{node}"}
        done = subprocess.run(
            [rig.program, "fork", "--data", rig.data(node), "--label", "test"], capture_output=True, text=True
        )
        require(done.returncode == 0, f"no fork: {done.stderr}")
    rig.flags = [*rig.flags, "--cluster", re.search("[0-9a-f]{16}", done.stdout)[0]]


@check
def closed_fork_tries_a_task(control):
    """K228. Ada's purchase is pending. Her region moves between the snapshots of a fork, which is therefore torn and
    keeps players out. It must not charge her card. In the control her purchase has ended before the snapshots."""
    order = ring(6)
    tries = {"environment": lambda rig, _: {"TRIES": rig.folder / "tries"}}
    with Rig(6, 1, program="features_world", flags=["--disk-mib", "256"], **tries) as rig:
        for region in ("eu", "us"):
            rig.do("/", "found", {"region": region, "town": "a"})
            rig.move(f"/region:{region}", order[0])
        rig.do("/", "sign_up", {"town": "/region:us/town:a", "name": "ada", "coins": 9})
        rig.do("/region:us/town:a/account:ada", "buy", {"coins": 1, "ms": 0 if control else 60_000})
        time.sleep(1)
        snapshot(rig, order[3:])
        rig.move("/region:eu", order[3])
        time.sleep(1)
        snapshot(rig, order[:3])
        fork_all(rig)
        (rig.folder / "tries").write_text("")
        rig.start_all()
        require(poll(lambda: rig.status(0).get("torn_shards"), 60), "`status` does not say that the fork is torn")
        time.sleep(3)
        require(rig.ask(0, "/", "found", {"region": "x", "town": "a"}, limit=1) == outcome(None), "the fork is open")
        count = len((rig.folder / "tries").read_text().split())
    return count == 0, f"the closed fork tried the task {count} times"


def has_saved_the_cluster(rig, node):
    """A node keeps what it knows of its cluster in its log, under that name."""
    return any(b"cluster" in file.read_bytes() for file in rig.data(node).glob("log/*.raftlog"))


@check
@marks.slow
@marks.needs_old_programs
def half_joined_node_opens_a_torn_fork(control):
    """K227, N445. A torn fork of 7a0581c4 gets 250 bans, so gossip needs two messages for all that it knows. The torn
    shard's leader restarts, which puts its record in the second. A node joins on a slow disk, and is killed as it first
    saves what it has heard. The fork is upgraded, and stays closed. That node then starts with this build, and the fork
    must still keep players out. In the control the node has run for 2 s more."""
    earlier, latest = os.environ.get("PREVIOUS_PROGRAMS") or os.environ.get("OLD_PROGRAMS"), lab.programs
    require(earlier, "set PREVIOUS_PROGRAMS to a folder with programs of commit 7a0581c4")
    with mock.patch.object(lab, "programs", Path(earlier)), forked(True) as rig:

        def serves():
            return rig.ask(0, "/", "open_bank", {"bank": "x"}, limit=2) != outcome(None)

        def torn_shards():
            torn = poll(lambda: rig.status(0).get("torn_shards"), 60)
            require(torn, "`status` does not say that the fork is torn")
            return torn

        torn_shards()
        time.sleep(3)
        for number in range(250):
            require(rig.http(0, "/v1/bans", {"subject": f"eve{number}"})[0] == 200, "a ban was refused")
            time.sleep(0.08)  # A shard whose load changes would move to the second message too.
        leaders = {int(rig.shard(0, it)["leader"][1:]) for it in torn_shards()}
        for leader in leaders:
            rig.stop(leader)
            rig.start(leader)
        rig.await_meeting(rig.nodes)
        torn_shards()
        time.sleep(2)
        rig.settings[6] = {"seeds": [max(set(rig.nodes) - leaders)]}
        rig.environment = lambda *_: rig.slow_disk("fdatasync", rig.folder, 100)
        rig.start(6)
        require(poll(lambda: has_saved_the_cluster(rig, 6), 20, 0.002), "the new node has saved nothing")
        time.sleep(2 * control)
        rig.kill(6, *rig.nodes)

        rig.program, rig.environment = latest / rig.program.name, None
        rig.start_all()
        torn_shards()
        require(not serves(), "the upgraded fork is open without that node")
        rig.start(6)
        require(poll(lambda: 6 in rig.sees_up(0), 10), "the node has not returned")
        is_open = serves()
        return not is_open, f"the torn shards are {torn_shards()}, and a game server is served: {is_open}"
