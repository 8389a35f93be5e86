"""Known bugs that had no test, with `apps/restore_world.rs`. Each docstring begins with the bug's id."""

import contextlib
import hashlib
import hmac
import http.client
import json
import signal
import time

from lab import Socket, check, is_ok, now_ms, outcome, poll, require
from support.backup_world import scratch
from support.restore_world import Game
from support.s3_server import KEYS, point_at, s3_server


@check
def restore_known_result_meets_namesake(control):
    """K13. A pet changes owner during its task's first try, which takes 2 s, and another pet takes its path. Later
    tries take 30 s. The first try's result must reach the pet within 10 s. In the control the path stays empty."""
    with Game() as game:
        a, b = game.town("east", "a"), game.town("east", "b")
        game.do(a, "adopt", {"pet": "rex"})
        game.do(f"{a}/pet:rex", "book")
        time.sleep(0.5)
        game.do("/", "travel", {"pet": "rex", "from": a, "to": b})
        game.do(a, "adopt", {"pet": "fido" if control else "rex"})
        number = poll(lambda: game.do(f"{b}/pet:rex", "groomer"), 10)
    return number == 1, f"it got the result of try {number}" if number else "the first try's result never came"


@check
def restore_known_retry_with_new_role(control):
    """K14. Ada's call is applied. Her next token has another role, and she retries the call with it. It must be applied
    once. In the control the new token has the same role."""
    with Game() as game:
        town, call = game.town("east", "a"), {"client": "phone", "seq": 1, "at": now_ms()}
        game.do(town, "donate", token=game.token("ada", "player"), **call)
        reply = game.call(town, "donate", token=game.token("ada", "player" if control else "server"), **call)
        coins = game.do(town, "balance")
    return coins == 1, f"the retry got `{outcome(reply)}`, and the call was applied {coins} times"


@check
def restore_known_retry_without_null(control):
    """K17. A call with a `null` argument is applied. Its retry leaves that argument out, and is dated anew. It must get
    the first outcome. In the control the retry is dated anew, but keeps the `null`."""
    with Game() as game:
        town, call = game.town("east", "a"), {"client": "phone", "seq": 1}
        game.do(town, "donate", {"note": None}, **call)
        time.sleep(0.1)
        reply = game.call(town, "donate", {"note": None} if control else {}, **call)
        coins = game.do(town, "balance")
    return is_ok(reply) and coins == 1, f"the retry got `{outcome(reply)}`, and the call was applied {coins} times"


@check
def restore_known_deep_keys_are_null(control):
    """K18. A visible value has maps as keys of maps, twelve deep. A mirror in JSON must show it, or end with an error,
    and must not show `null`. In the control they are two deep."""
    with Game() as game:
        town = game.town("east", "a")
        game.do(town, "build_maze", {"is_deep": not control})
        with Socket(game, 0, game.server, "json") as client:
            message = client.ask({"op": "mirror", "id": 1, "context": town})
    text = json.dumps(message)
    return message["op"] == "error" or "maze" in text and "null" not in text, f"the mirror began with {text[:100]}"


@check
def restore_known_missing_while_loading(control):
    """K19. A deleted region with 400 large pets is restored in place, and the command is paused once the region answers
    `unavailable`. The last pet must not answer as missing, and a follow-up to it must arrive once the restore has
    ended. In the control both are sent after the end."""
    with Game() as game:
        town, other, file = game.town("east", "a"), game.town("west", "b"), game.folder / "east"
        for first in range(100, 500, 50):
            game.do(town, "breed", {"first": first, "count": 50, "bytes": 200_000})
        game.must("backup", file, "--context", "/region:east")
        game.do("/", "raze", {"region": "east"})
        command, pet = game.spawn("restore", file), f"{town}/pet:499"
        try:
            if control:
                command.wait(60)
            else:

                def has_region():
                    return game.call("/region:east", "loom.restore.probe", token=game.operator).get("ok")

                require(poll(has_region, 30, 0.002), "the restore did not begin")
                command.send_signal(signal.SIGSTOP)
            answer = outcome(game.call(pet, "balance", limit=2))
            game.do(other, "feed_pet", {"pet": pet, "coins": 7})
            time.sleep(1)
            command.send_signal(signal.SIGCONT)
            require(command.wait(60) == 0, command.stdout.read())
        finally:
            command.kill()
        coins = poll(lambda: game.do(pet, "balance"), 8) or 0
        letters = [letter["code"] for letter in game.listed("dead-letters")]
    return (
        answer != "no_such_context" and coins == 7,
        f"the call got `{answer}`, {coins} of 7 coins arrived, dead letters {letters}",
    )


@check
def restore_known_dead_letter_comes_back(control):
    """K22. Ada pays 7 coins to Bob, who has no account yet, and her region is backed up with the dead letter. Bob signs
    up elsewhere, and it is retried. Her region is deleted and restored, and its dead letters are retried. Bob must have
    7 coins. In the control the backup is taken after the first retry."""
    with Game() as game:
        a, b, file = game.town("east", "a"), game.town("west", "b"), game.folder / "east"
        game.do("/", "sign_up", {"town": a, "name": "ada", "coins": 10})
        game.do(f"{a}/account:ada", "pay", {"to": "bob", "coins": 7})
        require(poll(lambda: game.listed("dead-letters"), 10), "no dead letter was kept")
        game.must("backup", file, "--context", "/region:east")
        game.do("/", "sign_up", {"town": b, "name": "bob", "coins": 0})
        game.must("dead-letters", "retry", "--from", "/region:east")
        require(poll(lambda: game.do(f"{b}/account:bob", "balance"), 10), "the retry did not arrive")
        time.sleep(1)
        if control:
            game.must("backup", file, "--context", "/region:east", "--force")
        game.do("/", "raze", {"region": "east"})
        game.must("restore", file)
        game.loom("dead-letters", "retry", "--from", "/region:east")
        time.sleep(2)
        ada, bob = game.do(f"{a}/account:ada", "balance"), game.do(f"{b}/account:bob", "balance")
    return (ada, bob) == (3, 7), f"Ada paid {10 - ada} coins, and Bob got {bob}"


@check
def restore_known_check_moves_into_handler(control):
    """K33. A deploy moves the check of `withdraw` from `allow` into the handler. Ada's account is on an old node, and a
    stranger calls it through a new one. He must get nothing. In the control he calls through an old node."""
    with Game(3, 1, flags=["--no-balancing"]) as game:
        town = game.town("east", "a")
        game.do("/", "sign_up", {"town": town, "name": "ada", "coins": 500})
        game.pin("/region:east", 1)
        game.restart(2, "checked")
        require(game.where(f"{town}/account:ada") == 1, "the account has left the old node")
        reply = game.call(f"{town}/account:ada", "withdraw", token=game.token("mallory"), node=0 if control else 2)
        coins = game.do(f"{town}/account:ada", "balance")
    return coins == 500, f"the stranger got `{outcome(reply)}`, and Ada has {coins} of 500 coins"


def is_ban_kept(control, by_backup):
    with scratch() as folder:
        with Game() as old:
            town = old.town("east", "a")
            old.must("ban", "mallory")
            require(not is_ok(old.call(town, "donate", token=old.token("mallory"))), "the ban did not take effect")
            old.save(folder / "world", by_backup)
        with Game(founded=False) as new:
            require(*new.restore(folder / "world"))
            if control:
                new.must("ban", "mallory")
            new.do(town, "donate", token=new.token("ada"))
            reply = new.call(town, "donate", token=new.token("mallory"))
    return not is_ok(reply), "the banned player's call " + (
        "was applied" if is_ok(reply) else f"got `{outcome(reply)}`"
    )


@check
def restore_known_ban_is_not_backed_up(control):
    """K45. A player is banned, and the world is backed up and restored. He must still be refused. In the control he is
    banned again."""
    return is_ban_kept(control, by_backup=True)


@check
def restore_known_ban_is_not_rescued(control):
    """K45. The same with a rescue, though the disks have the ban."""
    return is_ban_kept(control, by_backup=False)


def ask_s3(port, method, path, body=b""):
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": f"127.0.0.1:{port}", "x-amz-content-sha256": digest, "x-amz-date": now}
    scope, names = [now[:8], "test", "s3", "aws4_request"], ";".join(headers)
    request = "\n".join([method, path, "", *(f"{name}:{value}" for name, value in headers.items()), "", names, digest])
    signature = ("AWS4" + KEYS["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [
        *scope,
        "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()]),
    ]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    credential = "/".join([KEYS["AWS_ACCESS_KEY_ID"], *scope])
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, Signature={signature.hex()}"
    )
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        require(response.status == 200, f"{method} {path} gave {response.status}")
        return response.read()


@check
def restore_known_s3_series_is_damaged(control):
    """K151. A backup goes to S3, and its object is replaced by one with a flipped bit. The next backup succeeds, so it
    must be restorable. In the control the object is replaced by itself. `$LOOM_WEED` names SeaweedFS's program."""
    with s3_server() as port:
        point_at(port)
        with Game() as old:
            town = old.town("east", "a")
            old.do(town, "breed", {"first": 0, "count": 20, "bytes": 1000})
            path = json.loads(old.must("backup", "--to", "s3://backups/world", "--json"))["file"].removeprefix("s3:/")
            stored = bytearray(ask_s3(port, "GET", path))
            stored[len(stored) // 2] ^= not control
            ask_s3(port, "PUT", path, bytes(stored))
            old.do(town, "donate")
            succeeded, said = old.loom("backup", "--to", "s3://backups/world")
        if not succeeded:
            return not control, f"the second backup failed: {said[:200]}"
        with Game(founded=False) as new:
            restored, said = new.restore("s3://backups/world")
            return restored and new.do(town, "balance") == 1, f"the second backup succeeded; then: {said[:300]}"
