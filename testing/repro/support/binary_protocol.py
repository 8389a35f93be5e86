"""A client's side of the binary encoding, written from `docs/protocol.md`. Messages come out as their JSON would."""

import asyncio
import io
import struct
import time
import zlib

import lab
from lab import number, sized
from testing.harness import websocket

CODES = ["unavailable", "overloaded", "bad_request", "unknown_event", "too_large", "unauthorized", "forbidden"]
CODES += ["expired", "no_such_context"]
LOST = (OSError, EOFError, TimeoutError)


def pack(value):
    if isinstance(value, dict):
        return b"\xde" + struct.pack(">H", len(value)) + b"".join(pack(k) + pack(v) for k, v in value.items())
    if isinstance(value, list):
        return b"\xdc" + struct.pack(">H", len(value)) + b"".join(map(pack, value))
    if isinstance(value, str):
        return b"\xda" + struct.pack(">H", len(value.encode())) + value.encode()
    return bytes([value]) if value < 128 else b"\xcf" + struct.pack(">Q", value)


def optional(data):
    return b"\0" if data is None else b"\1" + data


def subscribe(path, start=None, incarnation=None):
    resume = b"".join(optional(None if it is None else number(it)) for it in (start, incarnation))
    return b"\2" + sized(sized(path.encode()) + resume)


def mirror(path, stamp):
    return b"\6" + sized(number(1) + sized(path.encode()) + optional(stamp and bytes.fromhex(stamp)))


def sync(n):
    return b"\7" + sized(number(1) + number(n))


class Fields(io.BytesIO):
    """Past the end, every field is zero or empty."""

    def whole(self, size=1):
        return int.from_bytes(self.read(size), "big")

    def number(self):
        byte = self.whole()
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def text(self):
        return self.read(self.number()).decode()

    def stamp(self):
        return self.read(16).hex()

    def value(self):
        data = self.read(self.number())
        return Fields(data).unpack() if data else None

    def unpack(self):
        tag = self.whole()
        if tag < 0x80 or 0xCC <= tag <= 0xCF:
            return tag if tag < 0x80 else self.whole(1 << tag - 0xCC)
        if tag < 0x90 or tag in (0xDE, 0xDF):
            size = tag & 15 if tag < 0x90 else self.whole(2 << tag - 0xDE)
            return {self.unpack(): self.unpack() for _ in range(size)}
        if tag < 0xA0 or tag in (0xDC, 0xDD):
            return [self.unpack() for _ in range(tag & 15 if tag < 0xA0 else self.whole(2 << tag - 0xDC))]
        if tag < 0xC0 or 0xD9 <= tag <= 0xDB:
            return self.read(tag & 31 if tag < 0xC0 else self.whole(1 << tag - 0xD9)).decode()
        return {0xC0: None, 0xC2: False, 0xC3: True}[tag]

    def error(self):
        code, retry = CODES[self.number()], self.whole()
        return {"code": code, "retry": retry, "after_ms": self.whole() and self.number(), "message": self.text()}

    def reply(self, tag):
        reply = {"op": "reply", "client": self.text(), "seq": self.number(), "via": self.text()}
        if tag == lab.OK:
            return reply | {"stamp": self.stamp(), "ok": self.value()}
        if tag == lab.REJECTED:
            reply["stamp"] = self.stamp()
            return reply | {"rejected": {"code": self.text(), "message": self.text(), "moved_to": self.text()}}
        return reply | {"error": self.error()}

    def update(self):
        update = {"op": "update", "id": self.number(), "stamp": self.whole() and self.stamp()}
        update["synced"] = self.whole() and self.number()
        changes = [([self.text() for _ in range(self.number())], self.value()) for _ in range(self.number())]
        return update | {"changes": changes}


READERS = {
    20: lambda it: {"op": "subscribed", "context": it.text(), "next": it.number(), "incarnation": it.number()},
    21: lambda it: {"op": "output", "context": it.text(), "n": it.number(), "stamp": it.stamp(), "data": it.value()},
    22: lambda it: {"op": "gap", "context": it.text(), "next": it.number()},
    23: lambda it: {"op": "error", "context": it.text(), "error": it.error(), "to": it.text(), "ended": it.whole()},
    25: Fields.update,
    26: lambda it: {"op": "error", "id": it.number(), "error": it.error()},
}


def messages_in(frame):
    lab.require(frame[0] == 1 and frame[-4:] == struct.pack("<I", zlib.crc32(frame[:-4])), "P49: a garbled frame")
    body = Fields(frame[1:-4])
    while tag := body.whole():
        fields = Fields(body.read(body.number()))
        if tag in (17, 18, 19):
            yield fields.reply(tag)
        elif tag in READERS:
            yield READERS[tag](fields)


class Link:
    """A WebSocket that is given up after 1.5 s of silence."""

    def __init__(self, cluster, node):
        self.cluster, self.node, self.buffer, self.heard = cluster, node, bytearray(), time.time()

    async def __aenter__(self):
        opening = asyncio.open_connection(*self.cluster.address(self.node), ssl=self.cluster.tls)
        self.reader, self.writer = await asyncio.wait_for(opening, 1)
        try:
            self.writer.write(websocket.upgrade_request("loom", "binary", self.cluster.server))
            websocket.check_upgrade(await asyncio.wait_for(self.reader.readuntil(b"\r\n\r\n"), 1))
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        self.writer.transport.abort()

    def send(self, messages):
        if messages and not self.writer.transport.is_closing():
            self.writer.write(lab.binary_frame(messages))

    async def read(self):
        """What has come within a quarter of a second."""
        try:
            async with asyncio.timeout(0.25):
                data = await self.reader.read(1 << 20)
        except TimeoutError:
            if time.time() - self.heard > 1.5:
                raise
            self.send(lab.PING)
            return []
        if not data:
            raise EOFError
        self.heard, messages = time.time(), []
        self.buffer += data
        while len(self.buffer) >= (size := websocket.frame_length(self.buffer)):
            opcode, _, payload = websocket.decode_frame(self.buffer[:size])
            del self.buffer[:size]
            if opcode == websocket.BINARY:
                messages += messages_in(payload)
            elif opcode == websocket.PING:
                self.writer.write(websocket.encode_frame(websocket.PONG, payload))
        return messages
