"""A Rust call by name that outlives its client's handle, and a subscriber that returns after a long time."""

import subprocess
import time

import lab
import marks
from lab import check, require
from support.attending_drivers import Client, addresses_of, cluster_of, languages, told
from support.client_drivers import Proxy, for_each


def act(cluster, verb):
    command = [cluster.program, verb, addresses_of(cluster)[0], cluster.folder / "keys/ca.pem", cluster.server]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    require(done.returncode == 0, done.stderr)
    return done.stdout.strip()


@check
def bind_answer_by_name_outlives_its_client(control):
    """bind-1. A Rust program queues a call by name, drops its client and session, and awaits the answer. The call
    must be applied (P122). In the control it calls by path.

    Cause: the future of `call_named` does not keep the client running, as that of `call` does."""
    with lab.CommandedCluster("named_cards", 1, 0) as cluster:
        cluster.do("/", "open", {"purse": "/purse:ada"})
        answer = act(cluster, "add-by-path" if control else "add-by-name")
        coins = cluster.do("/purse:ada", "add", {"coins": 0})
    return (answer, coins) == ("1", 1), f"the call was told `{answer}`, and the purse has {coins}"


@check
@marks.timed
def bind_late_subscriber_meets_a_namesake(control):
    """bind-2. While a subscriber is offline, its context is deleted, and 170 s later another takes the path. The
    subscription must end (P76, N124). In the control the first context has had an output.

    Cause: an empty path that never had an output was forgotten, and so counted its incarnations from 0 again."""
    with cluster_of(flags=["--retry-window", "10"]) as cluster:

        def play(language):
            zone = f"/zone:{language}"
            cluster.do("/", "open", {"zone": language})
            if control:
                cluster.do(zone, "step", {"who": "ada", "n": 0})
            options = {"tokens": [cluster.server]} if language == "rust" else {}
            with Proxy(cluster.address(0)) as proxy, Client(language, cluster, [proxy.address], **options) as client:
                require("first" in client.ask("subscribe", "news", to=zone), "a subscription was refused")
                proxy.is_down = True
                proxy.cut()
                cluster.do("/", "shut", {"zone": language})
                time.sleep(170)
                cluster.do("/", "open", {"zone": language})
                cluster.do(zone, "step", {"who": "stranger", "n": 1})
                proxy.is_down = False
                return client.report("news", 20)

        reports = for_each(play, languages("rust,typescript,python,csharp"))
    return all(told(it) == "no_such_context" for it in reports.values()), str(reports)
