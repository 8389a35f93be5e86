"""A cell that 7a0581c4 has taken from a hand-made backup, and that the upgrade can't read."""

import struct
import zlib

import marks
from lab import check, is_ok, outcome, require, sized
from support.previous_release import Previous

EXISTS, JOURNEY = b"\0\1", b"\0\x10"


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


def rewrite(file, cells):
    """Makes Ada's backup that of `/player:new`, with just these cells."""
    data = file.read_bytes()
    header = data[16 : 16 + struct.unpack_from("<I", data, 12)[0]].replace(b"/player:ada", b"/player:new")
    chunk = [{"context": "/player:new", "exists": True, "sleeps": False, "cells": cells}]
    out, checksum = data[:12], zlib.crc32(data[:12])
    for record in header, pack({"chunk": chunk}), pack({"trailer": {"contexts": 1, "bytes": len(cells)}}):
        framed = struct.pack("<I", len(record)) + record
        checksum = zlib.crc32(framed, checksum)
        out += framed + struct.pack("<I", checksum)
    file.write_bytes(out)


@check
@marks.needs_old_programs
@marks.open_bug("lead-6")
def one_garbled_cell_stops_the_upgrade(control):
    """K283, P134. 7a0581c4 restores one player from a hand-made backup in which one of Loom's own cells is garbled,
    and goes on serving Ada. After the upgrade Ada must be served too. The control lacks that cell."""
    with Previous("access_notes", size=1, tolerate=0) as cluster:
        setting, file = {"name": "gold", "value": "1"}, cluster.folder / "ada.backup"
        cluster.do("/", "join", {"player": "ada"})
        require(cluster.command("backup", file, "--context", "/player:ada")[0] == 0, "no backup was taken")
        cells = [(EXISTS, b"")] + [(JOURNEY, b"\xff")] * (not control)
        rewrite(file, b"".join(sized(key) + sized(value) + b"\1" for key, value in cells))
        code, said = cluster.command("restore", file, "--yes")
        require(code == 0, f"the file was refused: {said}")
        cluster.do("/player:ada", "set", setting)
        cluster.upgrade()
        reply = cluster.call("/player:ada", "set", setting, limit=20)
        errors = [line for line in cluster.log(0).splitlines() if "ERROR" in line]
        advice = cluster.status(0).get("advice")
    return is_ok(
        reply
    ), f"Ada's call got {outcome(reply)}; {len(errors)} errors, such as {errors[:1]}; advice: {advice}"
