"""Short records of requests and faults, with `apps/record_world.rs`."""

import contextlib
import json

import lab

FLAGS = ["--disk-mib", "512", "--memory-mib", "512"]


def run(cluster, to, program, event="run"):
    return cluster.do(to, event, {"id": "", "program": json.dumps(program)})


def world(size=1, flags=(), **options):
    return lab.Cluster("record_world", size, (size - 1) // 2, [*FLAGS, *flags], **options)


@contextlib.contextmanager
def slow_flushes(ms, flags=()):
    """A node each of whose flushes takes so long, until the file `slow` is removed."""

    def slow(cluster, _):
        return cluster.slow_disk("fdatasync", cluster.folder / "slow", ms)

    with lab.Cluster("clients_app", 1, 0, [*FLAGS, *flags], slow) as cluster:
        cluster.do("/", "total")
        (cluster.folder / "slow").touch()
        yield cluster
