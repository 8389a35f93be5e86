"""Bans and rules are kept by most of the root shard's nodes, outside its log. A node that has lost its disk must not
count among them."""

import shutil
import signal
import time

import marks
from lab import Cluster, check, poll, require

RULE = {"target": "/room:1", "place": "with_owner"}


def lists_after_a_lost_disk(control, size, is_rewound):
    """A ban and a rule are answered while a minority is down. Then one of their keepers returns without them, as does
    that minority, while the other keepers are down. The lists must have both, or be refused. In the control that keeper
    has its disk."""
    with Cluster("record_world", size, size // 2) as cluster:
        keepers, away = range(size // 2 + 1), range(size // 2 + 1, size)
        if is_rewound:
            cluster.stop(0)
            shutil.copytree(cluster.data(0), cluster.folder / "old")
            cluster.start(0)
            cluster.await_health()
        for node in away:
            cluster.stop(node, signal.SIGKILL)
        for path, body in ("/v1/bans", {"subject": "eve"}), ("/v1/rules", RULE):
            require(poll(lambda path=path, body=body: cluster.http(0, path, body)[0] == 200, 30), f"{path} failed")
        for node in keepers:
            cluster.stop(node, signal.SIGKILL)
        if not control:
            shutil.rmtree(cluster.data(0))
            if is_rewound:
                (cluster.folder / "old").rename(cluster.data(0))
        for node in (0, *away):
            cluster.start(node)
        answers, until = [], time.monotonic() + 10
        while len(answers) < 2 and time.monotonic() < until:
            asked = (cluster.http(0, f"/v1/{name}") + (name,) for name in ("bans", "rules"))
            answers += [body[name] for code, body, name in asked if code == 200]
            time.sleep(0.1)
        return all(answers), f"the lists that were given: {answers}"


@check
def tally_keeper_is_wiped(control):
    return lists_after_a_lost_disk(control, 5, is_rewound=False)


@check
def tally_keeper_is_rewound(control):
    return lists_after_a_lost_disk(control, 3, is_rewound=True)


def root_of(cluster, node):
    status = cluster.status(node)
    return next((shard for shard in status.get("shards", []) if shard["id"] == status["root_shard"]), {})


def numbers(names):
    return [int(name[1:]) for name in names]


def bans_at(cluster, node):
    """None if the node gives no list within ten seconds."""
    answer = poll(lambda: (answer := cluster.http(node, "/v1/bans"))[0] == 200 and answer, 10)
    return answer and [ban["subject"] for ban in answer[1]["bans"]]


@check
@marks.needs_old_programs
def tally_keeper_of_old_answers(control):
    """A follower of the root shard is paused until it has been replaced. Another is killed, and `eve` is banned. Those
    two then run while all others are paused. They must not pass for most keepers: their list would lack `eve`, and a
    ban that they answer is lost with the disk of one member. In the control the second follower is only paused, and so
    knows who the keepers are."""
    with Cluster("record_world", 4, 1) as cluster:

        def send(how, nodes):
            for node in nodes:
                cluster.processes[node].send_signal(how)

        root = root_of(cluster, 0)
        leader = int(root["leader"][1:])
        former, member = (node for node in numbers(root["copies"]) if node != leader)
        others = [node for node in cluster.nodes if node not in (former, member)]

        def is_replaced():
            views = [(cluster.status(node).get("tolerates"), root_of(cluster, node)) for node in (leader, member)]
            return all(tolerates == 1 and f"n{former}" not in root["copies"] for tolerates, root in views)

        send(signal.SIGSTOP, [former])
        require(poll(is_replaced, 60), "the paused node was not replaced")
        time.sleep(1)  # The member saves its directory.
        send(signal.SIGSTOP, [member]) if control else cluster.stop(member, signal.SIGKILL)
        require(poll(lambda: cluster.http(leader, "/v1/bans", {"subject": "eve"})[0] == 200, 30), "no ban")
        send(signal.SIGSTOP, others)
        send(signal.SIGCONT, [member]) if control else cluster.start(member)
        send(signal.SIGCONT, [former])
        early = bans_at(cluster, former)
        code = cluster.http(former, "/v1/bans", {"subject": "mallory"})[0]
        for node in (former, member):
            cluster.stop(node, signal.SIGKILL)
        shutil.rmtree(cluster.data(member))
        send(signal.SIGCONT, others)
        cluster.start(member)
        cluster.await_health()
        late = bans_at(cluster, leader)
        holds = (early is None or "eve" in early) and (code != 200 or "mallory" in late)
        return (
            holds,
            f"the two listed {early}, and answered a ban of mallory with {code}; the whole cluster lists {late}",
        )
