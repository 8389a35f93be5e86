"""A run that does not count must not stop a node. Across shards, handlers are run on states that no serial order
has."""

import contextlib
import signal
import threading
import time

from lab import Cluster, check, outcome, poll, require


@contextlib.contextmanager
def world(together=False):
    """Three nodes. The shops `a` and `b` have three orders each, and are on the two nodes without the root, unless all
    are `together`."""
    with Cluster("speculative_orders", size=3, tolerate=1) as cluster:
        root = cluster.where("/")
        for step, shop in enumerate("ab", 1):
            cluster.do("/", "open", {"shop": shop, "orders": 3})
            cluster.pin(f"/shop:{shop}", root if together else (root + step) % 3)
            cluster.do("/", "open", {"shop": shop, "orders": 0})
        cluster.await_health()
        require(poll(lambda: cluster.where("/") == root, 10), "the root has changed its node")
        yield cluster


def send(cluster, event, args):
    """The reply, whether a node has ended itself over a handler, and a figure."""
    began = time.monotonic()
    reply = cluster.call("/", event, args, node=cluster.root, limit=25)
    took = time.monotonic() - began
    ended = [f"n{node}" for node in cluster.nodes if "the node restarts itself" in cluster.log(node)]
    answer = (reply or {}).get("rejected") or outcome(reply)
    return reply, bool(ended), f"{answer} after {took:.1f} s; nodes that restarted themselves: {ended}"


def amid_a_pause(event, control):
    with world() as cluster:
        cluster.root, process = cluster.where("/"), cluster.processes[cluster.where("/shop:b")]
        resume = threading.Timer(0.7, process.send_signal, [signal.SIGCONT])
        if not control:
            process.send_signal(signal.SIGSTOP)
        resume.start()
        reply, has_ended, figure = send(cluster, event, {"shops": ["a", "b"]})
        resume.join()
    return outcome(reply) == 6 and not has_ended, figure


@check
def ledger_dry_run_repeats_an_answer(control):
    """ledger-1, against P25, P39 and P49. The root runs `while shop.take_order() { 2 ms of work }` for two shops with
    three orders each, while the second shop's node is paused for 0.7 s. It must answer 6, and no node may end. The
    control has no pause.

    Cause: after a timeout the event makes a dry run (`Executor::lose`), whose calls leave no intent (`finish_branch`).
    So each `take_order` has the same `CallKey`, and gets the first one's `true`, up to 4,096 times. The watchdog then
    blames the handler."""
    return amid_a_pause("work_off", control)


@check
def ledger_dry_run_misses_its_own_write(control):
    """ledger-1 at the callee. The root calls `shop.set_crate_size(4)` and then `shop.pack(10)`, amid the same pause. In
    the dry run `pack` reads a size of 0, which it never does in a true run, and does not return. The control has no
    pause."""
    return amid_a_pause("ship", control)


@check
def ledger_caller_outruns_failed_call(control):
    """ledger-2, against P25 and P118. A client asks for 5,000 orders of a shop that has three. The shop's method, which
    returns nothing, panics, so the caller must never reach its work for each order. In the control the shop is on the
    root's node.

    Cause: `Scope::call_one_way` lets the caller go on before the callee has answered, so it works on input that the
    callee rejects."""
    with world(together=control) as cluster:
        cluster.root = cluster.where("/")
        reply, has_ended, figure = send(cluster, "fulfil", {"shop": "a", "count": 5000})
    return "too few orders" in str(reply) and not has_ended, figure
