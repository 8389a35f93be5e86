"""Visits."""

import contextlib
import time

from lab import check, poll, require
from support.attending_drivers import Client, addresses_of, cluster_of, languages, start_loom
from support.client_worlds import connections_of

LOBBY, ARENA = "/zone:lobby", "/zone:arena"


@check
def libs_visit_namesake(control):
    """Players attend the party that gathers in a lobby. One event takes it to an arena, and opens a new party of that
    name in the lobby. Their clients stay connected, so their visits must go on. In the control no new party is
    opened."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of())
        for zone in ("lobby", "arena"):
            cluster.do("/", "open", {"zone": zone})
        cluster.do(LOBBY, "gather", {"party": "next"})
        clients = {it: stack.enter_context(Client(it, cluster, only_token=cluster.token(it))) for it in languages()}
        for client in clients.values():
            require("visit" in (client.ask("attend", "visit", to=f"{LOBBY}/party:next") or {}), "a visit did not begin")
        command = stack.enter_context(
            start_loom(cluster, "attend", f"{LOBBY}/party:next", bearer=cluster.token("rust"))
        )
        stack.callback(command.kill)
        require(
            poll(lambda: len(cluster.do(f"{LOBBY}/party:next", "roll")[0]) == len(clients) + 1, 10),
            "`loom attend` failed",
        )
        time.sleep(1)

        cluster.do("/", "set_out", {"party": "next", "from": LOBBY, "to": ARENA, "renew": not control})
        time.sleep(8)  # Longer than a lease and the grace together.
        here, partings = cluster.do(f"{ARENA}/party:next", "roll")
        heard = {name: (client.report("visit", 0) or {}).get("ended") for name, client in clients.items()}
        heard["rust"] = command.poll() is not None and command.stdout.read().splitlines()[-1]
    ended = {name: why for name, why in heard.items() if why}
    return not ended and not partings, f"still there: {here}; `on_leave` ran for {partings}; clients were told {ended}"


@check
def libs_visit_second_connection(control):
    """A player dials n0, attends a party on n1, and mirrors that party. It must be left with one connection. In the
    control it only mirrors."""
    party = "/zone:a/party:main"
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, 1))
        cluster.do("/", "open", {"zone": "a"})
        cluster.do("/zone:a", "gather", {"party": "main"})
        cluster.pin("/zone:a", 1)
        first = addresses_of(cluster)[:1]
        clients = {
            it: stack.enter_context(Client(it, cluster, first, only_token=cluster.token(it))) for it in languages()
        }
        for client in clients.values():
            require(control or "visit" in (client.ask("attend", "visit", to=party) or {}), "a visit did not begin")
            require(client.ask("mirror", "party", to=party).get("mirrored"), "a mirror was refused")

        def count():
            return {name: connections_of(client.process) for name, client in clients.items()}

        time.sleep(4)
        poll(lambda: all(len(it) == 1 for it in count().values()), 70, 1)
        ports = count()
    return all(len(it) == 1 for it in ports.values()), f"each player's connections, by port: {ports}"
