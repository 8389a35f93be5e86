"""Clients whose only address is a load balancer, while the node behind their connections is cut off from the others."""

import time

import marks
from lab import check, require
from support.attending_drivers import told
from support.balanced_clients import CUT_OFF, ZONE, players_at_one_node, verdict, waits


@check
@marks.slow
def balancer_calls_stay_at_a_cut_off_node(control):
    """Five nodes with `--public-address none` stand behind HAProxy, which sends each connection to the node with the
    fewest. Each library has that one address, and is connected to the node with the fewest. That node is cut off from
    the others. Each client then makes one call to a context on a sound node, which must have its outcome within 10 s.

    In the control the clients' node has the most connections, so that their second dials lead elsewhere."""
    with players_at_one_node(control) as (cluster, clients, log):
        step = {"to": ZONE, "event": "step", "args": {"who": "ada", "n": 1}}
        for language, client in clients.items():
            require(told(client.ask("call", "warm", **step)) == "ok", f"{language} can't call")
        cluster.cut_off([CUT_OFF])
        began = time.monotonic()
        for client in clients.values():
            client.do("call", "step", **step)
        seconds, reports = waits(clients, "step", began)
        require(all(told(it) in ("ok", "no outcome") for it in reports.values()), f"a call failed: {reports}")
        return verdict(cluster, log, seconds, "the outcome of a call")
