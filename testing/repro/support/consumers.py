"""Runs `loom feed`, and other commands whose output is read."""

import json
import os
import subprocess

import lab
from lab import poll, require
from support.elastic_cluster import TOWNS, Towns


class Consumer:
    """Reads a feed as Loom's clients do, each time from the cursor of the last batch."""

    def __init__(self, feed):
        self.feed, self.place = f"/loom.feed:{feed}", {"consumer": "warehouse"}

    def catch_up(self, cluster):
        """The numbers in the records that came, and how many it was told that it had missed."""
        numbers, missed = [], 0
        while True:
            batch = cluster.do(self.feed, "loom.feed.read", self.place)
            numbers += [record["data"].get("number") for record in batch["records"]]
            missed += batch["missed"]
            self.place["cursor"] = batch["cursor"]
            cluster.do(self.feed, "loom.feed.ack", self.place)
            if batch["behind"] == 0:
                return numbers, missed


def kept(cluster, feed):
    """How many records a feed has now, and how many it has had."""
    batch = cluster.do(f"/loom.feed:{feed}", "loom.feed.read", {"consumer": "nobody"})
    has = len(batch["records"]) + batch["behind"]
    return has, has + batch["missed"]


def loom_into(cluster, arguments, reader):
    variables = {
        "LOOM_ADDRESS": "{}:{}".format(*cluster.address(0)),
        "LOOM_TOKEN": cluster.operator,
        "LOOM_CA": cluster.folder / "keys/ca.pem",
    }
    script = f'"$0" {arguments} {reader}; echo "exit ${{PIPESTATUS[0]}}" >&2'
    done = subprocess.run(
        ["bash", "-c", script, lab.programs / "loom"],
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=30,
    )
    return [json.loads(line)["id"] for line in done.stdout.splitlines()], done.stderr.split()[-1]


def consumer_with(reader):
    with Towns(1, 0) as cluster:
        cluster.open_towns()
        for _ in range(100):
            cluster.do(TOWNS[0], "bump", {"who": "ada", "note": ""})
        require(poll(lambda: len(cluster.feed()) == 100, 5), "the feed lacks records")
        first, code = loom_into(cluster, "feed deeds --consumer warehouse", reader)
        second, _ = loom_into(cluster, "feed deeds --consumer warehouse", "| cat")
        return len(
            {*first, *second}
        ) == 100, f"the first run ended with {code} and delivered {len(first)} of 100 records, the next {len(second)}"
