"""Sets a node's clock wrong."""

import struct


def shift_file(cluster, node):
    return cluster.folder / f"clock{node}"


def shift_clock(cluster, node, seconds):
    with open(shift_file(cluster, node), "r+b") as file:
        file.write(struct.pack("q", seconds))


def environment(cluster, node):
    if not shift_file(cluster, node).exists():
        shift_file(cluster, node).write_bytes(bytes(8))
    return {"LD_PRELOAD": cluster.program.parent / "clockshift.so", "SHIFT_FILE": shift_file(cluster, node)}
