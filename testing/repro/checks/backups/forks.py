"""A fork of a world with every feature in use, with `apps/restore_world.rs`."""

import json
import time

from lab import check, is_ok, now_ms, poll
from support.backup_world import offline, stored_fields
from support.restore_world import Fork, Game


@check
def restore_fork_has_everything(control):
    """A fork must have its original's names, timer, task, dead letter, retry record, ban and rule. A rescue that is
    given the original's directories and one of the fork's must give the original's world. In the control it is given
    only the original's."""
    with Game(3, 1) as old:
        a, b, call = old.town("east", "a"), old.town("west", "b"), {"client": "phone", "seq": 1, "at": now_ms()}
        old.pin("/region:east", 2)
        old.do("/", "sign_up", {"town": a, "name": "ada", "coins": 10})
        old.do("/", "sign_up", {"town": b, "name": "bob", "coins": 0})
        old.do(f"{a}/account:ada", "pay", {"to": "nobody", "coins": 1})
        old.do(a, "donate", **call)
        old.must("ban", "mallory")
        old.do(a, "adopt", {"pet": "rex"})
        old.do(a, "loom.attend")
        old.do(f"{a}/pet:rex", "book")
        old.do(f"{a}/account:ada", "pay_later", {"to": "bob", "coins": 7, "ms": 5000})
        old.stop_all()
        with Fork(old) as fork:
            fork.do(a, "donate", **call)
            held = {
                "timer": poll(lambda: fork.do(f"{b}/account:bob", "balance"), 10) == 7,
                "task": poll(lambda: fork.do(f"{a}/pet:rex", "groomer"), 40),
                "visit": poll(lambda: not fork.do(a, "present") and not fork.do("/", "players_online"), 10),
                "ban": not is_ok(fork.call(a, "donate", token=fork.token("mallory"))),
                "retry record": fork.do(a, "balance") == 1,
                "dead letter": len(fork.listed("dead-letters")) == 1,
                "rule": "/region:east" in json.dumps(fork.http(0, "/v1/rules")[1]),
            }
            for _ in range(50):
                fork.do(a, "donate")
            time.sleep(1)
            fork.stop_all()
            disks = [*map(old.data, old.nodes), *([] if control else [fork.data(2)])]
            code, _ = offline("rescue", old.folder / "world", *disks)
            held["rescue"] = code == 0 and stored_fields(a, old.folder / "world")["coins"] == 1
    return all(
        held.values()
    ), f"of {len(held)} things, these are wrong: {[name for name, holds in held.items() if not holds]}"
