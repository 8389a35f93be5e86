"""Arguments in the forms of JSON, and `loom feed` into a file. With `apps/forms_world.rs`."""

import json
import os
import struct
import subprocess
import time

import lab
import marks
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
        reply = cluster.call("/", "bid", {"price": 0.1, "items": {}}, cluster.token("eve"))
        require(lab.outcome(reply) == "forbidden", f"the rule does not hold in JSON: {reply}")
        bid = reply_in_binary(cluster, "bid", price + message_pack("items") + message_pack(items))
    require(b"{5: 1}" in bid, f"the handler did not run: {bid}")
    return b"0.1 {" not in bid, f"the handler answered {bid[-31:-4]}"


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
    """forms-3. A number as a key lies within eleven tags, in a call of 400 KB. In the control the call is short."""
    args = {"rule": within_tags(10, {"is": "Costs", "items": {"5": 1}}), "notes": "" if control else "x" * 400_000}
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        got = lab.outcome(cluster.call("/", "rule", args))
    return "{5: 1}" in got, f"the call got {got}"


@check
@marks.timed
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
    """forms-5. A call in JSON has what takes the place of an optional key and of a `RawValue`, and is repeated in
    binary. That must get the first outcome. In the control it is repeated with the keys as JSON has them."""

    def grant(key):
        return {"rule": {"is": "Grants", "to": {"Everybody": 1, key: 2}, "note": {"sword": {"edge": 1}}}}

    first = grant('{"Player":"null"}')
    again = message_pack(first if control else grant("KEY")).replace(b"\xa3KEY", message_pack({"Player": "null"}))
    with lab.Cluster("forms_world", 1, 0, FLAGS) as cluster:
        at = lab.now_ms()
        result = cluster.do("/", "rule", first, token=cluster.token("eve"), client="phone", at=at)
        reply = reply_in_binary(cluster, "rule", again, "phone", at)
    return result.encode() in reply, f"the retry got {reply[:80]}"


@check
def forms_build_with_types_that_json_loses(control):
    """forms-5, types-6. A build has an option of an option, an optional key and a `RawValue` where clients meet them.
    Its node must not start, and `loom check-build` must name each place. The control's build has none."""
    program = lab.programs / ("forms_world" if control else "forms_refused")
    places = ["the visible field `motto`", "the argument `to` of `give`", "the argument `note` of `give`"]
    with lab.CommandedCluster("forms_world", 1, 0, FLAGS) as cluster:
        code, said = cluster.command("check-build", program)
        if control:
            return code == 0, said
        data = cluster.folder / "refused"
        start = [program, "node", "--insecure", "--name", "new", "--data", data]
        node = subprocess.run(start, capture_output=True, text=True, timeout=60)
        is_refused = code != 0 and node.returncode != 0 and not data.exists()
    return is_refused and all(it in said and it in node.stderr for it in places), node.stderr
