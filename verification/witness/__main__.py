"""An outside witness of Loom's promises. It exits with 1 if one was broken. See docs/verification.md."""

import argparse
import asyncio
import gc
import pathlib
import signal
import sys
import tempfile

from . import check, local, play, record

COMMANDS = """run: start nodes here, play and disturb them, and check the record; record: play against --cluster;
check: check a record; doctor: show that the checks fail on doctored copies of a (short) record"""


def parse():
    parser = argparse.ArgumentParser(prog="python3 -m verification.witness", description=__doc__)
    add = parser.add_argument
    add("command", choices=["run", "record", "check", "doctor"], help=COMMANDS)
    add("record", type=pathlib.Path, help="the record's folder, which `run` and `record` make")
    add("--seconds", type=float, default=200)
    add("--rate", type=float, default=1500, help="events a second")
    add("--processes", type=int, default=4, help="that share the rate")
    add("--regions", type=int, default=3)
    add("--rooms", type=int, default=8, help="in each region")
    add("--move-every", type=float, default=2, help="seconds; 0 for no moves during play")
    add("--seed", type=int, default=1)
    add("--cluster", help="HOST:PORT,... of every node of a founded, insecure cluster")
    add("--shared-world", action="store_true", help="other regions are being played, with constant totals")
    add("--binary", default="target/release/emberfall")
    add("--nodes", type=int, default=7)
    add("--cores", type=int, default=1, help="of each node")
    options = parser.parse_args()
    if options.command == "record" and not options.cluster:
        parser.error("`record` needs --cluster")
    return options


def run_here(options):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(dir=options.record) as folder:
        cluster = local.Cluster(options, pathlib.Path(folder).resolve())
        try:
            asyncio.run(cluster.found())
            play.play(options, cluster.addresses, cluster.disturb)
        finally:
            for node in cluster.nodes:
                node.stop()


def main():
    options = parse()
    if options.command in ("run", "record"):
        options.record.mkdir(parents=True)
    if options.command == "record":
        return play.play(options, asyncio.run(play.name_nodes(options.cluster.split(","))))
    if options.command == "run":
        run_here(options)
    gc.disable()  # Millions of objects and no cycles: collecting would double the time.
    verdicts = (check.doctor if options.command == "doctor" else check.check)(record.load(options.record))
    print(*verdicts, sep="\n")
    sys.exit(any(verdict.breaches for verdict in verdicts))


if __name__ == "__main__":
    main()
