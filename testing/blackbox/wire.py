"""A small WebSocket and HTTP client, so that the checker shares no code with what it watches."""

import asyncio
import email.utils
import json
import math
import os
import ssl
import subprocess
import time
import uuid

from testing.harness import websocket
from testing.harness.websocket import CLOSE, PING, PONG, TEXT

SILENCE = 1.0  # A client leaves a node that has been silent this long.
PING_EVERY = 0.25
BROKEN = (OSError, EOFError, asyncio.TimeoutError)

encode = json.JSONEncoder(separators=(",", ":")).encode


class SecureAddress(str):
    """A `host:port` that is dialled with TLS and a token. A plain string is an insecure node's."""

    def __new__(cls, address, tls, token):
        self = super().__new__(cls, address)
        self.tls, self.token = tls, token
        return self


def securing(options, subject, role):
    """A function that turns addresses into those that this caller dials."""
    command = [options.binary, "token", "--keys", options.keys, "--subject", subject, "--role", role]
    token = subprocess.check_output(command, text=True).strip()
    tls = ssl.create_default_context(cafile=options.keys / "ca.pem")
    return lambda address: SecureAddress(address, tls, token)


def _headers(address):
    authorization = f"Authorization: Bearer {address.token}\r\n" if isinstance(address, SecureAddress) else ""
    return f"Host: {address}\r\n{authorization}"


async def dial(address):
    host, port = address.rsplit(":", 1)
    return await asyncio.open_connection(host, int(port), limit=1 << 22, ssl=getattr(address, "tls", None))


class Socket:
    """One `loom.json` connection, which hangs up by itself when the node falls silent."""

    @classmethod
    async def open(cls, address):
        socket = cls()
        socket.address, socket.writer = address, None
        socket.window, socket.marks = math.inf, {}
        try:
            await asyncio.wait_for(socket._shake_hands(), SILENCE)
        except BaseException:
            if socket.writer:
                socket.writer.transport.abort()
            raise
        socket.pinger = asyncio.create_task(socket._ping())
        return socket

    async def _shake_hands(self):
        self.reader, self.writer = await dial(self.address)
        self.writer.write(websocket.upgrade_request(self.address, "json", getattr(self.address, "token", None)))
        websocket.check_upgrade(await self.reader.readuntil(b"\r\n\r\n"))
        hello = (await self.receive())[0]
        self.node, self.skew_ms = hello["node"], hello["time"] - time.time() * 1000

    async def _ping(self):
        unanswered = 0
        while unanswered * PING_EVERY < SILENCE and not self.writer.is_closing():
            heard = self.heard
            self.write(PING, b"")
            await asyncio.sleep(PING_EVERY)
            unanswered = unanswered + 1 if heard == self.heard else 0
        self.writer.transport.abort()

    def write(self, opcode, payload):
        if not self.writer.is_closing():
            self.writer.write(websocket.encode_frame(opcode, payload, mask=os.urandom(4)))

    def send(self, message):
        self.write(TEXT, encode(message).encode())

    def when_read(self, then):
        """Calls `then` when the node has read all that was sent so far, which a ping behind it shows."""
        self.marks[mark := os.urandom(8)] = then
        self.write(PING, mark)

    async def receive(self):
        """The messages of the next text frame that has more than windows."""
        text = b""
        while True:
            frame = b""
            while missing := websocket.frame_length(frame) - len(frame):
                frame += await self.reader.readexactly(missing)
            self.heard = time.time()
            opcode, is_final, payload = websocket.decode_frame(frame)
            if opcode == CLOSE:
                raise EOFError("the node closed the connection")
            if opcode == PING:
                self.write(PONG, payload)
            elif opcode == PONG:
                if then := self.marks.pop(payload, None):
                    then()
            else:
                text += payload
                if is_final:
                    messages = websocket.json_messages(text)
                    # These clients set their own pace, so they only take note of a connection's window.
                    for message in messages:
                        if message.get("op") == "window":
                            self.window = message["calls"]
                    if messages := [message for message in messages if message.get("op") != "window"]:
                        return messages
                    text = b""

    def close(self):
        self.pinger.cancel()
        self.writer.transport.abort()


def with_id(call):
    """A call without an id may get `outcome_unknown`, and can't be repeated."""
    return {"client": uuid.uuid4().hex, "seq": 1, "at": int(time.time() * 1000), **call}


async def http(address, path, body=None, timeout=SILENCE):
    """Returns the status, the body (decoded if it is JSON), and how far `Date` is ahead of us in ms."""
    return await asyncio.wait_for(_exchange(address, path, body), timeout)


async def _exchange(address, path, body):
    reader, writer = await dial(address)
    try:
        payload = b"" if body is None else encode(body).encode()
        writer.write(
            f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\n{_headers(address)}Connection: close\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(payload)}\r\n\r\n".encode()
            + payload
        )
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
        if "content-length" in headers:
            content = await reader.readexactly(int(headers["content-length"]))
        else:
            content = b""
            while size := int(await reader.readuntil(b"\r\n"), 16):
                content += (await reader.readexactly(size + 2))[:-2]
        skew_ms = (email.utils.parsedate_to_datetime(headers["date"]).timestamp() - time.time()) * 1000
        is_json = "json" in headers.get("content-type", "")
        return int(first.split()[1]), json.loads(content) if is_json else content.decode(), skew_ms
    finally:
        writer.transport.abort()
