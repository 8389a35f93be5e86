"""What a client does when its token's source gives another caller's token, or when nodes refuse the token that it has."""

import signal
import time

import marks
from lab import Cluster, check, poll, require
from support.client_drivers import Driver, Proxy, for_each, languages, token, told


@check
@marks.slow
def clients_other_subject(control):
    """One call commits, and its reply is lost. Before the network returns, the source gives a token of another subject (in
    the control, of the same). The call must not be applied again; any error will do as its outcome."""
    results = {}
    with Cluster("clients_app", size=1, tolerate=0) as cluster:
        for language in languages():
            tokens = [token(cluster, "guest-17", life=10), token(cluster, "guest-17" if control else "ada")]
            renewed_at = time.monotonic() + 9
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], tokens) as client:
                client.warm_up()
                before = cluster.do("/", "total")
                proxy.is_down = proxy.swallows_replies = True
                client.do("call", "add")
                require(poll(lambda: cluster.do("/", "total") > before, 3), "the call was not applied")
                proxy.cut()
                time.sleep(renewed_at - time.monotonic())
                proxy.is_down = proxy.swallows_replies = False
                report = client.report("add", 10)
                results[language] = cluster.do("/", "total") - before, told(report)
    figure = "; ".join(f"{name}: applied {times} times, {what}" for name, (times, what) in results.items())
    return all(times == 1 and what != "no outcome" for times, what in results.values()), figure


@check
def clients_refused_token(control):
    """The node restarts with a new `token.secret` (in the control, with the old). The client's source would give a good token
    if it were asked. A call must then be answered within 20 s."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster:
        secret = cluster.secret if control else b"n" * 64
        tokens = [token(cluster, "ada", life=12 * 3600), *[token(cluster, "ada", secret=secret)] * 20]
        names = languages()
        with Proxy(cluster.address(0)) as proxy:
            clients = {name: Driver(name, cluster, [proxy], tokens) for name in names}
            try:
                for client in clients.values():
                    client.warm_up()
                cluster.stop_all(signal.SIGKILL)
                (cluster.folder / "keys/token.secret").write_bytes(secret)
                cluster.secret = secret
                cluster.operator = cluster.token("admin", "operator")
                cluster.start_all()
                cluster.await_health()
                for client in clients.values():
                    client.do("call", "add")
                results = for_each(lambda name: told(clients[name].report("add", 20)), names)
            finally:
                for client in clients.values():
                    client.__exit__()
    return "no outcome" not in results.values(), "; ".join(f"{name}: {what}" for name, what in results.items())


@check
def clients_wrong_token(control):
    """A client starts with a token that another cluster signed. Either connecting or its first call must end within 15 s."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster:
        tokens = [token(cluster, "ada", secret=None if control else b"n" * 64)] * 50

        def play(language):
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], tokens) as client:
                require(client.connected, f"{language} did not start")
                if "failed" in client.connected:
                    return f"connecting failed with {client.connected['code']}"
                client.do("call", "add")
                return f"connected, then {told(client.report('add', 15))}"

        results = for_each(play, languages())
    figure = "; ".join(f"{name}: {what}" for name, what in results.items())
    return not any("no outcome" in what for what in results.values()), figure


@check
@marks.slow
def clients_token_outage(control):
    """The source fails from the first renewal on (in the control, never). The clients mean to make everything wait until there
    is a token again. So no call may be refused for the expiry, and no subscription ended. Each language has four clients."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster:

        def play(client_of):
            language, number = client_of
            time.sleep(number * 0.27)
            tokens = [token(cluster, f"{language}{number}", life=10), *[token(cluster, f"{language}{number}")] * control]
            until = time.monotonic() + 13
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], tokens) as client:
                client.warm_up()
                client.do("subscribe", "news")
                require(client.report("news", 5) == {"first": 1}, "a subscription was not confirmed")
                while time.monotonic() < until:
                    client.do("call", "read", event="total")
                    time.sleep(0.02)
                outcomes = [told(it) for it in iter(lambda: client.report("read", 0.5), None)]
                return outcomes.count("unauthorized"), client.report("news", 0) is not None

        names = languages()
        results = for_each(play, [(name, number) for name in names for number in range(4)])
    totals = {name: [sum(results[name, number][at] for number in range(4)) for at in (0, 1)] for name in names}
    figure = "; ".join(f"{name}: {calls} calls refused, {ends} subscriptions ended" for name, (calls, ends) in totals.items())
    return not any(calls or ends for calls, ends in totals.values()), figure
