"""The dashboard's retries of parked tasks. They need Chromium, and `npm --prefix dashboard ci`."""

import os
import shutil
import subprocess
from pathlib import Path

import marks
from lab import check, end_with_parent, poll, require
from support.ops_world import Realm

DRIVER = Path(__file__).resolve().parents[2] / "shims/shift_dashboard.mjs"


def park_purchases(world, town, pets):
    for pet in pets:
        world.do(town, "adopt", {"pet": pet})
        world.do(f"{town}/pet:{pet}", "buy", {"coins": 500})
    require(poll(lambda: len(world.listed("tasks")) == len(pets), 10), "the tasks were not parked")
    world.bring_provider_back()


def press(world, button, meanwhile=lambda: None):
    """Presses the button that matches, and confirms. Returns what the dialog then says."""
    require(browser := os.environ.get("CHROMIUM") or shutil.which("chromium"), "install Chromium, or set CHROMIUM")
    command = ["node", DRIVER, browser, "https://{}:{}/".format(*world.address(0)), world.operator, button]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, preexec_fn=end_with_parent, **pipes) as driver:
        require(driver.stdout.readline(), "the button could not be pressed")
        meanwhile()
        said = driver.communicate("\n")[0].strip()
    require(said, "the dialog gave no outcome")
    return said


@check
@marks.timed
def shift_dashboard_pays_a_stranger(control):
    """shift-6. P96, and docs/recovery.md: a deleted context's task is retried only if it is named.

    A pet with a parked purchase is deleted, and another gets its name. The operator retries the whole page. The new pet
    must not get the 500 coins. In the control he runs `loom tasks retry --from /`."""
    with Realm() as world:
        town = world.town("east", "a")
        park_purchases(world, town, ["rex", "tom", "zed"])
        world.do(town, "release", {"pet": "rex"})
        world.do(town, "adopt", {"pet": "rex"})
        said = world.must("tasks", "retry", "--from", "/") if control else press(world, "^Retry these")
        require(poll(lambda: world.do(f"{town}/pet:zed", "balance"), 10), "no task was retried")
        coins = poll(lambda: world.do(f"{town}/pet:rex", "balance"), 2) or 0
    return coins == 0, f"the new pet has {coins} coins; the operator was told: {said}"


@check
@marks.timed
def shift_dashboard_misses_a_traveller(control):
    """shift-7. docs/dashboard.md: a retry takes effect once.

    A pet with a parked purchase goes to another town while the dialog asks. If that then says `ok`, the task must not
    be left parked. In the control the pet stays."""
    with Realm() as world:
        a, b = world.town("east", "a"), world.town("east", "b")
        park_purchases(world, a, ["rex"])
        said = press(world, "^Retry$", lambda: control or world.do("/", "travel", {"pet": "rex", "from": a, "to": b}))
        left = len(world.listed("tasks"))
    return not left or not (control or said.startswith("ok")), f"{left} tasks are still parked; the page said: {said}"
