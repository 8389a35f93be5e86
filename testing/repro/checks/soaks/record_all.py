"""Checks a record of clients' requests against every promise that a record can judge.

    testing/repro/run record_                                  # one run of each profile, and the test of the checker
    python3 testing/repro/checks/soaks/record_all.py --seeds 1-5     # many runs, and a verdict for each promise

`apps/record_world.rs` is the application, `record_clients` the load and the recorder, `record_rig` the cluster and the
faults, `record_model` and `record_judge` the checker. With `--control` there are no faults, moves or backups. It needs
root, `ip` and `nft`. A break that has a check of its own is marked with its id, such as `record-2`, and fails no
profile's check. The verdicts count it.
"""

import argparse
import collections
import json
import os
import pickle
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if __name__ == "__main__":
    sys.dont_write_bytecode = True
    sys.path[0] = str(Path(__file__).resolve().parents[2])

import build
import lab
import marks
from support.record_judge import judge
from support.record_rig import Run

CRASHES = ["kill", "kill", "term", "pause"]
CUTS = ["isolate", "deaf", "mute", "link", "tangle"]
DISKS = ["wipe", "old_disk", "old_disk", "reboot", "power", "kill_all", "drain", "add"]
EVERYTHING = CRASHES + CUTS + DISKS + ["clock", "clock"]
SMALL = ["--resident-mib", "1", "--pending-mib", "1", "--erase-within", "64"]
APART = [{"target": kind, "place": "apart"} for kind in ("room", "hero")]
USUAL = {"nodes": 5, "workers": 2, "rate": 500, "seconds": 35, "faults": EVERYTHING}
PROFILES = {
    "calm": {"faults": [], "moves": 8, "judges_waits": True},
    "one_fault": {"faults": ["kill", "term", "pause", "isolate"], "at_once": 1, "calm": 6, "judges_waits": True},
    "crashes": {"faults": CRASHES + ["kill_all"], "calm": 1, "lengths": [0.02, 0.2, 0.6, 1.5]},
    "cuts": {"faults": CUTS, "calm": 1.5},
    "disks": {"faults": CRASHES[:1] + DISKS, "nodes": 6, "spare": 1, "lengths": [0.05, 1, 3, 12]},
    "clocks": {"faults": ["clock"], "window": 20},
    "cores": {"cores": 3, "rules": APART, "spare": 1},
    "small": {"flags": SMALL, "window": 8, "ballast": 20000, "loads": 12, "keys": 600},
    "churn": {"churn": 5, "levels": 3, "moves": 10, "movers": 2, "faults": CRASHES + CUTS, "rate": 300},
    "three": {
        "nodes": 3,
        "tolerate": 1,
        "cores": 2,
        "flags": SMALL,
        "window": 15,
        "ballast": 4000,
        "churn": 2,
        "spare": 1,
    },
    "alone": {
        "nodes": 1,
        "tolerate": 0,
        "cores": 4,
        "faults": ["kill_all", "term", "pause", "power"],
        "rules": APART,
        "rate": 1500,
        "churn": 3,
    },
    "deploy": {
        "faults": ["deploy"] * 4 + CRASHES + ["isolate"],
        "moves": 8,
        "churn": 3,
        "ballast": 300,
        "seconds": 25,
        "rules": APART[:1],
    },
    "large": {
        "keys": 6000,
        "hot": 0.6,
        "rate": 250,
        "compares_every": 50,
        "flags": SMALL,
        "root_mirrors": 0,
        "faults": CRASHES + CUTS + ["wipe"],
    },
    "hot": {
        "hot": 0.85,
        "rate": 1200,
        "across": 2,
        "faults": CRASHES + CUTS,
        "rules": APART,
        "overloads": True,
        "seconds": 25,
    },
    "brief": {
        "window": 3,
        "faults": CRASHES + CUTS + ["kill_all"],
        "lengths": [0.3, 2, 5, 8],
        "churn": 4,
        "later": 2,
        "rate": 300,
    },
    "slow": {
        "faults": ["slow", "slow", "stutter", "lossy"],
        "flags": SMALL,
        "ballast": 20000,
        "churn": 3,
        "moves": 10,
        "movers": 2,
        "calm": 1,
    },
    "jitter": {
        "faults": ["stutter", "stutter", "lossy", "link"],
        "churn": 4,
        "moves": 20,
        "movers": 4,
        "calm": 0.4,
        "cores": 2,
        "rate": 300,
        "backups": 2,
    },
    "tight": {
        "flags": ["--memory-mib", "48", "--player-records-mib", "1"],
        "disk": 192,
        "ballast": 100000,
        "loads": 8,
        "window": 10,
        "overloads": True,
    },
    "moving": {
        "moves": 50,
        "movers": 4,
        "rate": 250,
        "across": 0.3,
        "churn": 3,
        "windows": [1, 4],
        "faults": CRASHES + CUTS,
        "calm": 4,
        "lengths": [0.05, 0.6, 1.5],
    },
    "moving_small": {
        "moves": 50,
        "movers": 4,
        "rate": 250,
        "across": 0.3,
        "churn": 3,
        "windows": [1, 4],
        "faults": ["kill", "term"],
        "flags": SMALL,
        "window": 5,
        "nodes": 3,
        "tolerate": 1,
        "cores": 2,
        "lengths": [0.05],
        "ballast": 30000,
    },
    "sessions": {
        "close": 0.97,
        "across": 0.2,
        "rate": 4000,
        "windows": [8, 32],
        "faults": ["kill", "kill", "term", "pause", "isolate", "mute"],
        "calm": 1,
        "lengths": [0.05, 0.7, 1.2],
        "moves": 20,
        "movers": 2,
        "stay": 30,
        "seconds": 25,
        "at_once": 1,
        "overloads": True,
        "restore": False,
    },
    "dates": {
        "window": 4,
        "misdated": 0.3,
        "bad": 0.03,
        "close": 0.9,
        "across": 0.3,
        "moves": 30,
        "movers": 3,
        "nodes": 3,
        "tolerate": 1,
        "windows": [1, 8],
        "faults": CRASHES + ["isolate", "clock", "clock", "kill_all"],
        "seconds": 25,
        "restore": False,
        "backups": 0,
    },
    "refusals": {
        "token_life": 2,
        "bad": 0.08,
        "close": 0.9,
        "across": 0.3,
        "moves": 20,
        "movers": 2,
        "nodes": 3,
        "tolerate": 1,
        "windows": [8, 32],
        "rate": 3000,
        "flags": ["--player-calls", "6", "--player-records-mib", "1"],
        "faults": CRASHES + ["isolate"],
        "seconds": 25,
        "restore": False,
        "backups": 0,
    },
    "namesakes": {
        "namesakes": 0.4,
        "close": 0,
        "nodes": 3,
        "tolerate": 1,
        "rate": 200,
        "windows": [1, 2],
        "moves": 10,
        "looks_every": 0.4,
        "seconds": 20,
        "faults": ["kill", "term", "pause"],
        "calm": 5,
        "lengths": [0.05, 0.7],
    },
    "too_many": {"faults": ["three_disks", "three_disks", "kill"], "lengths": [1, 3, 6], "calm": 5, "seconds": 30},
    "power": {
        "faults": ["blackout", "blackout", "pause"],
        "flags": SMALL,
        "ballast": 8000,
        "disk": 192,
        "calm": 5,
        "moves": 10,
        "movers": 2,
        "restore": False,
    },
    "power_alone": {
        "faults": ["blackout"],
        "nodes": 1,
        "tolerate": 0,
        "cores": 3,
        "rules": APART,
        "flags": SMALL,
        "ballast": 8000,
        "disk": 384,
        "calm": 4,
        "restore": False,
    },
    "piecemeal": {
        "piecemeal": True,
        "later": 5,
        "close": 0,
        "across": 0.5,
        "churn": 2,
        "nodes": 3,
        "tolerate": 1,
        "seconds": 12,
        "faults": ["pause"],
        "backups": 2,
    },
    "rescue": {
        "ending": "rescue",
        "seconds": 12,
        "moves": 15,
        "movers": 3,
        "churn": 3,
        "faults": CRASHES + CUTS,
        "backups": 0,
        "rules": APART,
    },
    "rescue_small": {
        "ending": "rescue",
        "seconds": 15,
        "moves": 10,
        "movers": 2,
        "flags": SMALL,
        "window": 8,
        "ballast": 20000,
        "cores": 2,
    },
    "fork": {
        "ending": "fork",
        "seconds": 12,
        "moves": 15,
        "movers": 3,
        "churn": 3,
        "faults": CRASHES + CUTS,
        "backups": 0,
    },
    "tides": {"faults": ["tide"], "high_tide": 50, "spare": 3, "rounds": 3, "seconds": 1, "rate": 100, "rules": APART},
    "flood": {
        "rate": 20000,
        "workers": 3,
        "windows": [16, 64, 200],
        "across": 0.3,
        "later": 0.3,
        "seconds": 15,
        "faults": CRASHES,
        "overloads": True,
    },
}


def options_of(name, seed, more=None):
    return USUAL | PROFILES[name] | {"name": name, "seed": seed} | (more or {})


def play(options, control=False):
    """The judges of one run, and of the cluster into which one of its backups was restored."""
    records = Run(options, control).play()
    saved = pickle.dumps((options, *records))
    try:
        judges = [judge(options, record) for record in records if record]
    except Exception:
        Path(os.environ.get("RECORD_KEEP", "."), f"{options['name']}.{options['seed']}.pickle").write_bytes(saved)
        raise
    if (keep := os.environ.get("RECORD_KEEP")) and (
        any("record-" not in key for each in judges for key in each.broken) or os.environ.get("RECORD_KEEP_ALL")
    ):
        Path(f"{keep}/{options['name']}.{options['seed']}.pickle").write_bytes(saved)
    elif keep:
        for log in Path(keep).glob(f"{options['name']}.{options['seed']}.n*.log"):
            log.unlink()
    return judges


def profile_check(name):
    def run(control):
        seed = int(os.environ.get("RECORD_SEED") or random.randrange(1 << 20))
        judges = play(options_of(name, seed), control)
        broken = [(promise, cases) for each in judges for promise, cases in each.broken.items()]
        new = [
            f"{promise} {len(cases)} times: {cases[0][:300]}" for promise, cases in broken if "record-" not in promise
        ]
        met = sorted({promise for promise, _ in broken if "record-" in promise})
        return (
            not new,
            f"seed {seed}, {judges[0].cases['P17']} events, finds with checks of their own: {met}. " + "; ".join(new),
        )

    run.__name__ = f"record_{name}"
    lab.check(marks.needs_root(run))


for profile in PROFILES:
    profile_check(profile)


def falsifications(record):
    """Each changes the record in one place, and names the promises of which the checker must then call one broken."""

    def of(what):
        return [entry for entry in record if entry["is"] == what]

    def middle(entries):
        return entries[len(entries) // 2]

    calls = [call for call in of("call") if call["event"] == "run" and "ok" in (call["reply"] or {}) and call["client"]]
    sets = [call for call in calls if call["to"] == "/room:r0" and call["args"]["program"].startswith('[["set"')]
    feed = of("feed")[0]["records"]

    def fact(sort):
        return middle([each for each in feed if each["data"]["sort"] == sort])

    logs = [entry["log"] for entry in of("subscription") if entry["who"] == "watcher"]
    log = max(logs, key=len)
    output = middle([line for line in log if line[1]["op"] == "output"])
    mirror = max(of("mirror"), key=lambda mirror: len(mirror["log"]))
    updates = [update for update in mirror["log"] if update.get("changes")]

    def lose_event():
        feed.remove(next(each for each in feed if each["stamp"] == middle(sets)["reply"]["stamp"]))

    def apply_twice():
        feed.append(fact("call") | {"stamp": feed[-1]["stamp"][:-1] + "f", "id": "again"})

    def read_stale():
        later = next(call for call in sets if call["sent"] > sets[0]["answered"] + 1)
        sets[0]["sent"], sets[0]["answered"] = later["answered"] + 0.1, later["answered"] + 0.2
        sets[0]["client"] = "another"

    def reorder_client():
        first, second = next(
            (a, b)
            for a in sets
            for b in sets
            if (a["who"], a["client"]) == (b["who"], b["client"]) and a["seq"] < b["seq"]
        )
        first["seq"], second["seq"] = second["seq"], first["seq"]

    def leak():
        line = next(
            line
            for entry in of("subscription")
            if entry["who"] != "watcher"
            for line in entry["log"]
            if line[1].get("withheld")
        )
        entry = next(entry for entry in of("subscription") if line in entry["log"])
        entry["who"] = "watcher"

    def stale_mirror():
        for update in [update for each in of("mirror") for update in each["log"] if update.get("asked")]:
            update["asked"] += 1

    def retry_differs():
        next(each for each in of("again") if "ok" in (each["reply"] or {}))["reply"]["stamp"] = "0"

    yield "a reply is changed", "P18", lambda: middle(sets)["reply"].update(ok="1" + middle(sets)["reply"]["ok"])
    yield "an answered event is lost", "P154", lose_event
    yield "an event is applied twice", "P28", apply_twice
    yield "a write is ordered before one that had been answered", "P19 P20", read_stale
    yield "a client's events change places", "P20", reorder_client
    yield "a retry gets another stamp", "P29 P30", retry_differs
    yield "an output is dropped", "P71", lambda: log.remove(output)
    yield "an output of no event", "P70", lambda: output[1].update(data="7")
    yield "an output is withheld from a server", "N43", leak
    yield "a mirror misses a change", "P78", lambda: middle(updates)["changes"].append([["value"], -1])
    yield "a mirror goes back", "P79", lambda: middle(updates).update(stamp="0")
    yield "mirrors are a second old", "P80", stale_mirror
    yield "a timer is early", "P87 P88", lambda: fact("ring")["data"].update(now=0)
    yield "a follow-up is lost", "P89 P18", lambda: feed.remove(fact("mail"))
    yield (
        "a follow-up arrives twice",
        "P89",
        lambda: feed.append(fact("mail") | {"stamp": fact("mail")["stamp"] + "0", "id": "again"}),
    )
    yield (
        "a task finishes twice",
        "P96",
        lambda: feed.append(fact("task") | {"stamp": fact("task")["stamp"] + "0", "id": "again"}),
    )
    yield "a task is tried without an event", "P95", lambda: of("tries")[0]["lines"].append(["i0", "0", "0"])
    yield (
        "a visit ends twice",
        "P152",
        lambda: feed.append(fact("leave") | {"stamp": fact("leave")["stamp"] + "0", "id": "again"}),
    )
    yield (
        "a consumer misses a record",
        "P154",
        lambda: middle([each for each in of("batch") if each["ids"]])["ids"].pop(0),
    )
    yield (
        "a backup has another value",
        "P107",
        lambda: next(each for each in of("backup") if "contexts" in each)["contexts"]["/room:r0"]["fields"].update(
            value=-1
        ),
    )


@lab.check
@marks.needs_root
def record_checker(control):
    """The checker passes a true record, and notices each falsification of it."""
    options = options_of("calm", 1, {"seconds": 15, "restore": False, "namesakes": 0, "close": 0.5})
    record = Run(options, False).play()[0]
    saved = pickle.dumps(record)
    lab.require(
        not (broken := [key for key in judge(options, record).broken if "record-" not in key]),
        f"the true record breaks {broken}",
    )
    missed, count = [], len(list(falsifications(pickle.loads(saved))))
    for n in range(count):
        what, promises, falsify = list(falsifications(record := pickle.loads(saved)))[n]
        falsify()
        if not set(promises.split()) & set(judge(options, record).broken):
            missed.append(what)
    return not missed, f"the checker noticed {count - len(missed)} of {count} falsifications. " + "; ".join(missed)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("profiles", nargs="*", default=list(PROFILES))
    parser.add_argument("--seeds", default="1-1", metavar="FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--options", type=json.loads, default={}, help="JSON, which goes over each profile's options")
    parser.add_argument("--programs", type=Path, help="take the programs of an earlier build from here")
    parser.add_argument("--results", type=Path, help="append each run's counts to this file")
    parser.add_argument("--one", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    lab.programs = (
        arguments.programs.resolve()
        if arguments.programs
        else build.build_programs(["loom", "record_world", "record_next"])
    )
    first, last = map(int, arguments.seeds.split("-"))
    if arguments.one:
        lab.end_with_parent()
        judges = play(options_of(arguments.profiles[0], first, arguments.options))
        broken = {
            promise + " (restored)" * bool(each.restored): [len(cases), cases[0][:1500]]
            for each in judges
            for promise, cases in each.broken.items()
        }
        cases = sum((each.cases for each in judges), collections.Counter())
        return print(
            json.dumps({"cases": cases, "broken": broken, "figures": judges[0].figures, "pauses": judges[0].pauses})
        )
    build.build_shims(lab.programs)

    def run(job):
        command = [
            sys.executable,
            __file__,
            "--one",
            job[1],
            "--seeds",
            f"{job[0]}-{job[0]}",
            "--programs",
            lab.programs,
            "--options",
            json.dumps(arguments.options),
        ]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=600)
            result = json.loads(done.stdout) if done.returncode == 0 else {"error": done.stderr[-1500:]}
        except subprocess.TimeoutExpired:
            result = {"error": "it took over ten minutes"}
        result = {"profile": job[1], "seed": job[0], "options": arguments.options, "cases": {}, "broken": {}} | result
        print(
            f"{job[1]} {job[0]}: {result['cases'].get('P17')} events",
            result.get("error", ""),
            *(f"\n  {key}: {value[0]} times: {value[1][:400]}" for key, value in result["broken"].items()),
            flush=True,
        )
        if arguments.results:
            with arguments.results.open("a") as file:
                file.write(json.dumps(result) + "\n")
        return result

    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(run, [(seed, name) for seed in range(first, last + 1) for name in arguments.profiles]))
    cases, broken = (
        sum((collections.Counter(result["cases"]) for result in results), collections.Counter()),
        collections.Counter(),
    )
    for result in results:
        broken.update({promise.split()[0]: count for promise, (count, _) in result["broken"].items()})
    for promise in sorted(cases, key=lambda promise: (promise[0], int(promise[1:]))):
        print(
            f"{promise:<5} " + (f"BROKEN in {broken[promise]} of" if broken[promise] else "held in"),
            cases[promise],
            "cases",
        )
    return 2 if any("error" in result for result in results) else 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
