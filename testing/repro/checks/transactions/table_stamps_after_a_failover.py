"""The stamps of events that read a shared table, on a shard that has failed over while idle. With
`apps/record_world.rs`."""

import time

import lab
from lab import check, poll, require
from support.record_world import FLAGS, facts, run


@check
def ledger_table_is_read_too_early_after_a_handover(control):
    """P18, P19. Five nodes tolerate two losses. A room has been idle for 6 s, and its node is stopped with SIGTERM. The
    root then publishes a table. An event at the room that reads those rows must have a higher stamp. In the control no
    node is stopped."""
    with lab.Cluster("record_world", 5, 2, FLAGS) as cluster:
        run(cluster, "/", ["create", "room", "far", []], ["publish", 1])
        root = cluster.where("/")
        far = (root + 1) % 5
        cluster.pin("/room:far", far)
        require(poll(lambda: facts(cluster, "call"), 10), "the feed has no record")
        time.sleep(1)
        cluster.pin("/loom.feed:notes", root)  # Facts on their way would carry the root's clock to the room.
        for target in ("/room:far", "/loom.feed:notes"):
            require(cluster.set_rule(root, {"target": target, "place": "default"})[0] == 200, "a rule was refused")

        def read(revision):
            reply = cluster.call("/room:far", "ask", {"id": "", "program": '[["table"]]'}, node=root)
            return lab.outcome(reply) == f"~t[{revision},{revision},{revision}]" and reply

        require(poll(lambda: read(1), 15), "the first revision did not take effect")
        time.sleep(6)
        if not control:
            cluster.stop(far)
        published = cluster.call("/", "run", {"id": "", "program": '[["publish",2]]'}, node=root)
        require(reader := poll(lambda: read(2), 15), "the second revision did not take effect")
    return reader["stamp"] > published["stamp"], f"published at {published['stamp']}, and read at {reader['stamp']}"
