"""Sends programs to `apps/record_world.rs` on one connection."""

import json

FLAGS = ["--disk-mib", "512", "--memory-mib", "512", "--no-balancing"]


def program(*steps):
    return {"id": "", "program": json.dumps(steps)}


def replies(socket, count):
    got = []
    while len(got) < count:
        got += [message for message in socket.read() if message["op"] == "reply"]
    return got
