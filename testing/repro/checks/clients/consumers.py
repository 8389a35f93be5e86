"""A feed's consumers after a long outage."""

import contextlib
import time

import marks
from lab import check, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.client_drivers import Proxy

WINDOW_S = 10


@check
@marks.timed
def wire_outage_ends_a_consumer(control: bool) -> tuple[bool, str]:
    """wire-15. The consumers of a feed lose their network for longer than the retry window, each with a read in flight.
    They must then get the next record (P122, P154). In the control the outage lasts 2 s."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(flags=["--retry-window", str(WINDOW_S)]))
        proxy = stack.enter_context(Proxy(cluster.address(0)))
        cluster.do("/", "open", {"zone": "a"})
        cluster.do("/zone:a", "step", {"who": "ada", "n": 1})
        clients = {
            it: stack.enter_context(Client(it, cluster, [proxy.address], max_connections=1)) for it in languages()
        }
        for language, client in clients.items():
            first = client.ask("feed", "batches", name="deeds", consumer=language)
            require(first and first.get("records"), f"{language} got {first}")
        time.sleep(1)
        proxy.swallows_replies = True
        time.sleep(2 if control else 2 * WINDOW_S + 5)
        proxy.swallows_replies = False
        proxy.cut()
        cluster.do("/zone:a", "step", {"who": "ada", "n": 2})
        reports = {language: client.report("batches", 30) for language, client in clients.items()}
    results = {language: "the record" if it and it.get("records") else told(it) for language, it in reports.items()}
    return set(results.values()) == {"the record"}, f"the consumers got {results}"
