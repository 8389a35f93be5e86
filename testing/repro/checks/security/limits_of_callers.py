"""Players who stay within the limits for each caller, as far as they can tell."""

import collections
import contextlib
import time

import marks
from lab import CommandedCluster, check, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.client_drivers import Proxy, for_each
from support.client_worlds import listed


def change_zones(action, pause):
    with cluster_of() as cluster:
        for zone in range(200):
            cluster.do("/", "open", {"zone": str(zone)})

        def play(language):
            answers = collections.Counter()
            with Client(language, cluster, only_token=cluster.token(language)) as client:
                for first in range(0, 200, 40):
                    zones = [f"/zone:{it}" for it in range(first, first + 40)]
                    for zone in zones:
                        client.do(action, zone, to=zone)
                    codes = [(client.report(zone, 10) or {"code": "no answer"}).get("code", "ok") for zone in zones]
                    answers.update(codes)
                    for zone, code in zip(zones, codes, strict=True):
                        if code == "ok":
                            client.do("close", zone)
                    time.sleep(pause)
            return dict(answers)

        results = for_each(play, languages("typescript,python,csharp,rust"))
    return all(it == {"ok": 200} for it in results.values()), listed(results)


@check
def pipe_closed_subscriptions_still_count(control):
    """pipe-3. A player watches 40 zones, closes them all, and at once subscribes to 40 others, five times over. It
    never has over 40 of its 64 subscriptions, so none may be refused (P77). In the control it waits a second after
    closing.

    Cause: closing only marks the reader. `unsubscribe` goes at the next tick, behind the new `subscribe`."""
    return change_zones("subscribe", 1 if control else 0)


@check
def pipe_closed_mirrors_still_count(control):
    """pipe-3. The same with mirrors (P84). Only the Rust client withdraws those late."""
    return change_zones("mirror", 1 if control else 0)


@check
@marks.timed
def pipe_large_mirror_stalls_calls_for_good(control):
    """pipe-4. A player dials through proxies, mirrors a view of 30 MB, which never changes, and makes one call a
    second. Its rate pays for that view in 15 s. From 25 s to 60 s, no call may take 2 s, since nothing has failed
    (N331, N333). In the control players have no rate.

    Likely cause: a node answers no ping while a player waits for its rate. The client leaves, and gets the view
    again."""
    with CommandedCluster("crowded_guilds", 3, 1, ["--player-rate", "0"] if control else []) as cluster:
        for tile in range(60):
            cluster.do("/", "paint", {"tile": tile, "bytes": 500_000})

        def play(language):
            with contextlib.ExitStack() as stack:
                proxies = [stack.enter_context(Proxy(cluster.address(node))).address for node in cluster.nodes]
                client = stack.enter_context(Client(language, cluster, proxies, only_token=cluster.token(language)))
                require("mirrored" in (client.ask("mirror", "world", 30) or {}), "the mirror did not begin")
                stalls, start = [], time.monotonic()
                while (began := time.monotonic()) < start + 60:
                    answer = client.ask("call", "call", 30, event="loom.find", args={"kind": "member", "name": "ada"})
                    require(told(answer) == "ok", f"a call got {answer}")
                    if began > start + 25 and answer["at"] > began + 2:
                        stalls.append(round(answer["at"] - began, 1))
                    time.sleep(1)
                return stalls

        results = for_each(play, languages("typescript,python,csharp,rust"))
    return not any(results.values()), f"stalls in seconds: {listed(results)}"
