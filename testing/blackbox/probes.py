"""One look at each edge of the interface that play never reaches. None of these changes the world."""

import asyncio
import time

from .verdict import outcome
from .wire import TEXT, Socket, http

PATIENCE = 6


async def probe(address, recorder, room):
    def note(what, expected, got):
        recorder.note("probe", what=what, expected=expected, got=got)

    async def post(what, expected, **call):
        status, reply, _ = await http(address, "/v1/call", {"to": room, "args": {}, **call}, PATIENCE)
        note(what, expected, [status, None if "ok" in reply else outcome(reply)[1]])

    async def answer(message):
        socket = await Socket.open(address)
        socket.write(TEXT, message) if isinstance(message, bytes) else socket.send(message)
        got = (await asyncio.wait_for(socket.receive(), PATIENCE))[0]
        socket.close()
        return [got["op"], got.get("error", {}).get("code")]

    bad, stale = [400, "bad_request"], int(time.time() * 1000) - 3_600_000
    await post("no id, and an unknown field", [200, None], event="look", novelty=1)
    await post("an unknown event", [404, "unknown_event"], event="dance")
    await post("a missing context", [422, "no_such_context"], event="look", to="/region:none/room:0")
    await post("a malformed path", bad, event="look", to="/region:a b")
    await post("a malformed name", bad, event="despawn", args={"player": "a/b"})
    await post("a long text", bad, event="say", args={"player": "r0", "text": "x" * 1025})
    await post("a large amount", bad, event="spawn", args={"player": "r0", "gold": 2**32, "items": {}})
    await post("a large x", bad, event="walk", to=f"{room}/player:r0", args={"x": 2**31, "y": 0})
    await post("half an id", bad, event="look", client="probe")
    await post("a long client", bad, event="look", client="p" * 65, seq=1, at=stale)
    await post("an old id", [410, "expired"], event="look", client="probe", seq=1, at=stale)

    large = {"op": "call", "client": "probe", "seq": 2, "at": stale + 3_600_000, "to": room, "event": "look"}
    note("a large call", ["reply", "too_large"], await answer({**large, "args": {"padding": "x" * 1_100_000}}))
    note("a bad frame", ["error", "bad_request"], await answer(b"{]"))
    note("a browser's ping", ["hello", None], await answer({"op": "ping"}))
    note("a missing stream", ["error", "no_such_context"], await answer({"op": "subscribe", "context": "/region:none"}))
    for path, body, expected in (
        ("/v1/init", {}, 409),
        ("/healthz", None, 200),
        ("/metrics", None, 200),
        ("/v1/moves", None, 200),
    ):
        note(path, expected, (await http(address, path, body, PATIENCE))[0])
