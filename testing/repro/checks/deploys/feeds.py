"""A deploy that renames or removes a feed. The builds are in `apps/deploy_feeds.rs`."""

import time

from lab import check, is_ok, outcome
from support.features_world import World
from support.rollouts import start_with


@check
def deploy_feed_renamed(control):
    """Three sales are confirmed, and then a build renames their feed. It must be refused, or the consumer must still
    get the three records. In the control the feed keeps its name."""
    with World("deploy_feeds", flags=["--disk-mib", "1024"]) as cluster:
        for price in (1, 2, 3):
            cluster.do("/", "sell", {"price": price})
        if not start_with(cluster, 0, "trades" if control else "sales"):
            return True, "the build was refused"
        time.sleep(2)
        replies = {
            feed: cluster.call(f"/loom.feed:{feed}", "loom.feed.read", {"consumer": "warehouse"})
            for feed in ("trades", "sales")
        }
    read = {feed: len(reply["ok"]["records"]) if is_ok(reply) else outcome(reply) for feed, reply in replies.items()}
    return 3 in read.values(), f"the build was let in; of 3 records the consumer gets {read}"
