"""After an outage one node of three comes back first, with a clock that is an hour wrong, and the clients reconnect to it.
Then the others come back, and the clock is put right. From then on calls must be answered. In the controls it is never wrong."""

import contextlib
import signal
import time

import marks
from lab import Cluster, check, is_ok, poll, require
from support.client_drivers import Driver, Proxy, for_each, languages, token, told
from support.shifted_clocks import environment, shift_clock

WINDOW_S = 10


@contextlib.contextmanager
def after_an_outage(error_s, calls_meanwhile):
    flags = ["--retry-window", str(WINDOW_S)]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster("clients_app", 3, 1, flags, environment))
        proxy = stack.enter_context(Proxy(cluster.address(0)))
        tokens = [token(cluster, "ada", life=10 * 86400)]
        clients = {name: stack.enter_context(Driver(name, cluster, [proxy], tokens)) for name in languages()}
        for client in clients.values():
            client.warm_up()
        cluster.stop_all(signal.SIGKILL)
        shift_clock(cluster, 0, error_s)
        before = proxy.connections
        cluster.start(0)
        require(poll(lambda: proxy.connections >= before + len(clients), 15), "the clients did not reconnect")
        time.sleep(1)
        for client in clients.values() if calls_meanwhile else []:
            client.do("call", "meanwhile")
        time.sleep(0.5)
        shift_clock(cluster, 0, 0)
        cluster.start(1)
        cluster.start(2)
        cluster.await_health()
        require(is_ok(cluster.call("/", "total")), "the cluster refuses a call with a true `at`")
        yield clients


def verdict(results):
    return set(results.values()) == {"ok"}, "; ".join(f"{name}: {what}" for name, what in results.items())


@check
def clients_clock_was_ahead(control):
    """One call is made while the clock is wrong. It may end in any way, but the session's next call must be served."""
    with after_an_outage(0 if control else 3600, True) as clients:
        time.sleep(8)
        for client in clients.values():
            client.do("call", "next")
        return verdict(for_each(lambda name: told(clients[name].report("next", 30)), list(clients)))


@check
@marks.slow
def clients_clock_was_behind(control):
    """Three retry windows later, one of three new calls must be served."""
    with after_an_outage(0 if control else -3600, False) as clients:
        time.sleep(3 * WINDOW_S)

        def play(name):
            for _ in range(3):
                clients[name].do("call", "next")
                if (what := told(clients[name].report("next", 10))) == "ok":
                    break
                time.sleep(2)
            return what

        return verdict(for_each(play, list(clients)))
