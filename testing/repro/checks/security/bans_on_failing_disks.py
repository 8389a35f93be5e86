"""Bans that are made while disks fail, with `shims/diskfault.c`."""

import errno
import random
import time

import marks
from lab import check, require
from seeds import seed_of_run
from support.faulty_disks import ALWAYS, OPEN, RENAME, SYNC, WRITE, FaultyCluster


@check
@marks.slow
def confirmed_bans_outlast_failing_disks(control):
    """K248, P147. In each of eight rounds some calls to one, two or all three disks fail while subjects are banned and
    let in again, and then all nodes lose power. Every change that got 200 must hold at every node once the cluster is
    whole. In the control no call fails."""
    draw, wanted, counts, wrong, failed = random.Random(seed_of_run()), {}, {}, [], 0
    with FaultyCluster("--disk-mib", "512", size=3, tolerate=1) as cluster:
        cluster.do("/", "open", {"shelf": "s"})
        for turn in range(8):
            calls, error = [[SYNC], [WRITE], [RENAME], [OPEN]][turn % 4], draw.choice([errno.EIO, errno.ENOSPC])
            for node in [] if control else draw.sample(cluster.nodes, draw.choice([1, 2, 3, 3])):
                cluster.rule(
                    node, calls, "", error, draw.choice([2, ALWAYS]), draw.randrange(4), evicts=calls == [SYNC]
                )
            for number in range(8):
                banned = [it for it, is_banned in wanted.items() if is_banned]
                subject, bans = (
                    (draw.choice(banned), False) if banned and draw.random() < 0.25 else (f"eve{turn}-{number}", True)
                )
                node = draw.choice(cluster.nodes)
                known = cluster.http(node, f"/v1/bans?subject={subject}", timeout=1)[1]
                change = {"subject": subject, "version": known.get("version")}
                code, _ = cluster.http(node, "/v1/bans" if bans else "/v1/bans/lift", change, timeout=1.5)
                counts[code] = counts.get(code, 0) + 1
                wanted[subject] = bans if code == 200 else None
            failed += sum(map(cluster.hits, cluster.nodes))
            cluster.kill(list(cluster.nodes), draw)
            cluster.start_all()
            cluster.await_health()
            time.sleep(1)
            for node in cluster.nodes:
                for subject, is_banned in wanted.items():
                    call = {"to": "/", "event": "open", "args": {"shelf": "s"}}
                    code = cluster.http(node, "/v1/call", call, cluster.token(subject))[0]
                    if is_banned is not None and (code == 401) != is_banned:
                        wrong.append((turn, node, subject, is_banned, code))
    require(counts.get(200), f"no ban was confirmed: {counts}")
    return not wrong, f"{failed} calls to disks failed; the changes got {counts}; not as confirmed: {wrong[:5]}"
