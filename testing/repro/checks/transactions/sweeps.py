"""Sweeps take turns at their coordinator. Each must still end (P23), and wait for no shard that it does not need."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import Cluster, check, is_ok, poll, require

OWNER = "/node:o"
ADD = [{"Add": 1}]
SWEEP = [{"Each": ADD}]


def run(cluster, ops, limit=20, event="run"):
    """How long the event took, or None if it had no outcome."""
    began = time.monotonic()
    reply = cluster.call(OWNER, event, {"ops": ops, "padding": 0}, limit=limit)
    return round(time.monotonic() - began, 2) if is_ok(reply) else None


def plant(cluster, places):
    """The owner is on n0, and each child on the node that `places` gives it."""
    cluster.do("/", "plant", {"name": "o"})
    require(run(cluster, [{"Create": name} for name in places]) is not None, "the children were not made")
    for path, node in {OWNER: 0, **{f"{OWNER}/node:{name}": node for name, node in places.items()}}.items():
        body = {"context": path, "node": f"n{node}"}
        require(poll(lambda body=body: cluster.http(0, "/v1/move", body)[0] == 200, 30), "a context did not move")


def long_sweep(cluster):
    """An event that adds to eight children at once, and then makes 800 calls to them, one after another."""
    plant(cluster, {f"c{n}": 1 + n % 2 for n in range(8)})
    return SWEEP + [{"Child": [f"c{n % 8}", ADD]} for n in range(800)]


@check
@marks.timed
def assent_long_sweeps_never_end(control):
    """Three clients each send one sweep of about a second to an idle cluster. They don't conflict, and all must end
    within 20 s. The control has two."""
    with Cluster("engine_model", 3, 1, ["--no-balancing"]) as cluster, ThreadPoolExecutor() as pool:
        ops = long_sweep(cluster)
        alone = run(cluster, ops)
        times = list(pool.map(lambda _: run(cluster, ops), range(2 if control else 3)))
    return None not in times, f"one alone took {alone} s, and together they took {times}"


@check
@marks.timed
def assent_short_sweeps_starve_a_long_one(control):
    """One client sends a short sweep five times a second. Another's long one, which conflicts with none of them, must
    end within 20 s. In the control the first client calls only one child."""
    with Cluster("engine_model", 3, 1, ["--no-balancing"]) as cluster, ThreadPoolExecutor() as pool:
        long, short = pool.submit(run, cluster, long_sweep(cluster)), []
        while not long.done():
            short.append(run(cluster, [{"Child": ["c0", ADD]}] if control else SWEEP))
            time.sleep(0.2)
    return long.result() is not None, f"the long sweep took {long.result()} s, beside {len(short)} short events"


@check
@marks.timed
def assent_sweep_waits_for_a_shard_of_others(control):
    """With `tolerate` 0, a node with one child dies. Twenty events a second tell that child and 20 others. An event
    that tells only the others must end within 2 s. In the control no node dies."""
    with Cluster("engine_model", 3, 0, ["--no-balancing"]) as cluster, ThreadPoolExecutor(200) as pool:
        victim = 1 if cluster.where("/") == 2 else 2
        places = {f"c{n}": 3 - victim for n in range(20)} | {"far": victim}
        plant(cluster, places)
        tell_all, stop = [{"Tell": [name, ADD]} for name in places], threading.Event()
        if not control:
            cluster.stop(victim, signal.SIGKILL)

        def send():
            while not stop.wait(0.05):
                pool.submit(run, cluster, tell_all, 4)

        sender = pool.submit(send)
        time.sleep(3)
        times = [run(cluster, tell_all[:-1], 10) for _ in range(3)]
        stop.set()
        sender.result()
    return all(took is not None and took < 2 for took in times), f"events that need only living nodes took {times}"


@check
@marks.timed
def assent_sweeps_amid_moves_and_faults(control):
    """Twelve clients sweep without a pause: some add, some conflict and some read snapshots. Their home moves, and
    nodes are paused and killed. None may wait for 10 s, and each addition counts once. The control has no faults."""
    kinds = [("run", SWEEP), ("run", [{"Each": [*ADD, "Sum"]}]), ("look", [{"Each": ["Sum"]}])]
    with Cluster("engine_model", 3, 1, ["--no-balancing"]) as cluster, ThreadPoolExecutor(12) as pool:
        plant(cluster, {f"c{n}": n % 3 for n in range(15)})
        stop, ended, moves = threading.Event(), [], 0

        def send(event, ops):
            while not stop.is_set():
                ended.append((event, run(cluster, ops, 10, event)))

        senders = [pool.submit(send, *kind) for kind in kinds * 4]
        try:
            for step in range(12):
                time.sleep(0.7)
                if control:
                    continue
                moves += cluster.http(0, "/v1/move", {"context": OWNER, "node": f"n{step % 3}"})[0] == 200
                if step % 4 == 1:
                    cluster.processes[step % 3].send_signal(signal.SIGSTOP)
                    time.sleep(1.5)
                    cluster.processes[step % 3].send_signal(signal.SIGCONT)
                elif step % 4 == 3:
                    cluster.stop(step % 3, signal.SIGKILL)
                    cluster.start(step % 3)
                cluster.await_health()
        finally:
            stop.set()
        for sender in senders:
            sender.result()
        sums = set(cluster.do(OWNER, "look", {"ops": kinds[2][1], "padding": 0})[0])
    added, times = sum(event == "run" for event, _ in ended), [took for _, took in ended]
    figure = f"{len(times)} sweeps, {moves} moves, {times.count(None)} without an outcome"
    figure += f", the longest other took {max(filter(None, times))} s; {added} additions gave {sums}"
    return None not in times and sums == {added}, figure


@check
@marks.timed
def assent_burst_of_sweeps(control):
    """An otherwise idle cluster gets 100 sweeps a second for 6 s, and all conflict. None may wait for 10 s. The
    control ends after 0.3 s."""
    count = 30 if control else 600
    with Cluster("engine_model", 3, 1, ["--no-balancing"]) as cluster, ThreadPoolExecutor(count) as pool:
        plant(cluster, {f"c{n}": 1 + n % 2 for n in range(8)})

        def send(number):
            time.sleep(number / 100)
            return run(cluster, [{"Each": [*ADD, "Sum"]}], 10)

        times = list(pool.map(send, range(count)))
    return None not in times, f"{times.count(None)} had no outcome, and one took {max(filter(None, times))} s"
