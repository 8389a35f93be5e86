"""Values that change, or can't be read, on their way between a node and a client."""

import json
import subprocess

import lab
from lab import check, is_ok, now_ms, outcome, require
from support.attending_drivers import SHIMS, addresses_of, mono_program
from support.client_worlds import world

MAX_CALL_BYTES = 1 << 20


@check
def wire_none_as_a_key_comes_back_as_a_name(control):
    """wire-3. A JSON client gets a map that has a key for those without a guild, and sends it back unchanged.
    The application must get what it gave (P26), and not the purse of a guild called `null`. In the control every key is
    a name.

    Cause: `quote_key` in `crates/protocol/src/transcode.rs` writes a key that is no string as its JSON, in quotes.
    `decode_json` in `crates/runtime/src/encoding.rs` has no inverse of that."""
    guild = "red" if control else None
    with world() as cluster:
        purses = cluster.do("/", "pay", {"guild": guild, "coins": 500})
        stored = cluster.do("/", "refill", {"purses": purses})
    return stored == [[guild, 500]], f"{json.dumps(purses)} was stored as {json.dumps(stored)}"


@check
def wire_none_as_a_key_is_hidden_by_a_name(control):
    """wire-3. That map has 500 coins under that key, and 1 under a guild that its players have called `null`. A JSON
    client must see both entries (P115). In the control the guild is called `red`.

    Cause: `quote_key` writes both keys as `"null"`."""
    with world() as cluster:
        cluster.do("/", "pay", {"guild": None, "coins": 500})
        purses = cluster.do("/", "pay", {"guild": "red" if control else "null", "coins": 1})
    return sum(purses.values()) == 501, f"of 501 coins, the client sees {json.dumps(purses)}"


@check
def wire_tuple_keys_can_not_be_sent(control):
    """wire-3. A JSON client gets a `BTreeMap<(i32, i32), u32>`, and sends it back unchanged. That must be taken (P26,
    P115). The control's map is empty.

    Cause: as for `wire_none_as_a_key_comes_back_as_a_name`."""
    with world() as cluster:
        if not control:
            cluster.do("/", "prepare", {"deaths": 1})
        _, _, tiles = cluster.do("/", "all")
        reply = cluster.call("/", "lay", {"tiles": tiles})
    return is_ok(reply), f"{json.dumps(tiles)} got {reply.get('error', 'ok')}"


@check
def wire_bindings_miss_a_renamed_member(control):
    """wire-4. A member has `rename(serialize = "guild")` and the `alias` that the compiler asks for. A C# game reads
    the struct through generated bindings, and saves it unchanged. The member must keep its value (N335, P26). In the
    control the member has a plain `rename`.

    Cause: `describe` in `crates/runtime/src/schema.rs` describes results, outputs, views and records as they are read,
    and not as they are written. So the bindings of all three languages look for a name that no node sends."""
    query = "badge" if control else "profile"
    with world() as cluster:
        cluster.do("/", "prepare", {"deaths": 1})
        before, bindings = cluster.do("/", query), cluster.folder / "Game.cs"
        code, output = cluster.command("generate", "csharp", "--name", "Game", "--out", bindings)
        require(code == 0, f"loom generate: {output}")
        program = mono_program(bindings, SHIMS / "typed/wire_Profile.cs")
        arguments = [addresses_of(cluster)[0], cluster.folder / "keys/node.pem", cluster.server]
        done = subprocess.run([*program, *arguments], capture_output=True, text=True, timeout=40)
        require(done.returncode == 0, f"the game failed: {done.stdout}")
        after = cluster.do("/", query)
    return after == before, f"{json.dumps(before)} was saved as {json.dumps(after)}"


@check
def wire_rust_mirror_can_not_read_its_types(control):
    """wire-5. A view has an infinite `f64`, a `u128` and a map with tuples as keys. A Rust client with default settings
    must read each from its mirror in the application's own type (P26, P124). In the control it reads them from a
    query's result.

    Cause: `Mirror` in `crates/client/src/mirror.rs` keeps its copy as JSON in either encoding, and `get` and
    `on_change` read that with plain Serde, which knows none of the forms that Loom's JSON gives these values."""
    return run_rust_client("query" if control else "mirror")


@check
def wire_rust_json_arguments_with_number_keys(control):
    """wire-3. A Rust client with default settings gives its arguments by `json!`, as the client's documentation does.
    One is a map with numbers as keys. It must be taken, as it is from a JSON client (P115). In the control the
    arguments have their own types.

    Cause: such keys are strings in JSON, and stay so in MessagePack, whose decoder reads no number from a string."""
    return run_rust_client("send-typed" if control else "send-json")


def run_rust_client(way):
    with world() as cluster:
        cluster.do("/", "prepare", {"deaths": 0})
        arguments = [addresses_of(cluster)[0], cluster.folder / "keys/ca.pem", cluster.server, way]
        done = subprocess.run([lab.programs / "wire_reader", *arguments], capture_output=True, text=True, timeout=40)
        require(done.returncode == 0, f"the client failed: {done.stderr}")
    return "Err(" not in done.stdout, "; ".join(done.stdout.splitlines())


@check
def wire_retry_outgrows_the_limit(control):
    """wire-6. A call that is 4 bytes under 1 MiB commits. Its retry has gained an `ack`, as the protocol allows, and
    must get the original result (P29). It gets `too_large`, which says that the event was not applied. The control's
    call is 100 bytes shorter.

    Cause: `Fields::set` in `crates/protocol/src/json/fields.rs` counts `ack` in a call's size."""
    call = {"client": "c", "seq": 2, "at": now_ms(), "to": "/", "event": "post", "args": {"text": ""}}
    # A node does not count the spaces between a call's fields, but does count the one within `args`.
    size = len(json.dumps(call, separators=(",", ":"))) + 1
    call["args"]["text"] = "x" * (MAX_CALL_BYTES - size - (104 if control else 4))
    with world() as cluster:
        cluster.do("/", "post", {"text": ""}, client="c")
        _, first = cluster.http(0, "/v1/call", call, cluster.server)
        require(is_ok(first), f"the first copy got {first}")
        _, retry = cluster.http(0, "/v1/call", call | {"ack": 1}, cluster.server)
    return retry == first, f"the first copy got {outcome(first)}, and its retry {outcome(retry)}"
