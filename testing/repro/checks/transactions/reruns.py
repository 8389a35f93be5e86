"""Events that are run again, large upgrades, and a player whose calls have stopped nodes."""

import contextlib
import random
import signal
import threading
import time

import marks
from lab import CommandedCluster, Socket, check, is_ok, outcome, poll, require

REGION, CHEST = "/region:r", "/region:r/chest:c"


class World(CommandedCluster):
    """Nodes of "rerun_world". Unless it is `founded`, they have only met, as a restore wants them."""

    def __init__(self, size=3, memory_mib=3072, founded=True, variables=None):
        self.variables, self.founded = dict(variables or {}), founded
        flags = ["--memory-mib", str(memory_mib), "--disk-mib", "4096"]
        super().__init__("rerun_world", size, size // 2, flags, lambda cluster, _: cluster.variables)
        self.peer_ports += 0 if founded else 50

    def address(self, node):
        return self.host, self.peer_ports - 100 + node

    def _found(self):
        if self.founded:
            return super()._found()
        self.start_all()
        require(poll(lambda: len(self.status(0).get("nodes", [])) == len(self.nodes), 30), "the nodes did not meet")

    def deploy(self, growth):
        self.variables = {"BUILD": "new", "GROWTH": str(growth)}
        self.stop_all()
        self.start_all()
        self.await_health()

    def panics(self):
        logs = [self.log(node) for node in self.nodes]
        return [log[log.index(it) :][:200] for log in logs for it in ("panicked", "restarts itself") if it in log]


@contextlib.contextmanager
def repeating(*works):
    stop = threading.Event()

    def repeat(work):
        while not stop.is_set():
            work()

    threads = [threading.Thread(target=repeat, args=[work], daemon=True) for work in works]
    [each.start() for each in threads]
    try:
        yield
    finally:
        stop.set()
        [each.join() for each in threads]


@check
def rerun_ranges_of_passing_pages(control):
    """rerun-1. A region reads the last item of each of its chests, which don't all fit in memory, and then writes a
    cell that other events keep locking. It must get its answer, and no node may panic. The control has no other events.

    Cause: `Run::let_pages_go` left the ranges of the evicted pages in `Run::ranges`, and the job then claimed them."""
    with World(memory_mib=128) as world:
        for region in "rs":
            world.do("/", "open", {"region": region, "chest": "c"})
        root = world.where("/")
        world.pin(REGION, (root + 1) % 3)
        world.pin("/region:s", (root + 2) % 3)
        for chest in range(300):
            world.do(REGION, "open", {"chest": f"c{chest}"})
            world.do(f"{CHEST}{chest}", "fill", {"first": 0, "count": 100, "bytes": 4000})
        legs = [["r", "c", 1, 0, 0], ["s", "c", 1, 30, 0]]
        with repeating(*[lambda: world.call("/", "pay", {"legs": legs}, limit=5)] * (0 if control else 3)):
            counts = [outcome(world.call(REGION, "take_stock", limit=15)) for _ in range(12) if not world.panics()]
        return counts == [30_000] * 12 and not world.panics(), f"{counts}; {world.panics()}"


@check
def rerun_poisoned_player_is_forbidden(control):
    """rerun-2. Two of a player's calls hang. It may get `unavailable` for a while, but its subscriptions and mirrors
    must not be `forbidden`, which ends them for good. In the control only one call hangs.

    Cause: `Guarded::may_subscribe` and `may_mirror` took the player's quarantine for the rule's answer."""
    with World(size=1) as world:
        token = world.token("ada")
        for number in range(1, 2 if control else 3):
            world.call("/", "hang", {"number": number}, token=token, limit=5)
            require(poll(lambda n=number: world.log(0).count("restarts itself") == n, 20), "the node did not restart")
            time.sleep(1)
            world.await_health()
        codes = []
        for message in ({"op": "subscribe", "context": "/"}, {"op": "mirror", "id": 1, "context": "/"}):
            with Socket(world, 0, token, "json") as socket:
                answer = socket.ask(message)
                codes.append(answer.get("error", answer).get("code") or answer["op"])
        return not {"forbidden", "bad_request"} & set(codes), f"a subscription and a mirror get {codes}"


def fill_chest(world, count, size):
    world.do("/", "open", {"region": "r", "chest": "c"})
    for first in range(0, count, count // 20):
        world.do(CHEST, "fill", {"first": first, "count": count // 20, "bytes": size})


@check
def rerun_upgrade_outgrows_a_restore(control):
    """rerun-3. An upgrade takes a context from 112 MB to 280 MB. If that is allowed, its backup must be restorable.
    If it is not, the old build must read the context again. In the control it grows to 168 MB.

    Cause: a large upgrade had no bound on the state that it leaves, and a restore has one."""
    growth = 3 if control else 7
    with World(size=1) as world:
        fill_chest(world, 28_000, 4000)
        world.deploy(growth)
        reply = world.call(CHEST, "weigh", timeout=60, limit=60)
        if not control and "STATE_BYTES" in str(reply):
            world.deploy(1)
            weight = outcome(world.call(CHEST, "weigh", timeout=60, limit=60))
            return weight == [28_000, 4000], f"the upgrade is rejected, and a smaller one gives {weight}"
        require(outcome(reply) == [28_000, 4000 * growth], f"the upgrade: {reply}")
        code, said = world.command("backup", world.folder / "backup", limit=100)
        require(code == 0, said)
        with World(size=1, founded=False, variables=world.variables) as restored:
            code, said = restored.command("restore", world.folder / "backup", "--tolerate", "0", limit=100)
            weight = code == 0 and outcome(restored.call(CHEST, "weigh", timeout=30))
            return weight == outcome(reply), f"{weight}; {said[-300:]}"


def upgrade_as_callee(count, size, callers):
    with World() as world:
        world.do("/", "open", {"region": "r", "chest": "c"})
        world.pin(REGION, 0)
        world.pin(CHEST, 1)
        fill_chest(world, count, size)
        world.deploy(1)
        began, weights = time.monotonic(), []

        def weigh():
            weights.append(outcome(world.call(REGION, "weigh", {"chest": "c"}, timeout=60, limit=60)))

        with repeating(*[weigh] * callers):
            poll(lambda: weights, 70)
        took = time.monotonic() - began
        if "no outcome" not in weights:
            world.stop(1, signal.SIGKILL)
            weigh()
            world.start(1)
            world.await_health()
            world.pin(CHEST, 2)
            weigh()
        wrong = [weight for weight in weights if weight != [count, size]]
        runs = sum(world.log(node).count("is still running") for node in world.nodes)
        return not wrong and not world.panics(), f"{took:.0f} s, {runs} warnings; wrong: {wrong[:3]}; {world.panics()}"


@check
def rerun_large_callee_is_upgraded(control):
    """Eight clients ask a region for a chest of 128 MB on another node, which is due for an upgrade. The chest then
    fails over, and moves. The control has one client."""
    return upgrade_as_callee(800_000, 145, 1 if control else 8)


@check
@marks.slow
def rerun_nested_calls_end(control):
    """Payments go from the root through regions to chests, over three nodes, some slow and some with large results.
    Nodes are paused and killed, and chests move. Every payment must end, and each chest's receipts must be numbered
    without a gap or a repeat. The control has no faults."""
    chests = [(region, chest) for region in "rs" for chest in "ab"]
    paths = {it: "/region:{}/chest:{}".format(*it) for it in chests}
    receipts, doubts, waits = {it: [] for it in chests}, [], []
    with World() as world:
        for number, (region, chest) in enumerate(chests):
            world.do("/", "open", {"region": region, "chest": chest})
            world.pin(f"/region:{region}", 1 + number // 2)
            world.http(0, "/v1/move", {"context": paths[region, chest], "node": f"n{(2 + number) % 3}"})

        def pay():
            picked, coins, began = random.choices(chests, k=2), random.randrange(1, 999), time.monotonic()
            ms, size = random.choice([(0, 0)] * 30 + [(40, 0), (400, 0), (0, 4_000_000)])
            legs = [[*picked[0], coins, 0, 0], [*picked[1], -coins, ms, size]]
            reply = world.call("/", "pay", {"legs": legs}, node=random.randrange(3), limit=60)
            waits.append(time.monotonic() - began)
            if not is_ok(reply):
                return doubts.append(reply)
            for it, receipt in zip(picked, reply["ok"], strict=True):
                receipts[it].append(receipt)

        def tip():
            it, args = random.choice(chests), {"coins": random.randrange(1, 999, 2), "ms": 0, "bytes": 0}
            reply = world.call(paths[it], "pay", args, node=random.randrange(3), limit=60)
            receipts[it].append(reply["ok"][0]) if is_ok(reply) else doubts.append(reply)

        def harm():
            time.sleep(random.uniform(0.5, 2))
            node, fault = random.randrange(3), random.choice(["pause", "pause", "kill", "move"])
            if fault == "pause":
                world.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(random.uniform(0.2, 1.5))
                world.processes[node].send_signal(signal.SIGCONT)
            elif fault == "kill":
                world.stop(node, signal.SIGKILL)
                world.start(node)
                time.sleep(2)
            else:
                world.http(node, "/v1/move", {"context": paths[random.choice(chests)], "node": f"n{node}"})

        with repeating(*[pay] * 4, tip, tip):
            end = time.monotonic() + 45
            while time.monotonic() < end:
                time.sleep(1) if control else harm()
        balances = {it: world.do(paths[it], "balance") for it in chests}
        is_numbered = all(sorted(receipts[it]) == list(range(1, balances[it][1] + 1)) for it in chests)
        is_whole = is_numbered and sum(coins for coins, _ in balances.values()) == 0
        figure = f"{len(waits)} payments, the longest in {max(waits):.1f} s; whole: {is_whole}; {doubts[:3]}"
        return is_whole and not doubts and not world.panics(), f"{figure}; {world.panics()}"
