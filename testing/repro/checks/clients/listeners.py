"""What a mirror tells its listeners."""

from lab import CommandedCluster, check, require
from support.attending_drivers import Client, languages

ROOM = "/room:a"


@check
def wire_listener_misses_a_change_of_type(control: bool) -> tuple[bool, str]:
    """wire-17. A visible JSON value changes from 1 to `true`, and then to 3. Each client's listener must hear of both
    changes (P124). In the control it first changes to 2."""
    heard = {}
    with CommandedCluster("guard_app", 1, 0, ["--disk-mib", "1024", "--memory-mib", "512"]) as cluster:
        cluster.do("/", "open", {"room": "a"})
        for language in languages():
            cluster.do(ROOM, "pin", {"key": language, "value": 1})
            with Client(language, cluster) as client:
                require(client.ask("mirror", "view", to=ROOM, changes=["boards", language]), "there is no mirror")
                for value in (2 if control else True, 3):
                    cluster.do(ROOM, "pin", {"key": language, "value": value})
                    require(client.ask("sync", "synced", at="view"), "the mirror did not catch up")
                changes = heard[language] = []
                while 3 not in changes and (change := client.report("changes", 15)):
                    changes += [change["now"]] * (change.get("before") is not None)
    return all(len(changes) == 2 for changes in heard.values()), f"the listeners heard {heard}"
