"""Follow-ups that were sent seconds before a namesake came, on a shard whose clock an outage has left behind.

With `apps/record_world.rs`. In the controls that shard has had no outage, or has caught up with another's clock.
"""

import signal
import threading
import time

import lab
from lab import check, poll
from support.record_world import FLAGS, NAMESAKE, facts, open_world, run

OLD, NEW = "/room:a/room:x/room:x", "/room:a/room:y/room:x"


def with_slow_disk(cluster, node):
    return cluster.slow_disk("fdatasync", cluster.folder / f"slow{node}", 200)


def spread_world(cluster):
    """Gives the nodes of the root, of the sender `/room:c`, and of the receiver. All requests then go to the first."""
    open_world(cluster)
    run(cluster, "/room:a", ["create", "room", "y", []], ["at", "/room:x", [NAMESAKE], 0])
    root, sender, receiver = ((cluster.where("/") + n) % 3 for n in range(3))
    poll(lambda: len(facts(cluster, "call")) == 3, 10)
    for path, node in (("/loom.feed:notes", root), ("/room:c", sender), ("/room:a", receiver)):
        cluster.pin(path, node)
    http = cluster.http
    cluster.http = lambda _, *request, **options: http(root, *request, **options)
    return root, sender, receiver


@check
def tally_namesake_after_a_late_resolution(control):
    """The receiver's node has once been down for 5 s. An event of the root has `/room:c` send a follow-up to `x`, and
    is answered. The node of `/room:c` pauses before it hears of that. A second later `x` changes owner, and a new `x`
    takes its place. The follow-up must go after the first. The root's slow disk only makes time for the signal."""
    with lab.Cluster("record_world", 3, 0, FLAGS, with_slow_disk) as cluster:
        root, sender, receiver = spread_world(cluster)
        if not control:
            cluster.stop(receiver, signal.SIGKILL)
            time.sleep(5)
            cluster.start(receiver)
            run(cluster, "/room:a", event="ask")
        (slow := cluster.folder / f"slow{root}").touch()
        threading.Timer(0.12, cluster.processes[sender].send_signal, [signal.SIGSTOP]).start()
        run(cluster, "/", ["at", "/room:c", [["send", OLD, "gift", []]], 0])
        slow.unlink()
        time.sleep(1)
        run(cluster, "/room:a", ["move", "/room:x", "room", "x", "/room:y", [], 0], ["at", "/room:x", [NAMESAKE], 0])
        cluster.processes[sender].send_signal(signal.SIGCONT)
        ran_at = poll(lambda: facts(cluster, "mail"), 15)
        return ran_at == [NEW], f"its receiver is at {NEW}, and it ran at {ran_at}"


@check
def tally_namesake_after_a_move(control):
    """While the node of `x` is down, `/room:c` sends it a follow-up, and is moved to a node that is then killed. `x`
    comes back and is deleted. Its owner is moved to where `/room:c` was, and makes a new `x`. That must get nothing."""
    with lab.Cluster("record_world", 3, 0, FLAGS) as cluster:
        root, away, receiver = spread_world(cluster)
        cluster.pin("/room:c", root)
        cluster.stop(receiver, signal.SIGKILL)
        time.sleep(5)
        run(cluster, "/room:c", ["send", OLD, "gift", []])
        cluster.pin("/room:c", away)
        cluster.stop(away, signal.SIGKILL)
        cluster.start(receiver)
        if control:
            run(cluster, "/", ["at", "/room:a", [["blind", 1]], 0])
        run(cluster, "/room:a/room:x", ["delete", "room", "x"])
        cluster.pin("/room:a", root)
        run(cluster, "/room:a/room:x", NAMESAKE)
        cluster.start(away)
        poll(lambda: facts(cluster, "mail") or facts(cluster, "back"), 15)
        ran_at, back = facts(cluster, "mail"), facts(cluster, "back")
        return back == ["/room:c"], f"its receiver was deleted. It ran at {ran_at}, and came back to {back}"
