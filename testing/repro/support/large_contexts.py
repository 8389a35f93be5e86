"""Calls to contexts of many MB."""

import contextlib
import os
import time

from lab import now_ms


def mib(cluster, folder, node=0):
    total = 0
    for parent, _, names in os.walk(cluster.data(node) / folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.path.getsize(os.path.join(parent, name))
    return total >> 20


def answer(cluster, to, event, **args):
    """The result of a call, or the last reply within 5 s."""
    call = {"client": os.urandom(8).hex(), "seq": 1, "at": now_ms(), "to": to, "event": event, "args": args}
    deadline = time.monotonic() + 5
    while True:
        code, reply = cluster.http(0, "/v1/call", call, cluster.server)
        if code == 200 or time.monotonic() > deadline:
            return reply.get("ok", "ok") if code == 200 else reply.get("error", {}).get("message", "no answer")
        time.sleep(0.2)
