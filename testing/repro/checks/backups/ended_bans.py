"""The rescue of a cluster that has had many bans."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

import marks
from lab import check, require
from support import shifted_clocks
from support.backup_world import World, offline, scratch

DAY = 86_400
SWEEP_S = 610  # A node forgets old bans every ten minutes.


def ban_all(world, subjects, seconds):
    """One request for each, as a game's moderation makes them."""

    def ban_some(some):
        connection = http.client.HTTPSConnection(*world.address(0), context=world.tls, timeout=20)
        for subject in some:
            body = json.dumps({"subject": subject, "seconds": seconds})
            connection.request("POST", "/v1/bans", body, {"Authorization": f"Bearer {world.operator}"})
            answer = connection.getresponse()
            said = answer.read()
            require(answer.status == 200, f"a ban was refused: {said}")
        connection.close()

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(ban_some, [subjects[first::32] for first in range(32)]))


def restore_into_new_nodes(file):
    with World(founded=False) as new:
        succeeded, said = new.restore(file)
        return succeeded and len(new.do("/", "audit")) == 1, said[:260]


@check
@marks.slow
def rescue_outlives_ended_bans(control):
    """P105. A cluster bans 23,000 players a week, each for a minute. After three weeks it lists no ban, and its disk
    is rescued whole. That file must be restored. In the control the cluster has run for two weeks.

    It takes 22 minutes, since the node must forget each week's bans."""
    weeks = 2 if control else 3
    world = World()

    def environment(cluster, node):
        variables = shifted_clocks.environment(cluster, node)
        shifted_clocks.shift_clock(cluster, node, (week - weeks) * 8 * DAY)
        return variables

    world.environment, week = environment, 0
    with scratch() as folder:
        with world:
            for week in range(1, weeks + 1):
                ban_all(world, [f"player-{week}-{number}" for number in range(23_000)], 60)
                world.stop_all()
                world.start_all()
                world.await_health()
                time.sleep(SWEEP_S if week < weeks else 0)
            world.town("east", "a")
            require(world.listed("bans") == [], "some bans have not ended")
            world.stop_all()
            code, said = offline("rescue", folder / "world", world.data(0))
            require(code == 0, f"the rescue is not whole: {said}")
        return restore_into_new_nodes(folder / "world")
