"""Clients whose only address is a host name of all nodes, while the node that they have reached is cut off from the
others."""

import time

import marks
from lab import check, require
from support.attending_drivers import told
from support.named_cluster import ZONE, players_of_a_name, verdict


@check
@marks.slow
def name_calls_stay_at_a_cut_off_node(control):
    """Five nodes with `--public-address none` have one host name, which each library has as its only address. The node
    that the clients have reached is cut off from the others. Each client then makes one call to a context on a sound
    node, which must have its outcome within 10 s.

    In the control the clients have the same five addresses as a list."""
    with players_of_a_name(["--public-address", "none"], 1, by_list=control) as (cluster, clients):
        step = {"to": ZONE, "event": "step", "args": {"who": "ada", "n": 1}}
        for language, client in clients.items():
            require(told(client.ask("call", "warm", **step)) == "ok", f"{language} can't call")
        cluster.cut_off([4])
        began = time.monotonic()
        for client in clients.values():
            client.do("call", "step", **step)
        return verdict(cluster, clients, "step", began, "the outcome of a call")
