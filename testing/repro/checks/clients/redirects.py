"""Calls that a client sends on to where their target is."""

import json
import subprocess
import time

import marks
from lab import check, require
from support.attending_drivers import SHIMS, Client, addresses_of, cluster_of, languages, told
from support.client_drivers import Proxy, for_each

CALLS, DEADLINE_S, OUTAGE_S = 20, 1, 5


@check
@marks.timed
def libs_named_deadline(control):
    """A client without a network makes 20 calls to `hero:NAME`, each with a deadline of 1 s. The network is back after
    5 s, so all must be given up, and none applied. In the control the target is the hero's path."""
    with cluster_of() as cluster:
        cluster.do("/", "open", {"zone": "a"})

        def play(language):
            path = f"/zone:a/hero:{language}"
            cluster.do("/", "spawn", {"zone": "/zone:a", "hero": language})
            to = path if control else f"hero:{language}"
            with Proxy(cluster.address(0)) as proxy, Client(language, cluster, [proxy.address]) as client:
                require(told(client.ask("call", "warm", to=to, event="look")) == "ok", "an ordinary call failed")
                proxy.is_down = True
                proxy.cut()
                time.sleep(0.5)
                made = time.monotonic()
                for n in range(CALLS):
                    client.do(
                        "call", f"c{n}", to=to, event="step", args={"who": "ada", "n": n}, deadline_ms=DEADLINE_S * 1000
                    )
                time.sleep(OUTAGE_S)
                proxy.is_down = False
                reports = [client.report(f"c{n}", 20) for n in range(CALLS)]
                require(all(reports), "a call had no outcome")
                return cluster.do(path, "look"), max(it["at"] for it in reports) - made

        results = for_each(play, languages())
    figure = "; ".join(
        f"{name}: {n} of {CALLS} applied, the last outcome after {s:.1f} s" for name, (n, s) in results.items()
    )
    return not any(applied for applied, _ in results.values()), figure


@check
def libs_following_arguments(control):
    """A TypeScript program fills one object with the arguments of three calls in turn, as it may with `call`. It sends
    them by `callFollowing` to a hero that has changed owner. Each must be applied as it was made. In the control each
    has its own object."""
    languages("typescript")
    with cluster_of() as cluster:
        for zone in "ab":
            cluster.do("/", "open", {"zone": zone})
        cluster.do("/", "spawn", {"zone": "/zone:a", "hero": "ada"})
        cluster.do("/", "travel", {"hero": "ada", "to": "/zone:b"})
        options = {
            "address": addresses_of(cluster)[0],
            "ca": (cluster.folder / "keys/ca.pem").read_text(),
            "token": cluster.server,
        }
        options |= {"to": "/zone:a/hero:ada", "reuses": not control}
        done = subprocess.run(
            ["node", SHIMS / "libs_following.mjs", json.dumps(options)], capture_output=True, text=True, timeout=30
        )
        require(done.returncode == 0, done.stderr)
        view = json.loads(done.stdout)
    return view == {
        "count": 3,
        "last": {"ada": 0, "bob": 1, "cyd": 2},
    }, f"after steps of ada, bob and cyd, the hero has {view}"
