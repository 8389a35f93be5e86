"""`loom rescue` in a script."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import lab
from lab import check, require
from support.backup_world import World, scratch


@check
def backup_rescue_read_by_head(control):
    """The only disk of 400 towns is lost. A script keeps the start of the rescue's long report with `head`, under
    `pipefail`. The exit code must not be 0, which says that every confirmed event is there. In the control `tail` reads
    it."""
    with scratch() as folder, World(size=2) as cluster:
        cluster.town("east", "first")
        kept = cluster.where("/")

        def send_away(number):
            town = cluster.town("east", f"{number:064}")
            return cluster.http(0, "/v1/move", {"context": town, "node": f"n{1 - kept}"}, timeout=30)[0] == 200

        with ThreadPoolExecutor(8) as pool:
            require(sum(pool.map(send_away, range(400))) > 350, "the towns did not move")
        cluster.stop_all()
        script = f'set -o pipefail; "$0" rescue "$1" "$2" | {"tail" if control else "head"} -n 20'
        done = subprocess.run(
            ["bash", "-c", script, lab.programs / "loom", folder / "world.backup", cluster.data(kept)],
            capture_output=True,
            text=True,
        )
        require("No disk has" in done.stdout or "lost" in done.stdout, f"nothing was lost: {done.stdout} {done.stderr}")
    return (
        done.returncode != 0,
        f"the exit code is {done.returncode}; a line of the report: {done.stdout.splitlines()[1]}",
    )
