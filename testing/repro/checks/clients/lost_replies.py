"""A call by name whose reply is lost, and `loom feed` that is ended while it writes."""

import contextlib
import json
import subprocess
import time

import lab
from lab import check, poll, require
from support.attending_drivers import cluster_of, start_loom
from support.client_drivers import Proxy, token


@check
def pipe_call_by_name_is_applied_twice(control):
    """pipe-1. A Rust client pays by `call_named`, under a rule that compares a claim with the target's owner. The event
    commits, and the client's network fails before the reply. Meanwhile the member changes owner, and its next token
    names the new one. The one call must be applied at most once (B6, P122). In the control the reply arrives.

    Cause: `call_named` takes the retry's `forbidden` for proof that the call had no effect, and sends a new event."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(lab.CommandedCluster("crowded_guilds", 1, 0, ["--token-claims", "guild"]))
        proxy, token_file = stack.enter_context(Proxy(cluster.address(0))), cluster.folder / "ada.token"

        def paid(guild):
            return cluster.do(f"/guild:{guild}/member:ada", "paid")

        cluster.do("/", "enrol", {"member": "ada", "guild": "/guild:red"})
        require(poll(lambda: cluster.do("/", "loom.find", {"kind": "member", "name": "ada"})["paths"], 5), "no name")
        token_file.write_text(token(cluster, "ada", life=8, guild="red"))
        command = [cluster.program, "pay", proxy.address, cluster.folder / "keys/ca.pem", token_file]
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        stack.callback(client.kill)
        client.stdin.write("\n")
        require(client.stdout.readline() == "ok\n", "an ordinary call failed")

        proxy.swallows_replies = not control
        client.stdin.write("\n")
        require(poll(lambda: paid("red") == 2, 5), "the second call was not applied")
        time.sleep(0.2)
        proxy.is_down = True
        proxy.cut()
        cluster.do("/", "transfer", {"member": "ada", "from": "/guild:red", "to": "/guild:blue"})
        token_file.write_text(token(cluster, "ada", guild="blue"))
        time.sleep(5)
        proxy.is_down = proxy.swallows_replies = False
        told, payments = client.communicate(timeout=30)[0].strip(), paid("blue")
    return payments == 2, f"2 calls made {payments} payments, and the second was told `{told}`"


@check
def pipe_feed_is_ended_within_a_line(control):
    """pipe-2. `loom feed --consumer NAME >> FILE` gets SIGTERM as soon as the file grows, and is run again, 30
    times. Each record has 900 KB. Once all are acknowledged, each must be a line of the file (P154, N116). In the
    control no run is ended.

    Cause: a signal can end a write part-way, and the next run appends the record to that half of a line."""
    with cluster_of() as cluster:
        file, count = cluster.folder / "notes.jsonl", 30

        def start():
            with file.open("ab") as output:
                return start_loom(cluster, "feed", "notes", "--consumer", "loader", stdout=output, stderr=None)

        def unread():
            batch = cluster.do("/loom.feed:notes", "loom.feed.read", {"consumer": "loader"})
            return len(batch["records"]) + batch["behind"]

        file.touch()
        for n in range(count):
            cluster.do("/", "note", {"kills": n, "deaths": 1, "labels": {}, "padding": 900_000})
            require(poll(unread, 20), "the feed lacks a record")
            if not control:
                size, run = file.stat().st_size, start()
                while file.stat().st_size == size and run.poll() is None:
                    pass
                run.terminate()
                run.wait()
            require(start().wait(60) == 0 and not unread(), "a whole run did not acknowledge all")
        found, lines = [], file.read_text().splitlines()
        for line in lines:
            with contextlib.suppress(ValueError):
                found.append(json.loads(line)["id"])
    figure = f"{len(set(found))} of {count} records can be read, {len(lines) - len(found)} lines are not JSON"
    return len(set(found)) == count, figure
