"""A shard's preferred leader is paused for a moment, and when it comes back each read of its disk takes 40 s. It is only a follower by
then, and four sound replicas are there. No event may wait 10 s. In the control its disk is sound."""

import signal
import time

import marks
from lab import Cluster, check, is_ok, poll, require

ZONE = "/zone:z"


@check
@marks.timed
def raft_reads_hang(control):
    def environment(cluster, node):
        return cluster.slow_disk("pread64", cluster.folder / f"slow{node}", 40_000)

    # The flag only brings checkpoints forward.
    with Cluster("raft_big", flags=["--pending-mib", "1"], environment=environment) as cluster:
        cluster.do("/", "open", {"zone": "z"})
        cluster.pin(ZONE, 0)
        for vault in range(8):
            cluster.do(ZONE, "fill", {"vault": f"v{vault}", "kib": 256, "seed": vault})
        time.sleep(2)
        cluster.processes[0].send_signal(signal.SIGSTOP)
        require(poll(lambda: is_ok(cluster.call(ZONE, "step", node=1, limit=1, timeout=1)), 10), "no failover")
        if not control:
            (cluster.folder / "slow0").touch()
        cluster.processes[0].send_signal(signal.SIGCONT)

        longest, end = 0, time.monotonic() + 15
        while time.monotonic() < end:
            began = time.monotonic()
            reply = cluster.call(ZONE, "step", node=1, limit=30)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.05)
        is_alive = bool(cluster.status(0))
    figure = f"the longest wait was {longest:.1f} s" + ("" if is_ok(reply) else ", with no outcome")
    return longest < 10, figure + f"; the slow node {'answers' if is_alive else 'does not answer'} `status`"
