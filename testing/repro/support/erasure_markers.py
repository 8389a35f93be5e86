"""Searches nodes' files for markers that should be erased."""

import collections
import contextlib
import ctypes
import os
import random
import re
import string

ZSTANDARD = b"\x28\xb5\x2f\xfd"


class Markers:
    """Each is 28 random capitals, which LZ4 leaves whole where they first occur in a block."""

    def __init__(self):
        self.kinds, self.parts = {}, {}
        self.zstd = ctypes.CDLL("libzstd.so.1")
        self.zstd.ZSTD_findFrameCompressedSize.restype = self.zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
        self.buffer = ctypes.create_string_buffer(1 << 20)

    def new(self, kind):
        marker = "".join(random.choices(string.ascii_uppercase, k=28))
        self.kinds[marker] = kind
        self.parts |= {marker[at : at + 10].encode(): marker for at in range(19)}
        return marker

    def _within(self, data):
        runs = set(re.findall(rb"[A-Z]{10,}", data))
        return {self.parts.get(run[at : at + 10]) for run in runs for at in range(len(run) - 9)} - {None}

    def _in_file(self, data):
        found, size = self._within(data), ctypes.c_size_t
        for match in re.finditer(re.escape(ZSTANDARD), data):
            rest = data[match.start() : match.start() + (1 << 18)]
            if (length := self.zstd.ZSTD_findFrameCompressedSize(rest, size(len(rest)))) > 0:
                if (length := self.zstd.ZSTD_decompress(self.buffer, size(1 << 20), rest, size(length))) > 0:
                    found |= self._within(ctypes.string_at(self.buffer, length))
        return found

    def on_disks(self, cluster):
        """The files of running nodes that have each marker."""
        files = collections.defaultdict(list)
        for node in cluster.processes:
            for folder, _, names in os.walk(cluster.data(node)):
                for name in names:
                    with contextlib.suppress(FileNotFoundError), open(os.path.join(folder, name), "rb") as file:
                        for marker in self._in_file(file.read()):
                            files[marker].append(os.path.relpath(file.name, cluster.folder))
        return files

    def summary(self, cluster):
        return dict(collections.Counter(self.kinds[marker] for marker in self.on_disks(cluster)))
