"""The client libraries, where a change of owner, a new key or a limit meets another feature."""

import collections
import contextlib
import os
import time

import marks
from lab import check, poll, require
from support.attending_drivers import Client, cluster_of, languages, told
from support.boat_world import harbour, launch, sell
from support.client_drivers import Proxy, for_each, token
from support.client_worlds import ALL, listed


@check
def link_name_is_forbidden_to_its_new_owner(control):
    """link-1. Only its owner may sail a boat, by a rule over `caller.target()`. A player looks at `boat:NAME`, buys it,
    and sails it by name three times. Each call must follow the boat, and commit (P156). In the control he has not
    looked.

    Cause: the session sends the call to the path that it remembers, where the rule refuses it. It looks the name up
    again only after a rejection, and this is an error."""
    with harbour() as cluster:

        def play(language):
            launch(cluster, "seller", language)
            with Client(language, cluster, only_token=cluster.token(language)) as client:
                if not control:
                    require(told(client.ask("call", "look", to=f"boat:{language}", event="look")) == "ok", "no boat")
                sell(cluster, language, language)
                outcomes = []
                for _ in range(3):
                    time.sleep(1)
                    outcomes.append(told(client.ask("call", "sail", to=f"boat:{language}", event="sail")))
                return outcomes

        results = for_each(play, languages())
    return all(set(it) == {"ok"} for it in results.values()), listed(results)


def attend(client, boat):
    require("visit" in (client.ask("attend", "visit", to=boat) or {}), "a visit did not begin")


def fate(cluster, client, boat):
    """How the client was told that its visit has ended, and how the boat was."""
    return (client.report("visit", 0) or {}).get("ended", "goes on"), [why for _, why in cluster.do(boat, "gone")]


@check
def link_visit_ends_at_a_change_of_owner(control):
    """link-2. Only its owner may board a boat, by a rule over `caller.target()`. A player is aboard when the boat is
    sold. The visit must go on (N105, P152). In the control the visitor is a server, which passes every rule.

    Cause: `presence::admit` asks the rule of `#[on_join]` again for `loom.visit` and `loom.leave`."""
    with harbour() as cluster:

        def play(language):
            bearer = cluster.token(language, "server" if control else "player")
            with Client(language, cluster, only_token=bearer) as client:
                attend(client, launch(cluster, language, language))
                sell(cluster, language, "buyer")
                time.sleep(15)
                return fate(cluster, client, f"/player:buyer/boat:{language}")

        results = for_each(play, languages(ALL))
    return all(it == ("goes on", []) for it in results.values()), listed(results)


@check
def link_visit_can_not_be_left(control):
    """link-2. The rule also names a claim. A player boards, and his next token has a claim that fails the rule. `leave`
    must end his visit at once all the same (N103). In the control the claim stays."""
    with harbour(flags=["--token-claims", "tier"]) as cluster:

        def play(language):
            boat, source = launch(cluster, language, language), cluster.folder / f"{language}.token"
            source.write_text(token(cluster, language, life=8, tier="gold"))
            with Client(language, cluster, token_file=str(source)) as client:
                attend(client, boat)
                source.write_text(token(cluster, language, tier="gold" if control else "free"))
                time.sleep(7)
                answer = client.ask("leave", "leave", at="visit")
                require(answer, "`leave` had no outcome")
                time.sleep(15)
                return answer.get("code", "ok"), fate(cluster, client, boat)

        results = for_each(play, languages())
    return all(it == ("ok", ("left", ["left"])) for it in results.values()), listed(results)


@check
def link_calls_fail_after_a_new_secret(control):
    """link-3. The operator replaces `token.secret`, and from then on each client's source gives a token of the new one.
    Two seconds later the players call ten times a second. The source must be asked again, and every call commit (N322,
    P122). In the control the secret stays.

    Cause: the clients take `unauthorized` for a refusal of their token in an `error` message, but not in a reply."""
    with contextlib.ExitStack() as stack:
        cluster, chosen, clients = stack.enter_context(harbour()), languages(ALL), {}
        boat, old = launch(cluster, "ada", "tern"), {it: cluster.token(it) for it in chosen}
        if not control:
            cluster.secret = os.urandom(32).hex().encode()
        for language in chosen:
            source, new = cluster.folder / f"{language}.token", cluster.token(language)
            source.write_text(old[language])
            options = {"tokens": [old[language], new, new]} if language == "rust" else {"token_file": str(source)}
            clients[language] = stack.enter_context(Client(language, cluster, **options))
            source.write_text(new)
        (cluster.folder / "keys/token.secret").write_bytes(cluster.secret)
        is_taken = poll(lambda: cluster.http(0, "/v1/schema", token=cluster.token("ada"))[0] == 200, 10)
        require(is_taken, "the node did not take the new secret")
        time.sleep(2)

        def play(language):
            for n in range(120):
                clients[language].do("call", f"c{n}", to=boat, event="look")
                time.sleep(0.1)
            return dict(collections.Counter(told(clients[language].report(f"c{n}", 2)) for n in range(120)))

        results = for_each(play, chosen)
    return all(list(it) == ["ok"] for it in results.values()), listed(results)


@check
def link_deadline_is_ignored_at_the_bound_of_results(control):
    """link-5. A player is at his bound of results for 15 s, and makes a call with a deadline of 1 s. It must have an
    outcome or be given up within 10 s (P60, N321). In the control he is below the bound.

    Cause: that `overloaded` never has `"taken":false`, so the clients take the call to be in doubt."""
    with harbour(flags=["--player-records-mib", "1"]) as cluster:

        def play(language):
            boat, size = launch(cluster, language, language), {"bytes": 500_000 if control else 1_100_000}
            with Client(language, cluster, only_token=cluster.token(language)) as client:
                large = client.ask("call", "large", session="other", to=boat, event="chart", args=size)
                require(told(large) == "ok", "an ordinary call failed")
                made = time.monotonic()
                client.do("call", "step", to=boat, event="sail", deadline_ms=1000)
                time.sleep(15)
                client.do("call", "ack", session="other", to=boat, event="look")
                report = client.report("step", 15)
                require(told(report) in ("ok", "given_up"), f"the call got {report}")
                return told(report), round(report["at"] - made, 1)

        results = for_each(play, languages(ALL))
    return all(seconds < 10 for _, seconds in results.values()), f"outcomes and their seconds: {listed(results)}"


@check
def link_following_reaches_a_namesake(control):
    """link-6. A party goes from zone a to b, and on to c. A new party of its name gathers in b. A call that follows the
    party from a must not be applied to the new one, which was never there (N326). In the control none gathers.

    Cause: `moved_to` is only a path, and a call, unlike a mirror or a follow-up, does not name its context."""
    with cluster_of() as cluster:
        for zone in "abc":
            cluster.do("/", "open", {"zone": zone})
        cluster.do("/zone:a", "gather", {"party": "red"})
        cluster.do("/", "set_out", {"party": "red", "from": "/zone:a", "to": "/zone:b", "renew": False})
        cluster.do("/", "set_out", {"party": "red", "from": "/zone:b", "to": "/zone:c", "renew": not control})

        def play(language):
            with Client(language, cluster) as client:
                report = client.ask("follow", "call", to="/zone:a/party:red", event="pitch", args={"tent": language})
                require(report, "the call had no outcome")
                return report["path"] if "ok" in report else told(report)

        results = for_each(play, languages(ALL))
    return "/zone:b/party:red" not in results.values(), listed(results)


@check
@marks.slow
def link_result_never_crosses_a_slow_link(control):
    """link-9. A player with a link of 50 KB/s makes a call whose result has 700 KB, and so takes 14 s. It must get its
    outcome (P122), for which it has 150 s. In the control the result has 200 KB.

    Cause, in Python: when a grace ends, the overdue call has its node suspected, so the client opens a spare primary.
    That settles, which ends the longer grace, and its silence then sets the count of stalls back to none."""
    with harbour() as cluster:
        boat, size = launch(cluster, "ada", "tern"), {"bytes": 200_000 if control else 700_000}

        def play(language):
            options = {"only_token": cluster.token(language)}
            with Proxy(cluster.address(0)) as proxy, Client(language, cluster, [proxy.address], **options) as client:
                proxy.bytes_per_s, made = 50_000, time.monotonic()
                answer = told(client.ask("call", "large", 150, to=boat, event="chart", args=size))
                return answer, f"after {time.monotonic() - made:.0f} s and {proxy.connections} connections"

        results = for_each(play, languages(ALL))
    return all(answer == "ok" for answer, _ in results.values()), listed(results)
