"""What an operator's commands get wrong about parked tasks, and about a backup's bans."""

from concurrent.futures import ThreadPoolExecutor

from lab import CommandedCluster, Socket, check, is_ok, now_ms, poll, require
from support.backup_world import scratch
from support.boat_world import Provider, harbour, launch, sell


def must(cluster: CommandedCluster, *arguments: object) -> str:
    code, said = cluster.command(*map(str, arguments))
    require(code == 0, said)
    return str(said)


@check
def later_discard_misses_a_tasks_twin(control: bool) -> tuple[bool, str]:
    """later-1. `loom tasks discard --from /` discards every parked task, or fails.

    A boat with a parked task is sold after a backup. Both players are deleted, and the seller is restored. So the task
    is parked at two addresses, under one key. In the control the boat is not sold."""
    with harbour() as cluster, Provider(lambda _: "never again") as provider:

        def parked() -> int:
            return len(cluster.http(0, "/v1/tasks?context=/")[1]["tasks"])

        file = cluster.folder / "world"
        cluster.do(launch(cluster, "ada", "tern"), "refit", {"provider": provider.address, "order": "mast"})
        require(poll(parked, 10), "the task was not parked")
        must(cluster, "backup", file)
        sell(cluster, "tern", "ada" if control else "bob")
        for player in ("ada", "bob"):
            cluster.do("/", "expel", {"player": player})
        must(cluster, "restore", file, "--context", "/player:ada")
        before = parked()
        code, said = cluster.command("tasks", "discard", "--from", "/", "--yes")
        left = parked()
    return code != 0 or left == 0, f"{left} of {before} tasks are left; the command exits with {code}: {said}"


@check
def later_copy_of_a_copy_lacks_bans(control: bool) -> tuple[bool, str]:
    """later-2. docs/recovery.md: a backup's bans are in force before anything is loaded, also for a subtree.

    A world is restored, and that cluster's backup is restored into a third. The third then gets a new player from a
    later backup of the first, which bans Mallory. It must refuse her. In the control the third begins empty."""
    with scratch() as folder:
        with harbour() as first:
            launch(first, "ada", "tern")
            must(first, "backup", folder / "early")
            boat = launch(first, "bob", "gull")
            must(first, "ban", "mallory")
            must(first, "backup", folder / "late")
        with harbour() as second:
            must(second, "restore", folder / "early")
            must(second, "backup", folder / "copy")
        with harbour() as third:
            if not control:
                must(third, "restore", folder / "copy")
            said = must(third, "restore", folder / "late", "--context", "/player:bob", "--yes")
            is_served = is_ok(third.call(boat, "look", token=third.token("mallory")))
    return not is_served, f"Mallory is {'served' if is_served else 'refused'}; the command said: {said[:70]}"


@check
def later_retry_fails_for_a_strangers_trade(control: bool) -> tuple[bool, str]:
    """later-3. `loom tasks retry --from /player:ada` retries Ada's parked tasks, and succeeds.

    Nothing of hers changes owner. Two others keep trading a boat that has a parked task. In the control it has none."""
    with harbour() as cluster, Provider(lambda _: "never again") as provider:
        order = {"provider": provider.address, "order": "mast"}
        own, traded = launch(cluster, "ada", "tern"), launch(cluster, "0", "gull")
        cluster.do("/", "sign_up", {"player": "1"})
        boats = [own] * 300 + [traded] * (not control)
        with ThreadPoolExecutor(4) as pool, Socket(cluster, 0, cluster.server, "json") as trader:
            list(pool.map(lambda boat: cluster.do(boat, "refit", order), boats))
            require(poll(lambda: len(provider.tries) >= len(boats), 20), "not every task was tried")
            retry, seq = pool.submit(cluster.command, "tasks", "retry", "--from", "/player:ada"), 0
            while not retry.done():
                seq += 1
                sale = {"to": "/", "event": "sell", "args": {"boat": "gull", "to": f"/player:{seq % 2}"}}
                reply = trader.ask({"op": "call", "client": "trader", "seq": seq, "at": now_ms(), **sale})
                require(is_ok(reply), f"a sale failed: {reply}")
            code, said = retry.result()
    return code == 0, f"amid {seq} sales the command exits with {code}: {said}"
