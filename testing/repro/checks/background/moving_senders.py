"""Senders that change owner while their follow-ups are under way. With `apps/record_world.rs`."""

import os
import signal
import time
from pathlib import Path

import lab
import marks
from lab import check, poll, require
from support.record_world import FLAGS, LEAVE, NAMESAKE, NEW, OLD, RETURN, facts, open_world, run


def arrivals(cluster):
    """When each follow-up has run, in Unix ms."""
    records = cluster.do("/loom.feed:notes", "loom.feed.read", {"consumer": "check"})["records"]
    return {each["data"]["id"]: each["data"]["now"] for each in records if each["data"]["sort"] == "mail"}


@check
def twin_restless_sender(control):
    """While its receiver's node pauses for 100 ms, `x` sends a follow-up, changes owner seven times, and sends
    another. That must come right after the first, and wait for no timeout. In the control `x` changes owner once."""
    with lab.Cluster("record_world", 3, 1, FLAGS) as cluster:
        open_world(cluster)
        away = (cluster.where("/") + 1) % 3
        cluster.pin("/room:c", away)
        gaps = []
        for n in range(5):
            first = ["at", OLD, [["send", "/room:c", f"first {n}", []]], 0]
            second = ["at", NEW, [["send", "/room:c", f"second {n}", []]], 0]
            cluster.processes[away].send_signal(signal.SIGSTOP)
            run(cluster, "/", first, LEAVE, *[RETURN, LEAVE] * (0 if control else 3), second)
            time.sleep(0.1)
            cluster.processes[away].send_signal(signal.SIGCONT)
            require(poll(lambda n=n: f"second {n}" in arrivals(cluster), 20), "a follow-up did not arrive")
            times = arrivals(cluster)
            gaps.append(times[f"second {n}"] - times[f"first {n}"])
            run(cluster, "/", RETURN)
        return min(gaps) >= 0 and sorted(gaps)[2] < 200, f"the second follow-ups came {gaps} ms after the first"


def through_an_upgrade(is_old, steps):
    """`x` has two follow-ups for a node that is down, and the first will be rejected. The nodes start again with this
    build, and `x` changes owner before the receiver is back. Gives the background events that have run.

    If `is_old`, the nodes begin with `$OLD_PROGRAMS`, which holds the programs of commit 6e0c0c2c."""
    require(old := os.environ.get("OLD_PROGRAMS"), "set OLD_PROGRAMS to a folder with programs of commit 6e0c0c2c")
    cluster = lab.Cluster("record_world", 2, 0, FLAGS)
    program = cluster.program
    cluster.program = Path(old) / program.name if is_old else program
    with cluster:
        open_world(cluster)
        home = cluster.where("/")
        cluster.pin("/room:c", 1 - home)
        cluster.stop(1 - home, signal.SIGKILL)
        run(cluster, OLD, ["send", "/room:c", "payment", [["fail"]]], ["send", "/room:c", "first", []])
        cluster.stop(home, signal.SIGKILL)
        cluster.program = program
        cluster.start(home)
        run(cluster, "/", LEAVE)
        run(cluster, "/", *steps, ["at", NEW, [["send", "/room:c", "second", []]], 0])
        time.sleep(3)
        cluster.start(1 - home)
        require(poll(lambda: len(arrivals(cluster)) == 2 and facts(cluster, "back"), 30), "a follow-up did not end")
        return list(arrivals(cluster)), facts(cluster, "back")


@check
@marks.needs_old_programs
def twin_old_report_at_namesake(control):
    """The report of a follow-up that the earlier release stored must pass a namesake that has come since the upgrade.
    In the control this build stores the follow-up."""
    _, ran_at = through_an_upgrade(not control, [["at", "/room:a", [NAMESAKE], 0]])
    return ran_at == [NEW], f"the sender is at {NEW}. `#[on_rejected]` ran at {ran_at}"


@check
@marks.needs_old_programs
def twin_old_follow_up_overtaken(control):
    """A follow-up that the earlier release stored must come before the one that its sender sends after a change of
    owner. In the control this build stores both."""
    order, _ = through_an_upgrade(not control, [])
    return order == ["first", "second"], f"they came in the order {order}"
