"""A backup file that somebody has made or changed by hand, with right checksums."""

import struct
import time
import zlib

import marks
from lab import check, require, sized
from support.guarded_worlds import BackedUp

EXISTS, FOLLOW_UP = b"\0\1", b"\x15"


def pack(value):
    """MessagePack."""
    if isinstance(value, bool):
        return b"\xc3" if value else b"\xc2"
    if isinstance(value, int):
        return b"\xcf" + value.to_bytes(8, "big")
    if isinstance(value, (str, bytes)):
        data = value.encode() if isinstance(value, str) else value
        return (b"\xdb" if isinstance(value, str) else b"\xc6") + len(data).to_bytes(4, "big") + data
    if isinstance(value, list):
        return bytes([0x90 | len(value)]) + b"".join(map(pack, value))
    return bytes([0x80 | len(value)]) + b"".join(pack(part) for entry in value.items() for part in entry)


def records_of(file):
    data, at = file.read_bytes(), 12
    while at < len(data):
        (length,) = struct.unpack_from("<I", data, at)
        yield data[at + 4 : at + 4 + length]
        at += 8 + length


def write_backup(file, records):
    out = b"LOOMBACK" + struct.pack("<I", 1)
    checksum = zlib.crc32(out)
    for record in records:
        framed = struct.pack("<I", len(record)) + record
        checksum = zlib.crc32(framed, checksum)
        out += framed + struct.pack("<I", checksum)
    file.write_bytes(out)


def with_root(header, old, new):
    """Paths of the same length."""
    require(header.count(old.encode()) == 1, "the header's root was not found")
    return header.replace(old.encode(), new.encode())


@check
def access_restore_outside_root(control):
    """A file says that it holds `/player:new`, and has a part of `/player:ada`. Restoring it must not change Ada, who is live.
    In the control the file says what it holds, and is refused."""
    with BackedUp("access_notes", size=1, tolerate=0) as cluster:
        cluster.do("/", "join", {"player": "ada"})
        cluster.do("/player:ada", "set", {"name": "gold", "value": "1"})
        file = cluster.backup("/player:ada")
        cluster.do("/player:ada", "set", {"name": "gold", "value": "2"})
        header, *rest = records_of(file)
        write_backup(file, [header if control else with_root(header, "/player:ada", "/player:new"), *rest])
        code, said = cluster.command("restore", file)
        gold = cluster.http(0, "/v1/inspect?context=/player:ada")[1]["fields"]["settings"]["gold"]
        return gold == "2", f"`loom restore` gave {code}: {said!r}; Ada's gold went from 2 to {gold}"


@check
@marks.slow
def access_restore_ends_nodes(control):
    """The backup of one player has a follow-up's cell with a short key. It may be refused, but no node may end. The control lacks that cell."""
    with BackedUp("access_notes") as cluster:
        cluster.do("/", "join", {"player": "ada"})
        file = cluster.backup("/player:ada")
        header = with_root(next(records_of(file)), "/player:ada", "/player:new")
        cells = b"".join(sized(key) + sized(b"") + b"\1" for key in [EXISTS] + ([] if control else [FOLLOW_UP]))
        chunk = [{"context": "/player:new", "exists": True, "sleeps": True, "cells": cells}]
        write_backup(file, [header, pack({"chunk": chunk}), pack({"trailer": {"contexts": 1, "bytes": len(cells)}})])
        code, said = cluster.command("restore", file)
        require(not control or code == 0, f"the sound file was refused: {said}")
        ends, reason, deadline = 0, "", time.monotonic() + 30
        while time.monotonic() < deadline:
            for node in cluster.nodes:
                if not cluster.is_running(node):
                    ends, reason = ends + 1, (cluster.folder / f"n{node}.log").read_text().splitlines()[-1]
                    cluster.start(node)
            time.sleep(0.5)
        return ends == 0, f"`loom restore` gave {code}; in 30 s nodes ended and were restarted {ends} times. {reason}"
