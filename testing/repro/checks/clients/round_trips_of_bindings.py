"""Values of many forms, through generated bindings. See `apps/menagerie.rs`."""

import subprocess

from lab import CommandedCluster, check, require
from support.attending_drivers import SHIMS, addresses_of, mono_program


def round_trips(is_plain):
    """For each form, whether its values came back as they were. They pass through C#, or else as plain JSON."""
    with CommandedCluster("menagerie", 1, 0, ["--disk-mib", "512", "--memory-mib", "512"]) as cluster:
        if is_plain:
            events = cluster.http(0, "/v1/schema")[1]["contexts"]["world"]["events"]
            values = {it[4:]: cluster.do("/", it) for it in events if it.startswith("get_")}
            return {
                name.title().replace("_", ""): cluster.do("/", f"same_{name}", {"values": it})
                for name, it in values.items()
            }
        bindings = cluster.folder / "Game.cs"
        code, output = cluster.command("generate", "csharp", "--out", bindings)
        require(code == 0, f"loom generate: {output}")
        program = mono_program(bindings, SHIMS / "typed/RoundTrips.cs")
        arguments = [addresses_of(cluster)[0], cluster.folder / "keys/node.pem", cluster.server]
        lines = subprocess.run([*program, *arguments], capture_output=True, text=True, timeout=40).stdout.splitlines()
    require(lines, "nothing was tried")
    return {line[4:].partition(":")[0]: line.endswith(": True, 0 unrecognized") for line in lines}


@check
def csharp_bindings_give_values_back(control):
    """N335, N336. A C# program reads values of many forms into their generated types, and sends them back. Each must be
    recognized, and must arrive as it was. The control sends them back as plain JSON."""
    forms = round_trips(control)
    wrong = [name for name, is_same in forms.items() if not is_same and name != "WholeFloat"]
    return not wrong, f"{len(wrong)} of {len(forms) - 1} forms did not come back: {wrong}"


@check
def csharp_makes_a_whole_float_an_integer(control):
    """The same for `1.0` in a `serde_json::Value`."""
    is_same = round_trips(control)["WholeFloat"]
    return is_same, f"it came back as it was: {is_same}"
