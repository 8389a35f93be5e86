"""A client with a token has 600 small calls open, about 110 KiB, when its connection breaks. All must get their outcomes
within 20 s of the network's return. In the control it has 100 open."""

import time

from lab import Cluster, check
from support.client_drivers import Driver, Proxy, for_each, languages


@check
def clients_reconnect_with_backlog(control):
    count = 100 if control else 600
    with Cluster("clients_app", size=1, tolerate=0) as cluster:

        def play(language):
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], [cluster.server]) as client:
                client.warm_up()
                proxy.is_down = True
                proxy.cut()
                time.sleep(0.3)
                for n in range(count):
                    client.do("call", "add", session=f"player{n}", args={"padding": "x" * 50})
                time.sleep(0.7)
                proxy.is_down, before = False, proxy.connections
                deadline = time.monotonic() + 20
                reports = [client.report("add", deadline - time.monotonic()) for _ in range(count)]
                return sum(bool(it and "ok" in it) for it in reports), proxy.connections - before

        results = for_each(play, languages())
    figure = "; ".join(f"{name} {done} of {count}, {dials} connections" for name, (done, dials) in results.items())
    return all(done == count for done, _ in results.values()), figure
