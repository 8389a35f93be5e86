"""Changes for which the manual asks nothing, or only a `#[serde(default)]`."""

import os

from lab import check, outcome, poll, require
from support.chosen_builds import ChosenBuilds


def move_root(cluster, node):
    def move():
        cluster.http(0, "/v1/move", {"context": "/", "node": f"n{node}"}, timeout=20)
        return cluster.where("/") == node

    require(poll(move, 30), f"the root did not move to n{node}")


@check
def struct_that_denies_unknown_members_can_gain_one(control):
    """A bag has `deny_unknown_fields`, and the next build adds a member with a default. One node has that build, and
    writes the bag. The hero then moves to an old node, whose `update` uses only the coins. "Additions roll out one node
    at a time with no failed event", so the call commits, or waits for the new build. The control is a sack without that
    option."""
    with ChosenBuilds("widened_builds", "coins_alone") as cluster:
        os.environ["RETIRED_BUILD"] = "coins_and_gems"
        cluster.stop(2)
        cluster.start(2)
        cluster.await_health()
        move_root(cluster, 2)
        cluster.do("/", "earn", {"in_bag": not control})
        move_root(cluster, 0)
        reply = cluster.call("/", "earn", {"in_bag": not control}, limit=8)
    return outcome(reply) in (
        2,
        "no outcome",
    ), f"the call at the old node got {(reply or {}).get('rejected') or outcome(reply)}"


@check
def unit_struct_stays_in_an_option(control):
    """A hero has a pass, which is a unit struct. The next build makes that value an `Option`, for which the manual asks
    "Nothing". Either the build is refused, or he still has it. The control is his badge, a struct with braces and no
    members."""
    with ChosenBuilds("widened_builds", "always_held") as cluster:
        cluster.do("/", "grant", {"town": "bree"})
        if not cluster.deploy("maybe_held"):
            return True, cluster.refusal()
        holds = cluster.do("/", "holds", {"town": "bree", "pass": not control})
    return holds, f"he {'still has it' if holds else 'has `None`'}"


@check
def variant_with_a_doc_comment_can_be_added_to_keys(control):
    """A pouch is a `BTreeMap<Gem, u32>`. The next build adds a variant, for which the manual asks "Nothing", so it must
    be let in. That variant has a doc comment, and in the control it has none."""
    with ChosenBuilds("widened_builds", "opals") as cluster:
        cluster.do("/", "find", {"gem": "Opal"})
        if not cluster.deploy("opals_and_jade" if control else "opals_and_described_jade"):
            return False, cluster.refusal()
        pouch = cluster.do("/", "find", {"gem": "Jade"})
    return pouch == {"Opal": 1, "Jade": 1}, f"the pouch has {pouch}"
