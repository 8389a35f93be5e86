"""Single sentences of the manual and of the library's doc comments, each tried in plain use."""

import json
import subprocess
import time

import lab
from lab import Cluster, Socket, check, is_ok, now_ms, outcome, require

TOWN, SHOP = "/town:port", "/town:port/shop:chandler"


class Harbour(Cluster):
    def __init__(self):
        super().__init__("harbour_town", size=3, tolerate=1)

    def _found(self):
        super()._found()
        self.do("/", "found", {"town": "port"})


def in_sandbox():
    return json.loads(
        subprocess.run([lab.programs / "harbour_town", "sandbox"], check=True, capture_output=True).stdout
    )


@check
def read_only_method_never_writes(control):
    """A shop's `look` is `#[event(read_only)]`, of which the macro's table says: "It fails if it writes." It adds to a
    counter. A client calls it, and so do a follow-up, a timer and the shop's owner. The counter must stay 0. The
    control has only the first two."""
    with Harbour() as cluster:
        callers = {"a client": (SHOP, "look", {}), "a follow-up": (SHOP, "look_later", {"by_timer": False})}
        if not control:
            callers |= {"a timer": (SHOP, "look_later", {"by_timer": True}), "its owner": (TOWN, "look_at_shop", {})}
        writers = []
        for caller, call in callers.items():
            cluster.call(*call)
            time.sleep(1)
            if cluster.do(SHOP, "looks") > len(writers):
                writers.append(caller)
    return not writers, f"its write was stored for {' and '.join(writers) or 'no caller'}"


@check
def visits_of_a_name_come_oldest_first(control):
    """`Presence::of` gives "the visits of the subject with this name, the oldest first". One client attends twelve
    times, without waiting for replies, and its events take effect in that order. In the control it waits for each
    reply, and 5 ms more."""
    with Harbour() as cluster, Socket(cluster, 0, cluster.token("ada"), "json") as client:
        attend = {"op": "call", "client": "phone", "at": now_ms(), "to": TOWN, "event": "loom.attend", "args": {}}
        calls, tickets = [attend | {"seq": seq} for seq in range(1, 13)], {}
        for batch in [[call] for call in calls] if control else [calls]:
            client.send(batch)
            while batch[-1]["seq"] > len(tickets):
                for reply in (message for message in client.read() if message.get("op") == "reply"):
                    require(is_ok(reply), f"a join got {reply}")
                    tickets[reply["ok"]["visit"]] = reply["seq"]
            time.sleep(0.005)
        order = [tickets[visit["id"]] for visit in cluster.do(TOWN, "visits_of", {"name": "ada"})]
    return order == list(range(1, 13)), f"the joins 1 to 12 came as {order}"


@check
def sandbox_runs_a_players_event_at_its_home(control):
    """`as_player` is "the world as the player meets it", and in a sandbox "a test meets all that a cluster does to a
    handler". The manual's `sign_up`, which has a `home`, also sends the new account a follow-up. A sandbox and a
    cluster must agree on its outcome, whatever that is. In the control it sends none."""
    with Harbour() as cluster:
        reply = cluster.call("/", "sign_up", {"town": TOWN, "greets": not control}, token=cluster.token("ada"))
    real, tested = "ok" if is_ok(reply) else outcome(reply), in_sandbox()["sign_up" if control else "sign_up_and_greet"]
    return real == tested, f"a sandbox says {tested}, and a cluster {real}"


@check
def sandbox_gives_a_player_only_outputs_that_he_may_get(control):
    """`outputs_as` gives "those of the outputs that the player would get". A shop has no `subscribe` rule, and emits
    one output. A player must get the same of it from a sandbox as from a cluster. The control is a town, to which every
    player may subscribe."""
    context, real = TOWN if control else SHOP, []
    with Harbour() as cluster, Socket(cluster, 0, cluster.token("eve"), "json") as client:
        answer = client.ask({"op": "subscribe", "context": context})
        cluster.do(context, "cry")
        while answer["op"] == "subscribed" and not real:
            real = [message["data"] for message in client.read() if message["op"] == "output"]
    tested = in_sandbox()["heard"][context]
    return real == tested, f"a sandbox gives her {tested}, and a cluster {real if real else outcome(answer)}"


@check
def seat_whose_function_panics_is_only_hidden(control):
    """Of the functions of `#[viewers]`, "one that panics hides its entry". Ada has a good seat, and Bob one for which
    the function divides by zero. An event that emits to Ada's group must still commit. In the control Bob's seat is
    good."""
    with Harbour() as cluster:
        cluster.do(TOWN, "seat", {"player": "ada", "table_of": 4})
        cluster.do(TOWN, "seat", {"player": "bob", "table_of": 2 if control else 0})
        served = cluster.call(TOWN, "serve", {"table_of": 4})
    return is_ok(served), f"serving Ada's table got {outcome(served)}"


@check
def refusal_gives_each_quoted_number_and_text(control):
    """A client "gets each number, text or address that the message quotes in full". A refusal quotes a `NonZeroU32` and
    a `Box<str>`, which the table of values lists as a number and as text. In the control they are a `u32` and a
    `String`."""
    with Harbour() as cluster:
        refusal = cluster.call(SHOP, "haggle", {"again": not control})["rejected"]
    return refusal.get("fields") == {
        "ware": "rope",
        "price": 7,
    }, f"`{refusal['message']}` came with the fields {refusal.get('fields')}"
