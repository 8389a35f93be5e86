"""Clients that stay up while their cluster is replaced by one that is restored from a backup."""

import contextlib
import shutil
import signal
import time

from lab import check, poll, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.client_drivers import Proxy

CROWD = 4000


def loom(cluster, *arguments):
    code, output = cluster.command(*arguments, limit=60)
    require(code == 0, f"loom {arguments[0]}: {output}")


def wipe(cluster):
    """Starts the only node afresh."""
    cluster.stop_all(signal.SIGKILL)
    for path in (cluster.data(0), cluster.folder / "witness0"):
        shutil.rmtree(path)
    cluster.take_id()
    cluster.start_all()
    require(poll(lambda: cluster.status(0), 30), "the node did not start")


@check
def libs_reflect_after_restore(control):
    """Each client makes a call by `reflect` while the cluster is away. When that returns, its mirror must show the
    call. In the control the cluster is only restarted."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of())
        proxy = stack.enter_context(Proxy(cluster.address(0)))
        chosen = languages()
        for language in chosen:
            cluster.do("/", "open", {"zone": language})
        clients = {it: stack.enter_context(Client(it, cluster, [proxy.address])) for it in chosen}
        for language, client in clients.items():
            for n in range(CROWD):
                client.do("call", "crowd", to=f"/zone:{language}", event="step", args={"who": f"{n:060}", "n": n})
            require(all(told(client.report("crowd", 20)) == "ok" for _ in range(CROWD)), "an ordinary call failed")
        loom(cluster, "backup", cluster.folder / "world.backup")
        for language, client in clients.items():
            require(client.ask("mirror", "zone", to=f"/zone:{language}").get("mirrored"), "a mirror was refused")
        time.sleep(20)
        for language, client in clients.items():
            for n in range(5):
                cluster.do(f"/zone:{language}", "step", {"who": "ada", "n": n})
            require(client.ask("sync", "synced", at="zone")["view"]["count"] == CROWD + 5, "a mirror is behind")

        proxy.is_down = True
        if control:
            cluster.restart_one_by_one()
        else:
            wipe(cluster)
            loom(cluster, "restore", "--tolerate", "0", cluster.folder / "world.backup")
            cluster.give_id()
        cluster.await_health()
        for language, client in clients.items():
            client.do(
                "reflect", "reflected", at="zone", to=f"/zone:{language}", event="step", args={"who": "bob", "n": 1}
            )
        time.sleep(0.2)
        proxy.is_down = False
        reports = {name: client.report("reflected", 20) for name, client in clients.items()}
        require(all(it and "view" in it for it in reports.values()), f"`reflect` gave {reports}")
    views = {name: [who for who in ("ada", "bob") if who in it["view"]["last"]] for name, it in reports.items()}
    return all(
        "bob" in it for it in views.values()
    ), f"after `reflect` of bob's step, the mirrors show steps of {views}"
