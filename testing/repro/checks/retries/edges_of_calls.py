"""Known issues and limits of calls and their values. The check of a bug fails while that is open."""

import threading

import lab
import marks
from lab import check, now_ms, outcome, require
from support.client_drivers import Driver, Proxy, told
from support.recorded_faults import FLAGS, run, slow_flushes, world
from support.sent_programs import program


def count_after_a_retry(subject, role, later_ms):
    """Ada adds one as a player, and the call is sent again."""
    at = now_ms()
    with lab.Cluster("clients_app", 1, 0, FLAGS) as cluster:
        cluster.do("/", "add", token=cluster.token("ada"), client="phone", at=at)
        cluster.do("/", "add", token=cluster.token(subject, role), client="phone", at=at + later_ms)
        return cluster.do("/", "total")


@check
def shown_retry_by_another_subject(control):
    """P33. A call whose token has another subject is another caller's, and is applied although it has the same id. In
    the control it has the same subject, and is a retry."""
    total = count_after_a_retry("ada" if control else "ada-2", "player", 0)
    return total == (1 if control else 2), f"{total} calls were applied"


@check
def shown_retry_in_another_role_dated_anew(control):
    """P33. So is one that has another role and a new date. In the control only the date is new."""
    total = count_after_a_retry("ada", "player" if control else "server", 1)
    return total == (1 if control else 2), f"{total} calls were applied"


@check
def shown_id_reused_at_another_home(control):
    """P28. A call to another room under a used id is a call of its own. Each of the two is applied once, and the retry
    of each gets its own outcome. In the control it is the same room, and the second gets `expired`."""
    with world() as cluster:
        run(cluster, "/", [["create", "room", name, []] for name in "ab"])
        calls = [("/room:a", program(["add", 1])), ("/room:a" if control else "/room:b", program(["add", 2]))]
        at = now_ms()
        replies = [cluster.call(to, "run", args, client="phone", at=at) for to, args in calls * 2]
        sums = [int(run(cluster, f"/room:{name}", [["sum"]])) for name in "ab"]
    got = [reply.get("stamp") or outcome(reply) for reply in replies]
    is_second_right = got[1] == "expired" if control else "ok" in replies[1] and got[1] != got[0]
    is_right = is_second_right and got[:2] == got[2:] and sums == [1, 0 if control else 2]
    return (is_right, f"the two calls and their retries got {got}, and the rooms hold {sums}")


def call_during_a_slow_flush(has_id):
    """A flush takes 15 s. The call must not both be applied and get an error."""
    with slow_flushes(15_000) as cluster:
        call = {"to": "/", "event": "add", "args": {}}
        call |= {"client": "phone", "seq": 1, "at": now_ms()} if has_id else {}
        (recovery := threading.Timer(10, (cluster.folder / "slow").unlink)).start()
        code, reply = cluster.http(0, "/v1/call", call, cluster.server, timeout=40)
        recovery.join()
        require(code, "the node did not answer")
        got = outcome(cluster.call(**call) if has_id else reply)
        total = cluster.do("/", "total")
    return (got == 1) == (total == 1), f"the call got {got!r}, and was applied {total} times"


@check
@marks.timed
def shown_call_without_an_id(control):
    """K140. An HTTP call without an id waits for a slow flush. In the control it has an id, and is retried."""
    return call_during_a_slow_flush(control)


@check
@marks.open_bug("flush-1")
def shown_slow_flushes_starve_retries(control):
    """flush-1. Every flush takes 15 s. A call that is retried must get its outcome within 50 s. In the control a flush
    takes 1 s."""
    with slow_flushes(1000 if control else 15_000) as cluster:
        got = outcome(cluster.call("/", "add", limit=50))
    return got == 1, f"the call got {got!r}"


@check
def shown_typescript_drops_a_zeros_sign(control):
    """clients-13. `-0` must reach a handler with its sign. The control sends -1."""
    sent = -1.0 if control else -0.0
    with (
        lab.Cluster("forms_world", 1, 0, FLAGS) as cluster,
        Proxy(cluster.address(0)) as proxy,
        Driver("typescript", cluster, [proxy], [cluster.server]) as client,
    ):
        args = {"choice": {"t": "Single", "c": sent}}
        require(cluster.do("/", "choose", args) == f"Single({sent})", "the node drops the sign itself")
        client.do("call", "choice", event="choose", args=args)
        report = client.report("choice", 15)
        require(told(report) == "ok", f"the call got {told(report)}")
    return report["ok"] == f"Single({sent})", f"{sent} reached the handler as {report['ok']}"


@check
@marks.open_bug("types-6")
def shown_wide_number_before_its_tag(control):
    """types-6. A number of over 64 bits must be taken before its adjacent tag. In the control the tag comes first."""
    choice = {"t": "Wide", "c": 2**70} if control else {"c": 2**70, "t": "Wide"}
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        got = outcome(cluster.call("/", "choose", {"choice": choice}))
    return got == f"Wide({2**70})", f"the call got {got}"
