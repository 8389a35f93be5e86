"""C# programs and their generated bindings, when the application changes as `docs/evolution.md` allows."""

import contextlib
import subprocess

from lab import CommandedCluster, SetUpError, check, require
from support.attending_drivers import SHIMS, addresses_of, mono_program

FLAGS = ["--disk-mib", "512", "--memory-mib", "512"]
PROGRAM = SHIMS / "typed/shipped_Purse.cs"


def compiled(cluster, source=PROGRAM):
    """Generates the bindings of the running build, and gives a function that runs one task of the program."""
    bindings = cluster.folder / "Game.cs"
    code, output = cluster.command("generate", "csharp", "--out", bindings)
    require(code == 0, f"loom generate: {output}")
    program = mono_program(bindings, source)

    def run(task):
        arguments = [task, addresses_of(cluster)[0], cluster.folder / "keys/node.pem", cluster.server]
        return subprocess.run([*program, *arguments], capture_output=True, text=True, timeout=40).stdout.strip()

    return run


@check
def csharp_drops_a_new_variant_that_is_a_key(control):
    """N343. A game ships with bindings for a purse that is a map by currency. A deploy adds a currency, and the shipped
    game reads the purse and sends it back. The new entry must stay, or the call must be refused. In the control the
    purse travels as a list of pairs."""
    build = {"BUILD": "1"}
    with CommandedCluster("shipped_game", 1, 0, FLAGS, lambda *_: build) as cluster:
        run = compiled(cluster)
        build["BUILD"] = "2"
        cluster.restart_one_by_one()
        cluster.do("/", "reward", {"gold": 5, "gems": 7})
        said = run("list" if control else "map")
        require(said == "done" or said.startswith("failed"), f"the program said: {said}")
        purse = cluster.do("/", "purse")["coins"]
    return purse == {"Gold": 5, "Gems": 7}, f"5 gold and 7 gems came back as {purse}; the program said: {said}"


@check
def csharp_argument_changes_its_place(control):
    """N335. `reward(#[default] gold)` gains a last argument, `#[default] gems`, and the bindings are written again. The
    unchanged call `Reward(100)` must still give gold, or else not compile while `Reward(gold: 100)` does. In the
    control the call names its argument."""
    build, purses = {"BUILD": "1"}, []
    with CommandedCluster("shipped_game", 1, 0, FLAGS, lambda *_: build) as cluster:
        for number in "12":
            build["BUILD"] = number
            cluster.restart_one_by_one()
            cluster.do("/", "set_purse", {"purse": {"coins": {}}})
            run = compiled(cluster)
            if not control:
                by_place = cluster.folder / "ByPlace.cs"
                by_place.write_text(PROGRAM.read_text().replace("Reward(gold: 100)", "Reward(100)"))
                with contextlib.suppress(SetUpError):
                    run = compiled(cluster, by_place)
            said = run("reward")
            require(said == "done", f"the program said: {said}")
            purses.append(cluster.do("/", "purse")["coins"])
    return purses == [{"Gold": 100}] * 2, f"the same call gave {purses[0]} before the deploy, and {purses[1]} after it"
