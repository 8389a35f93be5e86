"""Clients stay up while their cluster is replaced by a new one, which is restored from a backup. A subscriber must then
hear of the next output within 10 s, or be told of a gap or an end. In the control the cluster is only restarted."""

import contextlib
import shutil
import signal

from lab import Cluster, check, poll, require
from support.client_drivers import Driver, Proxy, for_each, languages
from support.client_worlds import loom

BOARD = "/board:news"


@check
def clients_subscription_after_restore(control):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster("clients_app", size=1, tolerate=0))
        proxy = stack.enter_context(Proxy(cluster.address(0)))
        cluster.do("/", "open", {"board": "news"})
        clients = {it: stack.enter_context(Driver(it, cluster, [proxy], [cluster.server])) for it in languages()}
        for client in clients.values():
            client.do("subscribe", "news", to=BOARD)
            require(client.report("news", 10) == {"first": 1}, "a subscription was not confirmed")
        for n in range(1, 21):
            cluster.do(BOARD, "step", {"who": "ada", "n": n})
            require(all((it.report("news", 10) or {}).get("n") == n for it in clients.values()), "an output is missing")
        loom(cluster, "backup", cluster.folder / "world.backup")

        proxy.is_down = True
        cluster.stop_all(signal.SIGKILL)
        if not control:
            shutil.rmtree(cluster.data(0))
            shutil.rmtree(cluster.folder / "witness0")
            cluster.take_id()
        cluster.start_all()
        require(poll(lambda: cluster.status(0), 30), "the node did not start")
        if not control:
            loom(cluster, "init", "--tolerate", "0")
            loom(cluster, "restore", cluster.folder / "world.backup")
        cluster.await_health()
        proxy.is_down = False
        for client in clients.values():
            client.warm_up()

        for n in range(21, 31):
            require(cluster.do(BOARD, "step", {"who": "ada", "n": n}) == n, "the state was not restored")
        results = for_each(lambda name: clients[name].report("news", 10), list(clients))
    figure = "; ".join(f"{name} heard {report and report.get('data', report) or 'nothing'}" for name, report in results.items())
    return all(results.values()), f"after 10 new outputs, {figure}"
