"""A black-box checker of Loom's promises. It exits with 1 if one was broken. See docs/internals/testing.md."""

import argparse
import asyncio
import gc
import pathlib
import signal
import sys

from . import caravan, check, crowds, drills, floods, local, losses, machine, play, record
from .wire import securing

COMMANDS = """run: start nodes here, play and disturb them, and check the record; record: play against --cluster;
check: check a record; falsify: show that the checks fail on falsified copies of a (short) record;
drill: scripts for what random faults never reach"""


def parse():
    parser = argparse.ArgumentParser(prog="python3 -m testing.blackbox", description=__doc__)
    add = parser.add_argument
    add("command", choices=["run", "record", "check", "falsify", "drill"], help=COMMANDS)
    add("record", type=pathlib.Path, help="the record's folder, which `run`, `record` and `drill` make")
    add("--seconds", type=float, default=200)
    add("--rate", type=float, default=1500, help="events a second")
    add("--processes", type=int, default=4, help="that share the rate")
    add("--regions", type=int, default=3)
    add("--rooms", type=int, default=8, help="in each region")
    add("--move-every", type=float, default=2, help="seconds; 0 for no moves during play")
    add("--seed", type=int, default=1)
    add("--cluster", help="HOST:PORT,... of every node of a founded cluster, which is insecure but for --caravan")
    add("--shared-world", action="store_true", help="other regions are being played, with constant totals")
    add("--mirrors", action="store_true", help="also mirror every third room, twice")
    add("--caravan", action="store_true", help="play the caravan on secure nodes, instead of Emberfall")
    add("--keys", type=pathlib.Path, help="the folder of keys, for `record --caravan`")
    add("--only", help="the one drill to make, such as a_zone_is_lost")
    add("--binary", help="target/release/emberfall, or test-app there for --caravan")
    add("--nodes", type=int, default=7)
    add("--cores", type=int, default=1, help="of each node")
    options = parser.parse_args()
    if options.command == "record" and not options.cluster:
        parser.error("`record` needs --cluster")
    if options.command == "record" and options.caravan and not options.keys:
        parser.error("`record --caravan` needs --keys")
    options.binary = options.binary or f"target/release/{'test-app' if options.caravan else 'emberfall'}"
    return options


def record_cluster(options):
    addresses = options.cluster.split(",")
    if options.caravan:
        addresses = map(securing(options, "checker", "operator"), addresses)
    (caravan if options.caravan else play).play(options, asyncio.run(play.name_nodes(addresses)))


def run_here(options):
    with machine.watched(options.record), local.Cluster(options, options.nodes + 1) as cluster:  # One joins later.
        asyncio.run(cluster.found(options.nodes))
        (caravan if options.caravan else play).play(options, cluster.addresses, cluster.disturb)


def run_drill(options, script):
    with local.Cluster(options, 8) as cluster:
        drill = drills.Drill(cluster, script.__name__.replace("_", " "))
        asyncio.run(script(drill))
    return drill.verdict


def main():
    options = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So that the nodes are stopped.
    if options.command not in ("check", "falsify"):
        options.record.mkdir(parents=True)
    if options.command == "record":
        return record_cluster(options)
    if options.command == "run":
        run_here(options)
    if options.command == "drill":
        scripts = drills.DRILLS + crowds.DRILLS + floods.DRILLS + losses.DRILLS
        with machine.watched(options.record):
            verdicts = [run_drill(options, script) for script in scripts if options.only in (None, script.__name__)]
    else:
        gc.disable()  # Millions of objects and no cycles: collecting would double the time.
        verdicts = (check.falsify if options.command == "falsify" else check.check)(record.load(options.record))
    broken = any(verdict.breaches for verdict in verdicts)
    print(*verdicts, *machine.evidence(options.record, in_full=broken), sep="\n")
    sys.exit(broken)


if __name__ == "__main__":
    main()
