"""Ada's piece changes owner, and Bob's takes its old path, while the mirror's client reconnects (in the control, while it is
connected). The mirror must follow Ada's piece, or end. It must not go on as if Bob's were hers."""

import time

from lab import Cluster, check, require
from support.client_drivers import Driver, Proxy, for_each, languages


@check
def clients_mirror_namesake(control):
    with Cluster("clients_app", size=1, tolerate=0) as cluster:
        for board in "ab":
            cluster.do("/", "open", {"board": board})

        def play(language):
            cluster.do("/board:a", "place", {"piece": language, "holder": "ada"})
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], [cluster.server]) as client:
                client.do("mirror", "piece", to=f"/board:a/piece:{language}")
                require(client.report("piece", 10) == {"mirrored": True}, "a mirror was refused")
                if not control:
                    proxy.is_down = True
                    proxy.cut()
                cluster.do("/", "carry", {"piece": language, "from": "/board:a", "to": "/board:b"})
                cluster.do("/board:a", "place", {"piece": language, "holder": "bob"})
                proxy.is_down = False
                client.warm_up()
                time.sleep(1)
                if client.report("piece", 0):
                    return "ended"
                client.do("sync", "synced", at="piece")
                report = client.report("synced", 10)
                return report and ("ended" if "failed" in report else f"shows {report['view']['holder']}'s")

        results = for_each(play, languages())
    figure = "; ".join(f"{name} {what}" for name, what in results.items())
    return set(results.values()) <= {"shows ada's", "ended"}, figure
