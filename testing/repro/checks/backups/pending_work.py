"""Backups and restores, where they meet follow-ups, dead letters, unique names and wrong clocks."""

import signal
import struct
import time

import marks
from lab import check, now_ms, poll, require
from support.features_world import ABROAD, EAST, WEST, World, answer, backup_file

WINDOW = ["--retry-window", "4"]


def total(cluster):
    return sum(report["coins"] for report in cluster.do("/region:eu", "audit"))


@check
def features_restore_in_place(control):
    """A region is backed up while payments are on their way within it. Later it is deleted, and restored from that
    backup. The payments must then arrive. In the control it is restored into a new cluster."""
    count = 3000
    with backup_file() as file:
        with World() as cluster:
            ada, bob = cluster.open_account(EAST, "ada", count), cluster.open_account(WEST, "bob")
            cluster.do(ada, "pay_slowly", {"to": bob, "count": count, "rounds": 1_000_000})
            cluster.must("backup", file, "--context", "/region:eu")
            require(cluster.coins(bob) < count, "all had arrived before the backup")
            require(poll(lambda: total(cluster) == count, 60), "the payments did not arrive")
            cluster.do("/", "raze", {"region": "eu"})
            time.sleep(1)
            if not control:
                restored, said = cluster.loom("restore", file)
                if not restored:
                    return True, f"the restore was refused: {said}"
                poll(lambda: total(cluster) == count, 30)
                found, dead = total(cluster), len(cluster.listed("dead-letters"))
        if control:
            with World() as cluster:
                cluster.must("restore", file)
                poll(lambda: total(cluster) == count, 30)
                found, dead = total(cluster), len(cluster.listed("dead-letters"))
    return found == count, f"{found} of {count} coins are there, and {dead} dead letters"


@check
def features_restore_sends_again(control):
    """A region is backed up while payments are on their way to another. Some windows later it is deleted and restored.
    No payment may arrive twice. In the control the window is longer than that."""
    count = 1000
    with backup_file() as file, World(flags=[] if control else WINDOW) as cluster:
        ada, bob = cluster.open_account(EAST, "ada", count), cluster.open_account(ABROAD, "bob")
        cluster.do(ada, "pay_slowly", {"to": bob, "count": count, "rounds": 1_000_000})
        cluster.must("backup", file, "--context", "/region:eu")
        require(cluster.coins(bob) < count, "all had arrived before the backup")
        require(poll(lambda: cluster.coins(bob) == count, 60), "the payments did not arrive")
        poll(lambda: cluster.coins(bob) != count, 15, 0.5)
        cluster.do("/", "raze", {"region": "eu"})
        time.sleep(1)
        cluster.loom("restore", file)
        time.sleep(8)
        coins = cluster.coins(bob)
    return coins == count, f"{count} coins were sent, and {coins} have arrived"


@check
def features_restore_hides_dead_letters(control):
    """An address has one dead letter when its region is backed up, and three when that is deleted and restored. The
    first is discarded. The other two must still be listed. In the control nothing is restored."""
    with backup_file() as file, World() as cluster:
        ada = cluster.open_account(EAST, "ada")
        for count in (1, 2, 3):
            cluster.do(ada, "write", {"to": "nobody", "text": f"letter {count}"})
            require(poll(lambda: len(cluster.listed("dead-letters")) == count, 10), "no dead letter was kept")
            if count == 1:
                cluster.must("backup", file, "--context", "/region:eu")
        cluster.do("/", "raze", {"region": "eu"})
        time.sleep(1)
        if not control and not cluster.loom("restore", file)[0]:
            return True, "the restore was refused"
        cluster.must("dead-letters", "discard", "--yes", cluster.listed("dead-letters")[0]["id"])
        time.sleep(1)
        left = len(cluster.listed("dead-letters"))
    return left == 2, f"{left} of the other 2 dead letters are listed"


@check
def features_restore_owner_name(control):
    """Ada's bag is backed up, Ada travels, and the bag is restored at its old path. No second Ada may come of that.
    In the control the backup is of Ada herself."""
    with backup_file() as file, World() as cluster:
        ada = cluster.open_account(EAST, "ada")
        cluster.do("/", "found", {"region": "us", "town": "main"})
        cluster.do(ada, "add_bag", {"name": "main"})
        cluster.must("backup", file, "--context", ada if control else f"{ada}/bag:main")
        cluster.do("/", "travel", {"name": "ada", "from": EAST, "to": ABROAD})
        time.sleep(1)
        restored, _ = cluster.loom("restore", file)
        paths = [report["path"] for report in cluster.do("/", "audit")]
    return len(paths) == 1, f"the restore {'succeeded' if restored else 'was refused'}; accounts: {' '.join(paths)}"


@check
def features_restore_replays_names(control):
    """A region is backed up just after Ada has travelled within it and Bob was deleted, while the directory of names has
    yet to hear of that. In a new cluster, Bob's name must be free, and Ada's once she is deleted. The directory's node
    is paused only to widen that moment. In the control it is not."""
    with backup_file() as file:
        with World(size=2) as cluster:
            cluster.open_account(EAST, "ada"), cluster.open_account(WEST, "bob")
            root = cluster.where("/")
            other = 1 - root
            cluster.pin("/region:eu", other)
            time.sleep(1)
            # Buckets are created where the root is.
            if not control:
                cluster.processes[root].send_signal(signal.SIGSTOP)
            cluster.do("/", "travel", {"name": "ada", "from": EAST, "to": WEST}, node=other)
            cluster.do(WEST, "expel", {"name": "bob"}, node=other)
            time.sleep(0.5)
            cluster.must("backup", file, "--context", "/region:eu", "--without-latest-bans", nodes=[other])
        with World() as cluster:
            cluster.must("restore", file)
            time.sleep(1)
            require(cluster.do(WEST, "expel", {"name": "ada"}), "Ada was not restored")
            free = {name: cluster.can_sign_up(EAST, name) for name in ("ada", "bob")}
    return all(free.values()), "no account exists; " + ", ".join(f"`{name}` is {'free' if is_free else 'taken'}" for name, is_free in free.items())


def with_clock(seconds):
    def environment(cluster, node):
        if not (cluster.folder / "clock").exists():
            (cluster.folder / "clock").write_bytes(struct.pack("q", seconds))
        return {"LD_PRELOAD": cluster.program.parent / "clockshift.so", "SHIFT_FILE": cluster.folder / "clock"}

    return World(flags=WINDOW, environment=environment)


def play_ahead(cluster, ahead_s, for_s):
    """Clients take their time from the node, as they do from `hello`."""
    began = time.monotonic()
    while time.monotonic() - began < for_s:
        cluster.do("/", "found", {"region": "eu", "town": "east"}, at=now_ms() + 1000 * ahead_s)
        time.sleep(0.2)


@check
@marks.slow
def features_restore_expires_itself(control):
    """A cluster's clock is 25 s ahead, with a window of 4 s. Its backup is restored into a cluster whose clock is right,
    at a time whose calls the old one has forgotten. The restore must end, and its timer must run within 10 s of when it
    is due, which is by the clock that set it. In the control both clocks are right."""
    ahead_s = 0 if control else 25
    with backup_file() as file:
        with with_clock(ahead_s) as cluster:
            at = now_ms() + 1000 * ahead_s
            cluster.do("/", "found", {"region": "eu", "town": "east"}, at=at)
            cluster.do("/region:eu", "start_clock", {"town": "east", "hangs": False}, at=at)
            play_ahead(cluster, ahead_s, 30)
            cluster.must("backup", file)
            due = time.monotonic() + ahead_s
        with World(flags=WINDOW) as cluster:
            restored, said = cluster.loom("restore", file)
            beats = lambda: cluster.http(0, f"/v1/inspect?context={EAST}")[1].get("fields", {}).get("beats")
            first = beats()
            ticks = bool(poll(lambda: beats() != first, max(0, due - time.monotonic()) + 10))
    return restored and ticks, f"{said[:170]}; its timer {'runs' if ticks else 'sleeps'}"


@check
@marks.open_bug("K55")
def features_wrong_clock_later(control):
    """A lone node starts with a clock that is 30 s ahead, serves for five windows, and is restarted with the right time.
    When the true time gets to the dates that it has forgotten, new calls must be served. In the control its clock is right."""
    ahead_s = 0 if control else 30
    with with_clock(ahead_s) as cluster:
        began = time.monotonic()
        play_ahead(cluster, ahead_s, 20)
        cluster.stop(0)
        (cluster.folder / "clock").write_bytes(bytes(8))
        cluster.start(0)
        cluster.await_health()
        answers = []
        while time.monotonic() - began < 50:
            answers.append(answer(cluster.call("/region:eu", "audit")))
            time.sleep(0.25)
    expired = answers.count("expired")
    return set(answers) == {"ok"}, f"with the right time on all sides, {expired} of {len(answers)} new calls were `expired`"
