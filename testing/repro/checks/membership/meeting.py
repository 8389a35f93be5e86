"""Founding once, and finding each other again."""

import contextlib
import signal
import socket
import threading
import time

import marks
from lab import check, outcome, poll, require
from support.cluster_rig import Rig


@check
def cluster_init_twice(control):
    """Ten machines in two places, with a seed in each. `init` goes to a node in each place while the two can't reach each
    other (here: one half is paused). At most one may found a cluster. In the control there are three seeds."""
    east, west = range(5), range(5, 10)
    seeds = [0, 1, 5] if control else [0, 5]
    with Rig(10, founders=0, settings={node: {"seeds": seeds} for node in range(10)}) as rig:
        rig.start_some(*east)
        rig.await_meeting(east)
        first, _ = rig.http(4, "/v1/init", {}, timeout=30)
        rig.signal(signal.SIGSTOP, *east)
        rig.start_some(*west)
        rig.await_meeting(west)
        second, _ = rig.http(9, "/v1/init", {}, timeout=30)
        rig.signal(signal.SIGCONT, *east)
        if [first, second] != [200, 200]:
            return True, f"`init` got {first} and {second}"
        time.sleep(10)
        running = [node for node in rig.nodes if rig.is_running(node)]
        ready = {status["cluster"] for status in map(rig.status, running) if status.get("ready")}
        created = [rig.ask(node, "/", "open_bank", {"bank": "a"}) for node in (4, 9)]
        gold = [rig.ask(node, "/bank:a", "deposit", {"gold": 1}) for node in (4, 9)]
        return False, (
            f"both `init`s got 200; 10 s after the halves could talk, {len(running)} nodes run and {len(ready)} clusters are ready; "
            f"two deposits of 1 at /bank:a returned {gold}"
        )


def forward(listener, target):
    """Passes each connection on, until the listener is closed."""

    def pump(source, sink):
        with contextlib.suppress(OSError), source:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    with contextlib.suppress(OSError):
        while True:
            near, _ = listener.accept()
            far = socket.create_connection(target)
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()


@check
@marks.slow
def cluster_new_addresses(control):
    """All five machines reboot with new addresses, and each has all five as seeds. For the first seconds the seeds' names in one zone
    don't lead to the other (here: they lead to a relay that starts late). Then all must find each other. In the control the
    addresses stay."""
    with Rig() as rig, contextlib.ExitStack() as stack:
        rig.do("/", "open_bank", {"bank": "a"})
        rig.do("/bank:a", "deposit", {"gold": 7})
        rig.kill(*rig.nodes)
        if not control:
            rig.peer_ports += 20
        for node in rig.nodes:
            seeds = [seed if (seed < 2) == (node < 2) else f"{rig.host}:{23300 + seed}" for seed in rig.nodes]
            rig.settings[node] |= {"witness": f"rebooted{node}", "seeds": seeds}
        rig.start_all()
        rig.await_meeting([0, 1])
        rig.await_meeting([2, 3, 4])
        time.sleep(2)
        for node in rig.nodes:
            listener = stack.enter_context(socket.create_server((rig.host, 23300 + node)))
            threading.Thread(target=forward, args=(listener, (rig.host, rig.peer_ports + node)), daemon=True).start()
        began = time.monotonic()
        met = poll(lambda: all(len(rig.sees_up(node)) == 5 for node in rig.nodes), 45)
        waited, gold = time.monotonic() - began, rig.ask(0, "/bank:a", "gold")
        views = f"n0 sees {sorted(rig.sees_up(0))} and n4 sees {sorted(rig.sees_up(4))}"
        return bool(met) and gold == 7, f"{waited:.0f} s after every seed could be reached, {views}; a read got {gold}"


@check
def cluster_one_link_is_down(control):
    """Of eight nodes, two can't reach each other, and all other links work. An event whose two contexts are on those two must still
    end within 20 s, at some node. In the control the link between two other nodes is down."""
    with Rig(8, allows_faults=True) as rig:
        rig.do("/", "open_bank", {"bank": "a"})
        rig.do("/bank:a", "deposit", {"gold": 7})
        root = rig.place("/")[1]
        bank, *others = (node for node in rig.nodes if node != root)
        rig.move("/bank:a", bank)
        ends = others[:2] if control else [root, bank]
        require(rig.http(ends[0], "/v1/faults", {"cut": [f"n{ends[1]}"]})[0] == 200, "the link was not cut")
        time.sleep(20)
        began = time.monotonic()
        total = outcome(rig.call("/", "total", limit=20, timeout=3))
        waited, status = time.monotonic() - began, rig.status(others[-1])
        return total == 7, f"20 s after the cut, the event got {total} in {waited:.0f} s; `ready` is {status['ready']} and `tolerates` {status['tolerates']}"
