"""Directories of backups, as cron and its neighbours use them."""

import json
import shutil
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, poll, require
from support.backup_world import World, offline, scratch


def fill(cluster, mib):
    towns = [cluster.town("east", f"t{number}") for number in range(mib // 5)]
    for town in towns:
        for step in range(10):
            cluster.do(town, "stock_up", {"first": 50 * step, "count": 50, "bytes": 10_000})
    return towns


def is_being_written(folder):
    try:
        return any(file.stat().st_size for file in folder.glob(".loom-*"))
    except FileNotFoundError:
        return False


@check
def backup_dated_by_one_clock(control):
    """One node of five has a clock that is half an hour ahead. It restarts, and a backup goes through it as soon as it
    answers. Its clock is then set right, a note is changed, and another backup is added through the other nodes. A
    restore of the directory must have the changed note. In the control that clock is right."""
    with scratch() as folder:
        (folder / "clock").write_bytes(struct.pack("q", 0 if control else 1800))
        world = World(size=5, tolerate=2)
        shifted = {"LD_PRELOAD": world.program.parent / "clockshift.so", "SHIFT_FILE": folder / "clock"}
        world.environment = lambda _, node: shifted if node == 4 else {}
        with world as cluster:
            town = cluster.town("east", "a")
            cluster.do(town, "note", {"key": "state", "text": "old"})
            for restarts in range(1, 9):  # noqa: B007 (the figure has it)
                cluster.stop(4)
                cluster.start(4)
                said = poll(
                    lambda: (
                        (done := cluster.loom("backup", "--json", "--to", folder / "series", nodes=[4]))[0] and done[1]
                    ),
                    30,
                    0,
                )
                require(said, "no backup was taken")
                if (ahead_s := round(json.loads(said)["at"] / 1000 - time.time())) > 60:
                    break
                cluster.await_health()
            (folder / "clock").write_bytes(bytes(8))
            cluster.do(town, "note", {"key": "state", "text": "new"})
            cluster.must("backup", "--to", folder / "series", nodes=range(4))
        with World(founded=False) as new:
            restored, said = new.restore(folder / "series")
            if not restored:
                return "--at" in said, f"the restore was refused: {said}"
            note = new.do(town, "noted", {"key": "state"}, token=new.operator)
    return (
        note == "new",
        f"after {restarts} restarts a backup was dated {ahead_s} s ahead; the restored note is `{note}`",
    )


@check
@marks.timed
def backup_folder_removed_meanwhile(control):
    """A whole folder is removed, as the manual allows, while a backup is being added to it. If that command succeeds,
    the directory must be restorable. In the control the folder is removed just before the command starts."""
    with scratch() as folder, World() as cluster:
        series = folder / "series"
        town = fill(cluster, 60)[0]
        cluster.must("backup", "--to", series)
        cluster.do(town, "note", {"key": "state", "text": "new"})
        [old] = series.iterdir()
        if control:
            shutil.rmtree(old)
        command = cluster.spawn("backup", "--to", series)
        if not control:
            require(poll(lambda: is_being_written(series), 20, 0.001), "the backup did not begin")
            shutil.rmtree(old)
        said = " ".join(command.communicate(timeout=60)[0].replace(str(series), "").split())
        if command.returncode:
            return not control, f"the backup failed: {said}"
        code, checked = offline("restore", series, "--check")
    return code == 0, f"the backup said: {said} The check said: {checked.replace(str(series), '')[:230]}"


@check
def backup_two_clusters_one_folder(control):
    """A copy for testing is restored from the live world's directory, and its cron then adds a backup to that directory
    too. That must be refused, or a restore of the directory must not give the copy's world without a word. In the
    control the copy has its own directory."""
    with scratch() as folder:
        with World() as live, World(founded=False) as copy:
            town = live.town("east", "a")
            live.do(town, "note", {"key": "state", "text": "live"})
            live.must("backup", "--to", folder / "series")
            require(copy.restore(folder / "series")[0], "the copy was not restored")
            copy.do(town, "note", {"key": "state", "text": "test"}, token=copy.operator)
            live.do(town, "note", {"key": "state", "text": "live and later"})
            live.must("backup", "--to", folder / "series")
            _, added = copy.loom("backup", "--to", folder / ("own" if control else "series"))
        with World(founded=False) as new:
            restored, said = new.restore(folder / "series")
            note = restored and new.do(town, "noted", {"key": "state"}, token=new.operator)
    is_told = "cluster" in added or "clusters" in said or "another cluster" in said
    return note == "live and later" or is_told, f"the restored note is `{note}`; the restore said: {said[:70]}"


@check
def backup_stopped_leaves_its_file(control):
    """`loom backup FILE --force` is ended three times with SIGTERM, as `timeout` or a service manager does, and then
    runs to its end. Only FILE may be left. In the control the command is `loom backup --to`, which removes what was
    left."""
    with scratch() as folder, World() as cluster:
        fill(cluster, 60)
        arguments = ["backup", *(["--to", folder] if control else [folder / "world.backup", "--force"])]
        for _ in range(3):
            earlier, command = set(folder.glob(".loom-*")), cluster.spawn(*arguments)

            def has_begun(earlier=earlier):
                return any(file.stat().st_size > 1 << 20 for file in set(folder.glob(".loom-*")) - earlier)

            require(poll(has_begun, 20, 0.001), "the backup did not begin")
            command.send_signal(signal.SIGTERM)
            command.communicate()
        cluster.must(*arguments)
        left = [file.stat().st_size >> 20 for file in folder.glob(".loom-*")]
    return not left, f"{len(left)} hidden files are left, of {left} MiB"


@check
def backup_many_at_once(control):
    """A script backs up 36 towns of one shard side by side, each into its own file. No node fails, and the disk has
    room, so each backup must succeed. In the control four run at a time."""
    with scratch() as folder, World() as cluster:
        towns = fill(cluster, 180)

        def back_up(town):
            return cluster.loom("backup", folder / town.rpartition(":")[2], "--context", town)

        began = time.monotonic()
        with ThreadPoolExecutor(4 if control else len(towns)) as pool:
            failures = [said for succeeded, said in pool.map(back_up, towns) if not succeeded]
    return not failures, f"{len(failures)} of {len(towns)} failed in {time.monotonic() - began:.0f} s: {failures[:1]}"
