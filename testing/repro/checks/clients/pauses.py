"""A client whose process stands still for longer than the retry window, as a frozen tab or a suspended app does."""

import signal
import time

import marks
from lab import check, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.client_drivers import Proxy, for_each

WINDOW_S = 20


@check
@marks.slow
def libs_stale_hello(control):
    """The process is stopped while the answer to its ping is on the way. Afterwards it makes new calls, which must
    commit. In the control the stop is shorter than the retry window."""
    with cluster_of(flags=["--retry-window", str(WINDOW_S)]) as cluster:
        cluster.do("/", "open", {"zone": "a"})

        def play(trial):
            language, n = trial
            with (
                Proxy(cluster.address(0)) as proxy,
                Client(language, cluster, [proxy.address], max_connections=1) as client,
            ):
                require(told(client.ask("call", "warm")) == "ok", "an ordinary call failed")
                proxy.delay = 0.15
                time.sleep(2 + n * 0.2)  # The trials are spread over the time from one ping to the next.
                client.process.send_signal(signal.SIGSTOP)
                time.sleep(WINDOW_S + (-10 if control else 5))
                client.process.send_signal(signal.SIGCONT)
                for step in range(10):
                    time.sleep(0.05)
                    client.do("call", f"c{step}", to="/zone:a", event="step", args={"who": language, "n": step})
                return [told(client.report(f"c{step}", 15)) for step in range(10)]

        chosen = languages("rust,typescript,python,csharp")
        results = for_each(play, [(language, n) for language in chosen for n in range(7)])
    failed = {
        name: [set(it) - {"ok"} for trial, it in results.items() if trial[0] == name and set(it) != {"ok"}]
        for name in chosen
    }
    return not any(failed.values()), "of 7 trials, these had failed calls: " + "; ".join(
        f"{name} {it}" for name, it in failed.items()
    )
