"""What outputs for other players cost a subscriber."""

import time

import marks
from lab import check, require
from support.live_world import HALL, World, drain
from support.polled_socket import Wire


def longest_ping(cluster, wire, seconds, event, args):
    """The player pings, one at a time, while the server sends an event 20 times a second. Gives his longest wait, and
    his errors."""
    began, events, asked, longest, errors = time.monotonic(), 0, None, 0, []
    while (now := time.monotonic()) < began + seconds:
        if now > began + events / 20:
            cluster.do(HALL, event, args)
            events += 1
            if asked is None:
                asked = time.monotonic()
                wire.send({"op": "ping"})
        messages = drain(wire, 0.005)
        longest = max(longest, time.monotonic() - asked if asked else 0)
        errors += [message["error"]["code"] for message in messages if message["op"] == "error"]
        if errors:
            break
        if any(message["op"] == "hello" for message in messages):
            asked = None
    return longest, errors


def subscribe(wire, **start):
    wire.send({"op": "subscribe", "context": HALL, **start})
    messages = drain(wire, 3)
    require(messages and messages[0]["op"] == "subscribed", f"the subscription was refused: {messages[:1]}")


@check
@marks.timed
def live_withheld_outputs_are_charged(control):
    """A player subscribes from before 20,000 whispers to another, and gets none of them. Live outputs of 6 MB a second
    then follow, which count against no rate. His pings must be answered within 1 s. In the control he subscribes from
    now on."""
    with World() as cluster, Wire(cluster, 0, cluster.server) as other, Wire(cluster, 0, cluster.token("ada")) as wire:
        subscribe(other)
        for _ in range(20):
            cluster.do(HALL, "whisper", {"players": ["bob"], "count": 1000})
        other.send({"op": "unsubscribe", "context": HALL})
        drain(other, 0.5)
        subscribe(wire, **({} if control else {"from": 1}))
        wait, errors = longest_ping(cluster, wire, 20, "shout", {"count": 30, "bytes": 10_000})
    return wait < 1 and not errors, f"a ping waited {wait:.2f} s; errors: {errors}"
