"""What the client libraries keep going, or fail to, when they change nodes."""

import contextlib
import math
import shutil
import signal
import time

import marks
from lab import CommandedCluster, check, poll, require
from support.attending_drivers import Client, CuttableCluster, addresses_of, cluster_of, languages
from support.client_drivers import Proxy, for_each
from support.client_worlds import connections_of

PARTY = "/zone:a/party:main"
HERO = "/zone:a/hero:ada"
ALL = "typescript,python,csharp,rust"


def add_node(cluster, joins):
    cluster.settings[3] = {} if joins else {"seeds": [9]}
    cluster.start(3)
    require(
        poll(lambda: cluster.http(3, "/healthz" if joins else "/livez")[0] == 200, 30), "the new node did not start"
    )


def drive_over(sound, new):
    """Takes the proxy of the sound node down, but only until its client has dialled the new one."""
    new.is_down = False
    time.sleep(3)
    sound.is_down = True
    sound.cut()
    require(poll(lambda: new.connections, 2), "the client did not dial the new node")
    time.sleep(0.5)
    sound.is_down = False


@check
def wire_visit_at_node_without_cluster(control):
    """wire-1. A new node takes connections, but can't reach its seeds. Players know its address and a sound node's, and
    attend a hero with the default grace. They lose the sound node for about a second, and can reach it from then on, so
    the visits must go on (P152, P122). In the control the new node has joined.

    Cause: `Visits::subscribe` confirms at once, whatever the gate, and `Gateway::poll` calls no roll until the gate is
    open. So the client sees nothing wrong, and stays."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, 1))
        cluster.do("/", "open", {"zone": "a"})
        cluster.do("/", "spawn", {"zone": "/zone:a", "hero": "ada"})
        cluster.pin("/zone:a", 0)
        add_node(cluster, joins=control)

        def play(language):
            with Proxy(cluster.address(0)) as sound, Proxy(cluster.address(3)) as new:
                new.is_down = True
                with Client(
                    language, cluster, [sound.address, new.address], only_token=cluster.token(language)
                ) as client:
                    visit = (client.ask("attend", "visit", to=HERO) or {}).get("visit")
                    require(visit, "the visit did not begin")
                    drive_over(sound, new)
                    return visit, client.report("visit", 20), left_visits(cluster).get(visit)

        results = for_each(play, languages())
    figure = "; ".join(
        f"{name}: {left or 'goes on'}, and the client heard {heard}" for name, (_, heard, left) in results.items()
    )
    return not any(left for _, _, left in results.values()), figure


@check
@marks.timed
def wire_subscription_at_node_without_cluster(control):
    """wire-1. The same for a subscriber. It must get the next output within 10 s (P39, P122).

    Cause: the node never answers `subscribe`. After 6 s the client suspects it, but has no other connection yet. So it
    asks there again, and waits another 6 s."""
    with cluster_of(3, 1) as cluster:
        cluster.do("/", "open", {"zone": "a"})
        cluster.pin("/zone:a", 0)
        add_node(cluster, joins=control)

        def play(language):
            hero = f"/zone:a/hero:{language}"
            cluster.do("/", "spawn", {"zone": "/zone:a", "hero": language})
            with Proxy(cluster.address(0)) as sound, Proxy(cluster.address(3)) as new:
                new.is_down = True
                with Client(language, cluster, [sound.address, new.address], max_connections=1) as client:
                    require("first" in (client.ask("subscribe", "news", to=hero) or {}), "a subscription was refused")
                    drive_over(sound, new)
                    cluster.do(hero, "step", {"who": "ada", "n": 1})
                    answered, report = time.monotonic(), client.report("news", 30)
                    return report["at"] - answered if report else math.inf

        waits = for_each(play, languages(ALL))
    return max(waits.values()) < 10, "; ".join(f"{name} waited {wait:.1f} s" for name, wait in waits.items())


def left_visits(cluster):
    records = cluster.do("/loom.feed:deeds", "loom.feed.read", {"consumer": "check"})["records"]
    return {it["data"]["who"]: it["data"]["what"] for it in records if it["data"]["what"].startswith("left")}


@check
def wire_subscriptions_meet_after_failure(control):
    """wire-2. A player subscribes to 72 parties on two nodes, one after another, and each is confirmed, since its
    client takes them to their nodes. One of those is killed. Every subscription must resume (P124). In the control
    there are 60.

    Cause: a client resumes all of a lost connection's subscriptions on its home connection. `Session::subscribe` in
    `crates/node/src/clients/session.rs` refuses those beyond 64 with `forbidden`, which the client takes for a lost
    right."""
    count = 60 if control else 72
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(5, 2, ["--no-balancing"]))
        parties = [f"/zone:z{n % 2}/party:p{n}" for n in range(count)]
        for node in range(2):
            cluster.do("/", "open", {"zone": f"z{node}"})
            cluster.pin(f"/zone:z{node}", node)
        for n in range(count):
            cluster.do(f"/zone:z{n % 2}", "gather", {"party": f"p{n}"})
        clients = {it: stack.enter_context(Client(it, cluster, only_token=cluster.token(it))) for it in languages(ALL)}

        def subscribe(language):
            for party in parties:
                report = clients[language].ask("subscribe", party, to=party)
                require("first" in (report or {}), f"a subscription gave {report}")
                time.sleep(0.15)

        for_each(subscribe, list(clients))
        time.sleep(3)
        cluster.stop(1, signal.SIGKILL)
        time.sleep(10)
        ends = {
            name: [end["code"] for it in parties if (end := client.report(it, 0))] for name, client in clients.items()
        }
    return not any(ends.values()), "; ".join(
        f"{name}: {len(it)} of {count} ended {set(it) or ''}" for name, it in ends.items()
    )


@check
def wire_visit_after_nine_changes_of_owner(control):
    """wire-7. Players attend a hero, and lose their connections for two seconds of a grace of ten. Meanwhile the hero
    passes through nine zones. The visits must go on (P152, N105). In the control it passes through eight.

    Cause: each client asks `loom.visit` by `callFollowing`, which gives up after eight `moved_to`, and takes that
    rejection for the visit's end. It then stops keeping the visit."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of())
        proxy = stack.enter_context(Proxy(cluster.address(0)))
        zones = [f"z{n}" for n in range(8 if control else 9)]
        for zone in ["a", *zones]:
            cluster.do("/", "open", {"zone": zone})
        cluster.do("/", "spawn", {"zone": "/zone:a", "hero": "ada"})
        clients = {
            it: stack.enter_context(Client(it, cluster, [proxy.address], only_token=cluster.token(it)))
            for it in languages()
        }
        for client in clients.values():
            require("visit" in (client.ask("attend", "visit", to=HERO) or {}), "a visit did not begin")
        time.sleep(2)
        proxy.is_down = True
        proxy.cut()
        for zone in zones:
            cluster.do("/", "travel", {"hero": "ada", "to": f"/zone:{zone}"})
            time.sleep(0.2)
        proxy.is_down = False
        time.sleep(18)
        heard, left = (
            {name: (it.report("visit", 0) or {}).get("ended") for name, it in clients.items()},
            left_visits(cluster),
        )
    return not left and not any(heard.values()), f"the hero saw {list(left.values())}, and the clients heard {heard}"


class ClusterWithTwoKeyFolders(CommandedCluster):
    """The third node has keys of its own, and no node is given the cluster's id."""

    gives_id = False
    keys = "keys"

    def _make_keys(self):
        super()._make_keys()
        shutil.copytree(self.folder / "keys", self.folder / "other-keys")

    def start(self, node):
        self.keys = "other-keys" if node == 2 else "keys"
        super().start(node)

    def _security_flags(self):
        return ["--keys", self.folder / self.keys]


@check
@marks.timed
def wire_subscribers_are_sent_to_node_without_id(control):
    """wire-8. The third node leads a zone, and only the other two are given the cluster's id. Players who know only
    those two subscribe to that zone, which emits ten outputs a second. No node fails, so no output may be seconds late
    (P124, N333). In the control the third is given the id too.

    Cause: `via` names the leader's node whatever its gate. That node takes a `subscribe` and never answers it, since
    `Gateway::poll` serves no subscriptions behind a closed gate. The Python and Rust clients leave after 12 s, and come
    back. The TypeScript and C# clients get no further output, and no error."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, 1, sort=ClusterWithTwoKeyFolders))
        cluster.do("/", "open", {"zone": "a"}, token=cluster.operator)
        cluster.pin("/zone:a", 2)
        for keys in ["keys", "other-keys"][: 1 + control]:
            (cluster.folder / "id").write_text(cluster.status(0)["cluster"])
            (cluster.folder / "id").rename(cluster.folder / keys / "cluster.id")

        def is_set():
            closed = [bool(cluster.status(node).get("operators_only")) for node in cluster.nodes]
            unfit = [(it["node"], it["why"]) for it in cluster.status(0).get("unfit", [])]
            wanted = [] if control else [("n2", "lacks_id")]
            return closed == [False, False, not control] and unfit == wanted and cluster.where("/zone:a") == 2

        require(poll(is_set, 30), "the zone is not on a node that alone lacks the id")
        known = addresses_of(cluster)[:2]
        clients = {
            it: stack.enter_context(Client(it, cluster, known, only_token=cluster.token(it))) for it in languages(ALL)
        }
        for client in clients.values():
            require("first" in (client.ask("subscribe", "news", to="/zone:a") or {}), "a subscription was refused")
        answered = []
        for n in range(300):
            cluster.do("/zone:a", "step", {"who": "ada", "n": n})
            answered.append(time.monotonic())
            time.sleep(0.1)

        def delays(language):
            deadline = time.monotonic() + 15
            reports = [clients[language].report("news", deadline - time.monotonic()) for _ in answered]
            require(all("n" in it for it in reports if it), "a subscription has ended, or has had a gap")
            return [report["at"] - at if report else math.inf for report, at in zip(reports, answered, strict=True)]

        late = for_each(delays, list(clients))
        require(is_set(), "the zone has not stayed on a node that alone lacks the id")
    figure = "; ".join(
        f"{name}: {it.count(math.inf)} of 300 never came, longest wait {max(it):.1f} s" for name, it in late.items()
    )
    return all(max(it) < 2 for it in late.values()), figure


@check
def wire_mirror_between_two_cut_off_nodes(control):
    """wire-9. Twenty clients that know all five nodes mirror a zone. Its node and another are cut off from the rest for
    40 s, and the zone fails over and changes. Every mirror must show that while the cut lasts (P124, P122). In the
    control only the zone's node is cut off.

    Cause: a cut-off node ends a mirror with `unavailable` after 5 s, and a client suspects a node for 5 s. So when the
    second node gives up, the open connection to the first counts as sound again, and the client never dials a third."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(5, 2, ["--no-balancing"], CuttableCluster))
        cluster.do("/", "open", {"zone": "a"})
        cluster.pin("/zone:a", 1)
        clients = {(it, n): stack.enter_context(Client(it, cluster)) for it in languages(ALL) for n in range(5)}
        for client in clients.values():
            require("mirrored" in (client.ask("mirror", "zone", to="/zone:a") or {}), "a mirror was refused")
        time.sleep(10)
        cluster.cut_off([1] if control else [1, 2])
        cut_at = time.monotonic()
        cluster.do("/zone:a", "step", {"who": "ada", "n": 1})

        def wait(key):
            shows = poll(lambda: clients[key].ask("look", "look", at="zone")["view"]["count"] == 1, 40)
            return round(time.monotonic() - cut_at, 1) if shows else math.inf

        waits = for_each(wait, list(clients))
        require(not any(client.report("zone", 0) for client in clients.values()), "a mirror has ended")
        first_port = cluster.address(0)[1]
        stuck = [
            (language, sorted(port - first_port for port in connections_of(client.process)))
            for (language, n), client in clients.items()
            if waits[language, n] == math.inf
        ]
    return not stuck, f"still stale, and connected to these nodes: {stuck}; the waits were {sorted(waits.values())}"
