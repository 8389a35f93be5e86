"""Values that a player may choose, and that are valid JSON."""

import random
import time

from lab import Cluster, Socket, check, is_ok, now_ms, outcome, require
from support.client_drivers import Driver, Proxy, for_each, languages, token, told

RESERVED = "$serde_json::private::RawValue"


@check
def clients_reserved_key_order(control):
    """A game server passes on a player's map, which has the key that `serde_json` reserves. That call must get an outcome, and
    the two steps of another session must take effect in their order. In the control the key is an ordinary one."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster:

        def play(language):
            cluster.do("/", "open", {"board": language})
            step = {"session": "ada", "to": f"/board:{language}", "event": "step"}
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], [cluster.server]) as client:
                client.warm_up()
                # A short outage makes sure that the first two calls share a frame.
                proxy.is_down = True
                proxy.cut()
                time.sleep(0.3)
                labels = {"colour" if control else RESERVED: "red"}
                client.do("call", "odd", session="mallory", event="count", args={"labels": labels})
                client.do("call", "first", **step, args={"who": "ada", "n": 1})
                time.sleep(0.3)
                proxy.is_down = False
                time.sleep(4)
                client.do("call", "second", **step, args={"who": "ada", "n": 2})
                deadline = time.monotonic() + 25
                odd, *steps = (client.report(it, deadline - time.monotonic()) for it in ("odd", "first", "second"))
                return told(odd), [it.get("ok") if it else None for it in steps]

        # The Rust client refuses such a call itself.
        results = for_each(play, [it for it in languages() if it != "rust"])
    figure = "; ".join(f"{name}: {odd}, and the steps took the places {places}" for name, (odd, places) in results.items())
    return all(odd != "no outcome" and places == [1, 2] for odd, places in results.values()), figure


@check
def clients_reserved_key_frame(control):
    """The node's part of that, without a library: each call of a frame is answered."""
    with Cluster("clients_app", size=1, tolerate=0) as cluster, Socket(cluster, 0, cluster.server, "json", 6) as socket:
        call = {"op": "call", "seq": 1, "at": now_ms(), "to": "/"}
        odd = {**call, "client": "mallory", "event": "count", "args": {"labels": {"a" if control else RESERVED: "red"}}}
        socket.send([odd, {**call, "client": "ada", "event": "add"}])
        messages = []
        try:
            while sum(it["op"] == "reply" for it in messages) < 2:
                messages += socket.read()
        except OSError:
            pass
    replies = {it["client"]: outcome(it) for it in messages if it["op"] == "reply"}
    errors = [it["error"]["message"] for it in messages if it["op"] == "error"]
    return len(replies) == 2 and replies["ada"] == 1, f"replies: {replies}; errors: {errors}"


@check
def clients_reserved_key_mirror(control):
    """A player puts that key into a visible `Map<String, u32>`. Unless that is refused, the Rust client must mirror it."""
    key = "colour" if control else RESERVED
    with Cluster("clients_app", size=1, tolerate=0) as cluster, Proxy(cluster.address(0)) as proxy:
        is_stored = is_ok(cluster.call("/", "tag", {"tag": key}, token=cluster.token("mallory")))
        with Driver("rust", cluster, [proxy], [token(cluster, "ada")]) as client:
            client.warm_up()
            client.do("mirror", "world")
            opened = client.report("world", 15)
            client.do("look", "look", at="world")
            view = (client.report("look", 2) or {}).get("view")
    figure = f"stored: {is_stored}; the mirror: {view or told(opened)}; {proxy.connections} connections"
    return view == {"total": 0, "tags": {key: 1} if is_stored else {}}, figure


@check
def clients_floats(control):
    """20,000 numbers come back from an event as they were. In the control they have two decimals."""
    draw = random.Random(1)
    floats = [round(draw.uniform(-5000, 5000), 2 if control else 20) for _ in range(20_000)]
    with Cluster("clients_app", size=1, tolerate=0) as cluster:

        def play(language):
            with Proxy(cluster.address(0)) as proxy, Driver(language, cluster, [proxy], [cluster.server]) as client:
                client.warm_up()
                client.do("call", "echo", event="echo", args={"floats": floats, "texts": []})
                report = client.report("echo", 30)
                require(report and "ok" in report, f"{language} got {told(report)}")
                return [f"{sent} became {got}" for sent, got in zip(floats, report["ok"][0]) if sent != got]

        results = for_each(play, languages())
    figure = "; ".join(f"{name}: {len(wrong)} changed {wrong[:1] or ''}".strip() for name, wrong in results.items())
    return not any(results.values()), figure
