"""One message is large, but within the documented limits. Its call must end, with any outcome, and so must the next."""

import time

from lab import Cluster, check
from support.client_drivers import Driver, Proxy, for_each, languages, token, told


def call_and_another(client, proxy, limit, **call):
    client.warm_up()
    before, deadline = proxy.connections, time.monotonic() + limit
    client.do("call", "large", **call)
    client.do("call", "next", event="total")
    large, following = (told(client.report(label, deadline - time.monotonic())) for label in ("large", "next"))
    return large, following, proxy.connections - before


def verdict(results):
    figure = "; ".join(f"{name}: {one}, then {two}, {dials} reconnects" for name, (one, two, dials) in results.items())
    return not any("no outcome" in result for result in results.values()), figure


@check
def clients_large_result(control):
    """The result takes 34 MiB of the 64 that the guide allows, and 68 MiB as JSON. In the control it is a tenth of that."""
    count = (17 << 20) // (10 if control else 1)
    results = {}
    for language in [it for it in languages() if it in ("rust", "typescript")]:
        with Cluster("clients_app", size=1, tolerate=0, flags=["--handler-limit-ms", "20000"]) as cluster:
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], [cluster.server]) as client:
                results[language] = call_and_another(client, proxy, 40, event="export", args={"count": count})
    return verdict(results)


@check
def clients_slow_link(control):
    """A call of 900 KB crosses a link of 1 Mbit/s, which takes 7 s. In the control it has 9 KB."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster:

        def play(language):
            tokens = [token(cluster, language)]
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], tokens) as client:
                proxy.bytes_per_s = 125_000
                return call_and_another(client, proxy, 60, args={"padding": "x" * (9_000 if control else 900_000)})

        return verdict(for_each(play, languages()))
