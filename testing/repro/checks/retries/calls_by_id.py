"""Calls that name a context's id, calls that the clients send again, and nodes that the clients avoid."""

import contextlib
import os
import time

import marks
from lab import check, poll, require
from support.attending_drivers import Client, CuttableCluster, cluster_of, languages, told
from support.boat_world import harbour, launch
from support.client_drivers import for_each
from support.client_worlds import ALL, listed
from support.record_world import rooms, travel


@check
def away_known_id_tells_what_a_guard_hides(control):
    """away-1. Eve follows her hero once, and is told its id. The hero passes to another account, and travels twice. Her
    guarded call must get `forbidden` wherever it is, was or never was (SECURITY.md, "A guard's refusal"). In the
    control her targets lack the id.

    Cause: `check_sought` answers before the guard is asked, and an id is no secret from those who once had access."""
    with rooms("a", "b", "c", "hideout", "never") as cluster:

        def spend(to):
            return cluster.call(to, "spend", {"gold": 1}, token=cluster.token("eve"))["rejected"]

        cluster.do("/room:a", "spawn", {"hero": "h", "account": "eve"})
        travel(cluster, "h", "a", "b")
        first = spend("/room:a/hero:h")
        suffix = "" if control else first["fields"]["follow"].removeprefix(first["moved_to"])
        cluster.do("/room:b", "spawn", {"hero": "h", "account": "ada"})
        travel(cluster, "h", "b", "c")
        travel(cluster, "h", "c", "hideout")
        answers = {room: spend(f"/room:{room}/hero:h{suffix}") for room in ("b", "c", "hideout", "never")}
    answers = {room: (it["code"], it.get("moved_to")) for room, it in answers.items()}
    return set(answers.values()) == {("forbidden", None)}, listed(answers)


@check
def away_deadline_is_ignored_after_a_refused_token(control):
    """away-2. The operator replaces `token.secret`, and each client's source still gives the old token. A call with a
    deadline of 1 s, whose only copy is refused, must end within 20 s (N321). In the control the token is fixed.

    Cause: the link ends at the reply `unauthorized`, so the session takes its call to be in doubt."""
    with contextlib.ExitStack() as stack:
        cluster, clients = stack.enter_context(harbour()), {}
        boat, source = launch(cluster, "ada", "tern"), cluster.folder / "token"
        source.write_text(old := cluster.token("ada"))
        for language in languages(ALL):
            options = {"tokens": [old] * 200} if language == "rust" else {"token_file": str(source)}
            options = {"only_token": old} if control else options
            clients[language] = stack.enter_context(Client(language, cluster, **options))
        cluster.secret = os.urandom(32).hex().encode()
        (cluster.folder / "keys/token.secret").write_bytes(cluster.secret)
        is_taken = poll(lambda: cluster.http(0, "/v1/schema", token=cluster.token("ada"))[0] == 200, 10)
        require(is_taken, "the node did not take the new secret")
        time.sleep(2)

        def play(language):
            return told(clients[language].ask("call", "sail", 20, to=boat, event="sail", deadline_ms=1000))

        results = for_each(play, list(clients))
    return set(results.values()) <= {"given_up", "unauthorized"}, listed(results)


def calls_after_a_partition(mirrors, closes):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, 1, ["--no-balancing"], CuttableCluster))
        cluster.do("/", "open", {"zone": "a"})
        clients = {(it, n): stack.enter_context(Client(it, cluster)) for it in languages(ALL) for n in range(4)}
        for client in clients.values() if mirrors else ():
            require("mirrored" in (client.ask("mirror", "zone", to="/zone:a") or {}), "a mirror was refused")
        for node in cluster.nodes:
            others = [f"n{it}" for it in cluster.nodes if it != node]
            require(cluster.http(node, "/v1/faults", {"cut": others})[0] == 200, "a cut was refused")
        time.sleep(15)
        for client in clients.values() if mirrors and closes else ():
            client.do("close", "zone")
        cluster.cut_off([0])
        step = {"who": "ada", "n": 1}
        cluster.do("/zone:a", "step", step, node=1)

        def wait(key):
            made = time.monotonic()
            report = clients[key].ask("call", "step", 60, to="/zone:a", event="step", args=step)
            require(told(report) in ("ok", "no outcome"), f"the call got {report}")
            return round(time.monotonic() - made, 1)

        waits = for_each(wait, list(clients))
    slow = {key: seconds for key, seconds in waits.items() if seconds > 15}
    return not slow, f"the longest of {len(waits)} calls took {max(waits.values())} s; {listed(slow)}"


@check
@marks.timed
def away_calls_stay_at_a_cut_off_node(control):
    """away-3. Three nodes lose each other for 15 s, and the clients close their mirrors. Then two nodes meet again, and
    serve. Each client's next call must commit within 15 s (P122). In the control the clients had no mirrors.

    Cause: each node has turned the mirror away and is avoided for 30 s. The client uses the one whose time ends first.
    A call's errors ask for only 5 s, which does not change that order."""
    return calls_after_a_partition(mirrors=not control, closes=True)
