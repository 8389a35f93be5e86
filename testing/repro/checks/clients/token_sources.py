"""Sources of tokens."""

import signal
import time

from lab import check, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.client_drivers import Proxy, for_each, token

LIFE_S = 8
STEP = {"to": "/zone:a", "event": "step"}


@check
def libs_token_after_pause(control):
    """A client's process stands still from before half of its token's life until 2 s after the end. Its source has a
    good token all the time. The call that it makes at once must commit. In the control the pause ends 2 s before the
    token does."""
    with cluster_of() as cluster:
        cluster.do("/", "open", {"zone": "a"})

        def play(trial):
            language, name = trial[0], "{}{}".format(*trial)
            source, began = cluster.folder / f"{name}.token", time.time()
            first, second = token(cluster, name, life=LIFE_S), token(cluster, name)
            source.write_text(first)
            options = {"tokens": [first, second, second]} if language == "rust" else {"token_file": str(source)}
            with Client(language, cluster, **options) as client:
                require(told(client.ask("call", "warm")) == "ok", "an ordinary call failed")
                source.write_text(second)
                time.sleep(0.3)
                client.process.send_signal(signal.SIGSTOP)
                client.do("call", "step", **STEP, args={"who": name, "n": 1})
                time.sleep(max(began + LIFE_S + (-3 if control else 2) - time.time(), 0))
                client.process.send_signal(signal.SIGCONT)
                return told(client.report("step", 15))

        chosen = languages("rust,typescript,python,csharp")
        results = for_each(play, [(language, n) for language in chosen for n in range(4)])
    figure = "; ".join(f"{name}: {[what for trial, what in results.items() if trial[0] == name]}" for name in chosen)
    return set(results.values()) == {"ok"}, figure


@check
def libs_sign_in_drops_a_call(control):
    """A guest steps 50 times a second with a deadline, 60 ms from the node, and signs in: the source now gives another
    subject's token. Calls in doubt may fail with `unauthorized`, but each call must get an outcome. In the control the
    subject stays."""
    with cluster_of() as cluster:
        cluster.do("/", "open", {"zone": "a"})

        def play(language):
            source = cluster.folder / f"{language}.token"
            source.write_text(token(cluster, f"guest-{language}", life=8))
            with Proxy(cluster.address(0)) as proxy:
                with Client(language, cluster, [proxy.address], token_file=str(source), max_connections=1) as client:
                    proxy.delay = 0.03
                    source.write_text(token(cluster, f"guest-{language}" if control else language))
                    for n in range(400):
                        client.do("call", f"c{n}", **STEP, args={"who": language, "n": n}, deadline_ms=1000)
                        time.sleep(0.02)
                    time.sleep(12)
                    outcomes = [told(client.report(f"c{n}", 0)) for n in range(400)]
                    crash = client.process.poll() is not None and client.errors.read_text()[-300:]
                    return {it: outcomes.count(it) for it in sorted(set(outcomes))} | (
                        {"crash": crash} if crash else {}
                    )

        results = for_each(play, languages())
    return not any("no outcome" in it for it in results.values()), "; ".join(
        f"{name}: {it}" for name, it in results.items()
    )


@check
def libs_cached_token(control):
    """The source keeps each token until it has run out, and then gives a new one. A player steps 50 times a second, and
    every step must commit. In the control the source gives the new token 2 s earlier."""
    with cluster_of() as cluster:
        cluster.do("/", "open", {"zone": "a"})

        def play(language):
            source, expiry = cluster.folder / f"{language}.token", 0

            def refresh():
                nonlocal expiry
                if time.time() >= expiry - 2 * control:
                    source.with_suffix(".new").write_text(token(cluster, language, life=6))
                    source.with_suffix(".new").replace(source)
                    expiry = int(time.time()) + 6

            refresh()
            with Client(language, cluster, token_file=str(source)) as client:
                for n in range(1000):
                    refresh()
                    client.do("call", f"c{n}", **STEP, args={"who": language, "n": n})
                    time.sleep(0.02)
                outcomes = [told(client.report(f"c{n}", 2)) for n in range(1000)]
                return {it: outcomes.count(it) for it in sorted(set(outcomes))}

        results = for_each(play, languages())
    return all(list(it) == ["ok"] for it in results.values()), "; ".join(
        f"{name}: {it}" for name, it in results.items()
    )
