"""Arguments in the forms of JSON, and `loom feed` into a file. With `apps/forms_world.rs`."""

import json
import os
import struct
import subprocess
import time

import lab
from lab import check, message_pack, poll, require

FLAGS = ["--disk-mib", "512", "--memory-mib", "512"]


def reply_in_binary(cluster, event, args, client=None, at=None):
    """The bytes that a player gets."""
    with lab.Socket(cluster, 0, cluster.token("eve")) as player:
        player.send(lab.binary_call(client or os.urandom(8).hex(), 1, "/", event, args, at=at))
        return player.reader.read1()


@check
def forms_rule_sees_another_value(control):
    """forms-1. A player's binary call has a number as a key in the form of JSON. Its other argument must not reach the
    handler as a value that the `allow` rule forbids. In the control that key is a number."""
    items = {5 if control else "5": 1}
    price = b"\x82" + message_pack("price") + b"\xca" + struct.pack(">f", 0.1)
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        for event, args in (("give", {"to": {"null": 9}}), ("bid", {"price": 0.1})):
            reply = cluster.call("/", event, args | {"items": {}}, cluster.token("eve"))
            require(lab.outcome(reply) == "forbidden", f"the rule does not hold in JSON: {reply}")
        gift = reply_in_binary(cluster, "give", message_pack({"to": {"null": 9}, "items": items}))
        bid = reply_in_binary(cluster, "bid", price + message_pack("items") + message_pack(items))
    require(b"{5: 1}" in gift and b"{5: 1}" in bid, f"a handler did not run: {gift} {bid}")
    return b"None" not in gift and b"0.1 {" not in bid, f"the handlers answered {gift[-36:-4]} and {bid[-31:-4]}"


@check
def forms_feed_into_a_removed_file(control):
    """forms-2. `loom feed --consumer --follow >> FILE` runs, and the file is loaded and removed, as the command
    advises. Later records must reach the loader too. In the control the command is stopped first."""
    with lab.CommandedCluster("forms_world", 1, 0, FLAGS) as cluster:
        file = cluster.folder / "sales"
        variables = {"LOOM_TOKEN": cluster.operator, "LOOM_CA": cluster.folder / "keys/ca.pem"}
        variables["LOOM_ADDRESS"] = ":".join(map(str, cluster.address(0)))

        def consume(*flags):
            with file.open("a") as output:
                command = [lab.programs / "loom", "feed", "sales", "--consumer", "loader", *flags]
                return subprocess.Popen(command, env=variables, stdout=output, stderr=subprocess.DEVNULL)

        def sell(numbers):
            for number in numbers:
                cluster.do("/", "sell", {"number": number})
            require(poll(lambda: f'"data":{numbers[-1]}' in cluster.command("feed", "sales")[1], 20), "no records")
            time.sleep(2)

        def load():
            lines = file.read_text().splitlines()
            file.unlink()
            return {json.loads(line)["data"] for line in lines}

        follower = consume("--follow")
        try:
            sell(range(10))
            if control:
                follower.kill()
            loaded = load()
            sell(range(10, 20))
        finally:
            follower.kill()
            follower.wait()
        require(consume().wait(20) == 0, "the next run failed")
        loaded |= load()
    return len(loaded) == 20, f"the loader got {len(loaded)} of 20 records"


def within_tags(tags, rule):
    for _ in range(tags):
        rule = {"is": "All", "rules": [rule]}
    return rule


@check
def forms_deep_tags_in_a_long_call(control):
    """forms-3. The key `None` lies within eleven tags, in a call of 400 KB. In the control the call is short."""
    args = {"rule": within_tags(10, {"is": "Grants", "to": {"null": 1}}), "notes": "" if control else "x" * 400_000}
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        got = cluster.do("/", "rule", args)
    return "None" in got, f"the handler got {got}"


@check
def forms_nested_tags_hold_a_node(control):
    """forms-4. A player sends 20 calls of 45 KB. With 60 tags within one another they must cost the node about as much
    as with one. In the control both have one."""

    def cost(tags):
        args = {"rule": within_tags(tags, {"is": "Costs", "items": {}, "unknown": [0] * 15_000})}
        before = cluster.cpu_seconds(0)
        for _ in range(20):
            cluster.do("/", "rule", args, token=cluster.token(f"eve{tags}"))
        return cluster.cpu_seconds(0) - before

    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        flat, deep = cost(1), cost(1 if control else 60)
    return deep < 3 * flat + 0.1, f"they took {deep:.2f} s of CPU, and with one tag {flat:.2f} s"


@check
def forms_retry_in_the_other_encoding(control):
    """forms-5. A call in JSON has the key `Some("null")`, and is repeated in binary. That must get the first outcome.
    In the control the key is `Some("ada")`."""
    text, in_json = ("ada", "ada") if control else ("null", '"null"')
    first, again = ({"rule": {"is": "Grants", "to": {key: 1}}} for key in (in_json, text))
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        at = lab.now_ms()
        result = cluster.do("/", "rule", first, token=cluster.token("eve"), client="phone", at=at)
        reply = reply_in_binary(cluster, "rule", message_pack(again), "phone", at)
    return result.encode() in reply, f"the retry got {reply[:80]}"
