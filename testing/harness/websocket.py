"""A client's side of a WebSocket to a node, free of I/O, so that a check decides exactly when bytes move."""

import base64
import json
import os
import struct
from typing import Any, NamedTuple

TEXT, BINARY, CLOSE, PING, PONG = 1, 2, 8, 9, 10
FINAL = MASKED = 0x80
# A payload's length is in a frame's second byte, unless that byte has one of these values.
HEADER_BYTES = {126: 4, 127: 10}
# This mask leaves a payload as it is, which costs a flooding client no time.
ZERO_MASK = bytes(4)


class Frame(NamedTuple):
    opcode: int
    is_final: bool
    payload: bytes


def upgrade_request(host: str, encoding: str, token: str | None) -> bytes:
    lines = ["GET /v1/ws HTTP/1.1", f"Host: {host}", "Upgrade: websocket", "Connection: Upgrade"]
    lines += ["Sec-WebSocket-Version: 13", f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}"]
    lines += [f"Sec-WebSocket-Protocol: loom.{encoding}"]
    if token:
        lines += [f"Authorization: Bearer {token}"]
    return "\r\n".join([*lines, "", ""]).encode()


def check_upgrade(response: bytes) -> None:
    if not response.startswith(b"HTTP/1.1 101"):
        raise ConnectionError(f"no WebSocket: {response!r}")


def encode_frame(opcode: int, payload: bytes, mask: bytes = ZERO_MASK) -> bytes:
    size = len(payload)
    if size < 126:
        header = struct.pack("!BB", FINAL | opcode, MASKED | size)
    elif size < 65536:
        header = struct.pack("!BBH", FINAL | opcode, MASKED | 126, size)
    else:
        header = struct.pack("!BBQ", FINAL | opcode, MASKED | 127, size)
    if mask != ZERO_MASK:
        key = int.from_bytes((mask * (size // 4 + 1))[:size], "big")
        payload = (int.from_bytes(payload, "big") ^ key).to_bytes(size, "big")
    return header + mask + payload


def frame_length(received: bytes | bytearray) -> int:
    """The length of the first frame. While its header is incomplete, the length that is needed to learn more."""
    if len(received) < 2:
        return 2
    if received[1] not in HEADER_BYTES:
        return 2 + received[1]
    header = HEADER_BYTES[received[1]]
    return header if len(received) < header else header + int.from_bytes(received[2:header], "big")


def decode_frame(frame: bytes | bytearray) -> Frame:
    return Frame(frame[0] & 0x0F, bool(frame[0] & FINAL), bytes(frame[HEADER_BYTES.get(frame[1], 2) :]))


def json_messages(payload: bytes) -> list[dict[str, Any]]:
    """A frame of `loom.json` holds one message, or a list of them."""
    messages = json.loads(payload)
    return messages if isinstance(messages, list) else [messages]
