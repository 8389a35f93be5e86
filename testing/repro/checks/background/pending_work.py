"""Parcels, tasks, follow-ups, dead letters, counters and the directory of names."""

import time

import marks
from lab import Socket, check, is_ok, now_ms, outcome, poll, require
from support.features_world import World, answer

EAST, WEST, ABROAD = "/region:eu/town:east", "/region:eu/town:west", "/region:us/town:main"


@check
def features_dropped_parcel(control):
    """An event detaches Ada, who has coins and a running task, and goes on after the other town has refused her. That
    event may be rejected. If she is deleted instead, her task must be parked and her name freed, as for a deletion.
    In the control the event passes the refusal on."""
    with World() as cluster:
        ada = cluster.open_account(EAST, "ada", 100)
        cluster.do("/", "found", {"region": "eu", "town": "west"})
        cluster.do(WEST, "set_full")
        cluster.do(ada, "buy", {"coins": 10, "ms": 2000})
        require(poll(cluster.tries, 5), "the task was not tried")
        reply = cluster.call("/", "travel" if control else "try_travel", {"name": "ada", "from": EAST, "to": WEST})
        time.sleep(4)
        reports = cluster.do("/", "audit")
        if reports:
            return reports[0]["coins"] == 100, f"the event: {answer(reply)}; Ada has {reports[0]['coins']} of 100 coins"
        parked, is_free = len(cluster.listed("tasks")), cluster.can_sign_up(EAST, "ada")
    figure = f"the event: {answer(reply)}; Ada and her coins are gone, {parked} tasks are parked, her name is {'free' if is_free else 'taken'}"
    return parked == 1 and is_free, figure


@check
def features_restless_task(control):
    """A task's try takes 1.5 s and succeeds, and its context changes owner twice a second. In the control it rests."""
    with World() as cluster:
        cluster.open_account(EAST, "ada", 100)
        cluster.do("/", "found", {"region": "eu", "town": "west"})
        cluster.do(f"{EAST}/account:ada", "buy", {"coins": 10, "ms": 1500})
        here, there = EAST, WEST
        for _ in range(40):
            time.sleep(0.5)
            if not control:
                cluster.do("/", "travel", {"name": "ada", "from": here, "to": there})
                here, there = there, here
            if has_result := cluster.coins(f"{here}/account:ada") == 100:
                break
        tries = len(cluster.tries())
    return has_result, f"{'a' if has_result else 'no'} result after {tries} tries"


@check
def features_blocking_task(control):
    """Four tries of one kind block their threads for 30 s, with a timeout of 1 s. A task of another kind, which takes
    10 ms, must finish within 10 s. In the control they block for 10 ms."""
    with World() as cluster:
        ada = cluster.open_account(EAST, "ada", 100)
        for _ in range(4):
            cluster.do(EAST, "start_blocking", {"ms": 10 if control else 30_000})
            time.sleep(0.1)
        cluster.do(ada, "buy", {"coins": 10, "ms": 10})
        has_result = poll(lambda: cluster.coins(ada) == 100, 10)
        tries = len(cluster.tries())
    return bool(has_result), f"the other task has {'a' if has_result else 'no'} result, after {tries} tries"


@check
@marks.open_bug("features-13")
def shown_blocked_tries_keep_their_places(control):
    """features-13. All 64 tries of a kind block their threads for an hour, and have timed out. The next of that kind must
    get to run. In the control they block for 10 ms."""
    with World() as cluster:
        cluster.open_account(EAST, "ada")
        for _ in range(64):
            cluster.do(EAST, "start_blocking", {"ms": 10 if control else 3_600_000})

        def is_kept_out():
            cluster.do(EAST, "start_blocking", {"ms": 0})
            return "still block their threads" in cluster.log(0)

        has_failed = poll(is_kept_out, 20, step=1)
    return not has_failed, f"later tries {'found no place' if has_failed else 'ran'}"


@check
@marks.timed
def features_slow_disk_follow_ups(control):
    """Each flush takes 300 ms longer, and calls are still answered. Twenty follow-ups are sent, one by one, to a context
    on another node. All must have arrived 20 s after the last. In the control a flush takes 20 ms longer."""

    def environment(cluster, node):
        return cluster.slow_disk("fdatasync,fsync", cluster.folder / "slow", 20 if control else 300)

    with World(size=3, tolerate=1, environment=environment) as cluster:
        ada, bob = cluster.open_account(EAST, "ada", 20), cluster.open_account(ABROAD, "bob")
        cluster.pin("/region:eu", 1), cluster.pin("/region:us", 2)
        terms, longest = cluster.terms(), 0
        (cluster.folder / "slow").touch()
        for _ in range(20):
            began = time.monotonic()
            cluster.do(ada, "pay_slowly", {"to": bob, "count": 1, "rounds": 0})
            longest = max(longest, time.monotonic() - began)
        poll(lambda: cluster.coins(bob) == 20, 20, step=1)
        arrived, new_terms = cluster.coins(bob), cluster.terms() - terms
    return arrived == 20, f"{arrived} of 20 arrived; the slowest call took {longest:.1f} s, and there were {new_terms} new terms"


@check
def features_full_of_dead_letters(control):
    """One player posts 5,000 letters of 4 KB to nobody, through a town that all share. Afterwards another must be able
    to post one, and an account to leave the town. In the control the letters are for Ada."""
    with World() as cluster:
        cluster.open_account(EAST, "ada")
        cluster.do("/", "found", {"region": "eu", "town": "west"})
        letter = {"op": "call", "client": "m", "to": EAST, "event": "post"}
        letter["args"] = {"to": "ada" if control else "nobody", "text": "x" * 4000}
        began = time.monotonic()
        with Socket(cluster, 0, cluster.token("mallory"), "json", timeout=30) as mallory:
            for first in range(1, 5000, 50):
                mallory.send([letter | {"seq": seq, "ack": first - 1, "at": now_ms()} for seq in range(first, first + 50)])
                answered = 0
                while answered < 50:
                    answered += sum("seq" in message for message in mallory.read())
                time.sleep(0.1)
        took = time.monotonic() - began
        time.sleep(2)
        posting = cluster.call(EAST, "post", {"to": "ada", "text": "hello"}, token=cluster.token("bob"))
        leaving = cluster.call("/", "travel", {"name": "ada", "from": EAST, "to": WEST})
    return is_ok(posting) and is_ok(leaving), f"after {took:.0f} s of that, another's letter: {answer(posting)}; leaving the town: {answer(leaving)}"


@check
def features_counter_wraps(control):
    """A player adds the greatest `i64` to a counter, and then 1. A timer that reads it may not wait for another build, and
    once the 1 is taken off, an event must read it again. In the control the player adds 0."""
    with World() as cluster:
        cluster.do("/", "found", {"region": "eu", "town": "east"})
        for amount in (2**63 - 1, 0 if control else 1):
            cluster.do(EAST, "add_score", {"amount": amount}, token=cluster.token("mallory"))
        cluster.do(EAST, "look_later")
        time.sleep(3)
        waits = cluster.http(0, "/v1/waits")[1]["waits"]
        cluster.do(EAST, "add_score", {"amount": -1})
        reply = cluster.call(EAST, "look")
    return is_ok(reply) and not waits, f"reading it: {outcome(reply)}; a timer that reads it {'is postponed' if waits else 'has run'}"


@check
def features_retry_by_name(control):
    """A letter to Bob by name becomes a dead letter. He is deleted, and signs up again elsewhere. A retry "counts as sent
    at that time", so it must reach him. In the control he signs up where he was."""
    with World() as cluster:
        ada, bob = cluster.open_account(EAST, "ada"), cluster.open_account(WEST, "bob")
        cluster.do(bob, "set_closed", {"is_closed": True})
        cluster.do(ada, "write", {"to": "bob", "text": "hello"})
        require(poll(lambda: cluster.listed("dead-letters"), 10), "no dead letter was kept")
        cluster.do(WEST, "expel", {"name": "bob"})
        town = WEST if control else EAST
        require(cluster.can_sign_up(town, "bob"), "the name was not freed")
        cluster.must("dead-letters", "retry", "--from", "/")
        poll(lambda: cluster.coins(f"{town}/account:bob"), 10)
        time.sleep(2)  # For a second copy.
        letters, dead = cluster.coins(f"{town}/account:bob"), [letter["code"] for letter in cluster.listed("dead-letters")]
    return letters == 1, f"Bob has read {letters} letters; dead letters: {dead}"


@check
def features_forged_relisting(control):
    """A server, which is no operator, sends the directory's own method to a made-up address. Ada's name must stay taken.
    In the control it sends nothing."""
    with World() as cluster:
        ada = cluster.open_account(EAST, "ada")
        cluster.do("/", "found", {"region": "eu", "town": "west"})
        reply = None if control else cluster.call("/x:y/loom.names:0", "loom.relist", {"from": ada, "to": None})
        cluster.can_sign_up(WEST, "ada", limit=2)
        paths = [report["path"] for report in cluster.do("/", "audit")]
    return len(paths) == 1, f"`loom.relist`: {'not sent' if control else answer(reply)}; accounts: {' '.join(paths)}"
