"""What a node logs when it wakes from a pause, and finds that it no longer leads."""

import os
import signal
import threading
import time

import marks
from lab import Cluster, check, require

ROUNDS = 30
ALARM = "a shard's pages hold something that can't be read"


@check
@marks.slow
@marks.open_bug("studio-3")
def paused_leader_logs_no_damage(control):
    """Guilds on four nodes keep sending letters to names that nobody has. The node that has the root, and so the
    directory of names, is stopped for a second, again and again. No disk is touched, so no node may log that its pages
    can't be read. In the control no node is stopped."""
    with Cluster("guild_post") as cluster:
        others = [node for node in cluster.nodes if node != cluster.where("/")]
        for node in others:
            cluster.do("/", "open", {"name": f"g{node}"})
            cluster.pin(f"/guild:g{node}", node)
        done = threading.Event()

        def write(node):
            while not done.wait(0.02):
                letters = [[os.urandom(6).hex(), 1, False] for _ in range(10)]
                cluster.call(f"/guild:g{node}", "pay", {"letters": letters}, node=node, limit=2)

        def alarms():
            return sum(cluster.log(node).count(ALARM) for node in cluster.nodes)

        writers = [threading.Thread(target=write, args=(node,), daemon=True) for node in others]
        for writer in writers:
            writer.start()
        rounds = 0
        while rounds < ROUNDS and not alarms():
            rounds += 1
            leader = cluster.processes[cluster.where("/")]
            if not control:
                leader.send_signal(signal.SIGSTOP)
            time.sleep(1)
            leader.send_signal(signal.SIGCONT)
            time.sleep(0.7)
        done.set()
        for writer in writers:
            writer.join()
        require(all(map(cluster.is_running, cluster.nodes)), "a node has ended")
        count = alarms()
    return count == 0, f"{count} errors about unreadable pages in {rounds} rounds"
