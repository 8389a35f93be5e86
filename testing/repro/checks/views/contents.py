"""What mirrors show, and when they end."""

import json

from lab import check, require
from support.attending_drivers import Client, languages
from support.client_drivers import Proxy, for_each
from support.live_world import HALL, Mirror, World


@check
def live_target_in_owners_mirror(control):
    """A table has viewers, and shows its guests `to = all`. A guest's gold is visible `to = target`. Ada is a guest
    without a seat. Her mirror of the hall must show her gold, as her own mirror does, and not Bob's. In the control she
    has a seat."""
    with World() as cluster:
        table, token = f"{HALL}/table:t", cluster.token("ada")
        cluster.do(HALL, "lay", {"table": "t"})
        for guest in ("ada", "bob"):
            cluster.do(table, "welcome", {"guest": guest, "gold": 7})
        if control:
            cluster.do(table, "seat", {"player": "ada"})
        with Mirror(cluster, token, f"{table}/guest:ada") as own, Mirror(cluster, token, HALL) as hall:
            require(own.wait() is not None and hall.wait() is not None, "a mirror did not begin")
            require(own.view == {"gold": 7}, f"her own mirror shows {own.view}")
            guests = hall.view["tables"]["t"]["guests"]
    return guests == {"ada": {"gold": 7}, "bob": {}}, f"the hall's mirror shows her the guests {json.dumps(guests)}"


def viewers_after_changes(halls, is_away):
    """Each client mirrors a table at which it has a seat, while that goes through these halls."""
    with World() as cluster:
        for hall in halls:
            cluster.do("/", "open", {"hall": hall})

        def play(language):
            cluster.do(HALL, "lay", {"table": language})
            cluster.do(f"{HALL}/table:{language}", "seat", {"player": language})
            options = {"only_token": cluster.token(language), "max_connections": 1}
            with Proxy(cluster.address(0)) as proxy, Client(language, cluster, [proxy.address], **options) as client:
                proxy.delay = 0.1
                client.do("mirror", "table", to=f"{HALL}/table:{language}")
                require("mirrored" in (client.report("table", 10) or {}), "a mirror was refused")
                if is_away:
                    proxy.is_down = True
                    proxy.cut()
                for origin, destination in zip(halls, halls[1:], strict=False):
                    cluster.carry(language, origin, destination)
                proxy.is_down = False
                cluster.do(f"/hall:{halls[-1]}/table:{language}", "begin", {"round": 2})
                if ended := client.report("table", 5):
                    return f"ended with {ended.get('code')}"
                client.do("sync", "synced", at="table")
                report = client.report("synced", 15) or {}
                return "follows" if report.get("view", {}).get("round") == 2 else f"ended with {report.get('code')}"

        results = for_each(play, languages("rust,typescript"))
    return set(results.values()) == {"follows"}, "; ".join(f"{name} {what}" for name, what in results.items())


@check
def live_viewer_after_two_changes(control):
    """A player mirrors a table at which he has a seat, over a link with a delay of 100 ms. The table changes owner
    twice in quick succession. His mirror must follow it. In the control it changes owner once."""
    return viewers_after_changes("ab" if control else "abc", is_away=False)


@check
def live_viewer_reconnects_after_change(control):
    """The same with one change of owner, while his client reconnects. In the control it stays connected."""
    return viewers_after_changes("ab", is_away=not control)
