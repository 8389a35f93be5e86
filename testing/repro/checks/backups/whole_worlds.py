"""A whole world's restore that is interrupted or spread, and work that a restore holds."""

import functools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, is_ok, outcome, poll, require
from support.backup_world import World, scratch
from support.client_drivers import Proxy
from support.record_world import facts, open_world, run
from support.restore_world import Game
from support.upgradable import Upgradable


def stage(world):
    reply = world.call("/", "loom.restore.progress", token=world.operator, limit=1)
    return (reply["ok"] or {"stage": "none"})["stage"].lower() if is_ok(reply) else None


def interrupt(world, file, is_time, *more):
    with world.spawn("restore", file, "--tolerate", str(world.tolerate), *more) as command:
        poll(lambda: command.poll() is not None or is_time(), 60, 0.001)
        command.kill()
        said = command.communicate()[0]
    require(command.returncode == -signal.SIGKILL, f"the restore ended by itself: {said}")


class Turnstile(Proxy):
    """Calls `look` before it passes anything on to the node, so a command takes no step that a check has not seen."""

    def __init__(self, target, look):
        self.look, self.lock = look, threading.Lock()
        super().__init__(target)

    def may_pass(self):
        with self.lock:
            return self.look()


def interrupt_exactly(world, file, is_time, *more):
    """Kills a restore before its first request after `is_time()`. The nodes must give it no address of their own."""
    is_due = threading.Event()

    def look():
        if not is_due.is_set() and is_time():
            is_due.set()
        return not is_due.is_set()

    with Turnstile(world.address(0), look) as way:
        interrupt(world, file, is_due.is_set, *more, "--address", way.address)


def back_up_towns(file, count):
    """Each town has 5 MB, an account and a sale."""
    with World() as old:
        towns = [old.town(f"r{number % 3}", f"t{number}") for number in range(count)]
        old.do("/", "tune", {"item": "rent", "coins": 3})
        for number, town in enumerate(towns):
            for step in range(10):
                old.do(town, "stock_up", {"first": 50 * step, "count": 50, "bytes": 10_000})
            old.do("/", "sign_up", {"town": town, "name": f"a{number}", "coins": 5})
            old.do(town, "sell", {"id": town})
        old.must("backup", file)
    return towns


def count_whole(world, towns):
    return sum(outcome(world.call(town, "stocked", limit=5)) == 500 for town in towns)


@check
def border_resume_opens_an_empty_world(control):
    """A world's restore is killed while it waits for a paused node. It is resumed, and killed while it vets the file.
    Once a third command says that the world is restored, all towns must be there. In the control the first is killed
    while it loads, and so is the second."""
    with scratch() as folder:
        towns = back_up_towns(file := folder / "world", 6)
        with World(3, 1, founded=False, flags=["--public-address", "none"]) as new:

            def has_reached(wanted):
                return new.status(0).get("founded") and stage(new) == wanted

            if control:
                interrupt_exactly(new, file, lambda: has_reached("loading"))
                interrupt(new, file, lambda: time.sleep(0.1) or True, "--resume")
            else:
                interrupt_exactly(new, file, lambda: has_reached("none"))
                new.await_health()
                paused = new.processes[max({1, 2} - {new.where("/")})]

                def pause_when_checking():
                    if stage(new) == "checking":
                        paused.send_signal(signal.SIGSTOP)
                    return True

                with Turnstile(new.address(0), pause_when_checking) as way:
                    has_claimed = functools.partial(new.do, "/", "loom.restore.sources", token=new.operator)
                    interrupt(new, file, has_claimed, "--address", way.address)
                    way.look = lambda: False
                    with way.lock:
                        paused.send_signal(signal.SIGCONT)
                require(stage(new) == "checking", "the first command was killed too late")
                interrupt_exactly(new, file, lambda: stage(new) == "none", "--resume")
            is_restored, said = new.restore(file, "--resume")
            if "without --resume" in said:
                is_restored, said = new.restore(file)
            whole = count_whole(new, towns) if is_restored else 0
    return whole == len(towns), f"{whole} of {len(towns)} towns are there after: {said[:200]}"


@check
@marks.slow
def border_spread_world_is_resumed(control):
    """A world of 100 MB with names, a feed and a table is restored into five nodes of 256 MiB that tolerate one loss.
    The command is killed while it places and while it loads, and the root's leader too. The resumed restore must bring
    everything. In the control nothing is killed."""
    with scratch() as folder:
        towns = back_up_towns(file := folder / "world", 20)
        with World(5, 1, founded=False, disk_mib=256) as new:
            if not control:
                interrupt(new, file, lambda: stage(new) == "loading" and (time.sleep(0.3) or True))
                new.stop(leader := new.where("/"), signal.SIGKILL)
                time.sleep(2)
                new.start(leader)
                ask = {"token": new.operator, "limit": 1}
                interrupt(
                    new, file, lambda: time.sleep(2) or new.call(towns[0], "loom.restore.probe", **ask), "--resume"
                )
            is_restored, said = new.restore(file, *([] if control else ["--resume"]))
            if not is_restored:
                return False, f"{said}; {new.loom('status')[1][:600]}"
            whole = count_whole(new, towns)
            named = sum(
                new.do("/", "loom.find", {"kind": "account", "name": f"a{number}"})["paths"]
                == [f"{town}/account:a{number}"]
                for number, town in enumerate(towns)
            )
            priced = sum(new.do(town, "price", {"item": "rent"}) == 3 for town in towns)
            sales = len(new.do("/loom.feed:sales", "loom.feed.read", {"consumer": "check"})["records"])
            places = [new.where(town) for town in towns]
    figure = f"of 20: {whole} towns, {named} names, {priced} prices, {sales} sales; at {places}"
    return whole == named == priced == sales == 20, figure


@check
@marks.timed
@marks.open_bug("border-2")
def border_flat_world_is_restored(control):
    """One town has 90,000 pets of 1 KB. The world is restored into four nodes of 256 MiB that tolerate one loss, where
    it fits on each disk. That must end within 100 s. In the control the disks have 1,024 MiB, so nothing is spread."""
    with scratch() as folder:
        with Game() as old:
            town = old.town("r", "t")
            for first in range(0, 90_000, 500):
                old.do(town, "breed", {"first": first, "count": 500, "bytes": 1000})
            old.must("backup", folder / "world")
        with Game(4, 1, founded=False, disk_mib=1024 if control else 256) as new:
            began = time.monotonic()
            is_restored, said = new.restore(folder / "world")
            took, status = time.monotonic() - began, new.loom("status")[1]
    return is_restored, f"after {took:.0f} s: {said[:150]}; {status[:500]}"


@check
@marks.slow
def border_held_facts_fail_a_timer(control):
    """A timer that skips no period records 2 MB of facts a second. Its room is deleted 25 s after the backup, and
    restored. The timer must run for each period. In the control the backup is taken just before the deletion."""
    with Upgradable("record_world") as world:
        open_world(world)
        run(world, "/room:a", ["always", "t", 100, "x" * 200_000, [["add", 1]]])
        began = time.monotonic()
        time.sleep(25 if control else 0)
        world.must("backup", world.folder / "world", "--context", "/room:a")
        time.sleep(0 if control else 25)
        run(world, "/", ["delete", "room", "a"])
        world.must("restore", world.folder / "world")

        def lacks():
            return int((time.monotonic() - began) * 10) - int(run(world, "/room:a", ["sum"], event="ask"))

        has_caught_up = poll(lambda: lacks() < 3, 15)
        figure = f"it lacks {lacks()} periods; the log names the limit: {'DEAD_LETTER_BYTES' in world.log(0)}"
    return bool(has_caught_up), figure


@check
@marks.open_bug("border-4")
def border_rescue_parks_new_tasks(control):
    """A timer sets itself again every 300 ms, and starts a task each time. The world is stopped, rescued, and restored
    6 s later, so it has done nothing since. After `tasks retry`, none may stay parked. The control restarts it."""
    with Upgradable("record_world") as old, Upgradable("record_world", founded=False) as new:
        open_world(old)
        steps = []
        for _ in range(40):
            steps = [["task", "poll", []], ["timer", "t", 300, "tick", steps]]
        run(old, "/room:a", *steps)
        old.rescue(old.folder / "world")
        time.sleep(6)
        world = old if control else new
        old.start_all() if control else new.must("restore", old.folder / "world", "--tolerate", "0")
        time.sleep(12)
        world.must("tasks", "retry", "--from", "/")
        parked = [it for it in world.listed("tasks") if "restore" in it["why"]]
    return not parked, f"{len(parked)} tasks that never ran stay parked"


@check
def border_held_facts_arrive_once(control):
    """Five timers fire after the backup, and again after a restore in place. Their five facts must be held, and arrive
    once each if the operator insists. A repeating timer must soon be held no more. The control lacks the five."""
    with Upgradable("record_world") as world:
        open_world(world)
        for number in range(0 if control else 5):
            run(world, "/room:a", ["timer", f"t{number}", 2000, "once", []])
        run(world, "/room:a/room:x", ["every", "t", 100, "tick", []])
        world.must("backup", world.folder / "world")
        time.sleep(4)
        poll(lambda: control or facts(world, "ring").count("/room:a") >= 5, 10)
        run(world, "/", ["delete", "room", "a"])
        world.must("restore", world.folder / "world", "--context", "/room:a")
        time.sleep(4)
        held, before = len(world.listed("dead-letters")), facts(world, "ring").count("/room:a")
        world.must("dead-letters", "retry", "--from", "/", "--even-if-applied")
        poll(lambda: control or facts(world, "ring").count("/room:a") >= 10, 10)
        time.sleep(2)  # For a second copy.
        left, after = len(world.listed("dead-letters")), facts(world, "ring").count("/room:a")
    is_right = (before, after, left) == ((0, 0, 0) if control else (5, 10, 0))
    return is_right, f"{held} were held and {left} are left; the feed had {before}, and has {after}"


@check
@marks.slow
def border_many_slow_backups(control):
    """24 backups of a world of 20 MB run at once, beside writes that force checkpoints. Each must succeed, and be
    whole. In the control four run at a time."""
    with scratch() as folder, World(disk_mib=512) as world:
        town, done = world.town("r", "t"), threading.Event()

        def write(step):
            return world.call(town, "stock_up", {"first": step % 40 * 50, "count": 50, "bytes": 10_000})

        def keep_writing():
            step = 0
            while not done.wait(0.01):
                write(step := step + 1)

        def back_up(number):
            is_done, said = world.loom("backup", file := folder / str(number))
            return world.loom("restore", "--check", file) if is_done else (False, said)

        require(all(is_ok(write(step)) for step in range(40)), "the town was not filled")
        (writer := threading.Thread(target=keep_writing, daemon=True)).start()
        began = time.monotonic()
        with ThreadPoolExecutor(4 if control else 24) as pool:
            failures = [said for is_done, said in pool.map(back_up, range(24)) if not is_done]
        done.set()
        writer.join()
    return not failures, f"{len(failures)} of 24 failed in {time.monotonic() - began:.0f} s: {failures[:1]}"
