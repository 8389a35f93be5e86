"""Going from release 0.1.0 to this build. $OLD_PROGRAMS is a folder with `deploy_old` as that release builds it."""

import lab
import marks
from lab import check, outcome, poll, require
from support.features_world import World
from support.ledger_load import old_programs
from support.rollouts import start_with


@check
@marks.needs_old_programs
def deploy_refused_after_release(control):
    """A node of 0.1.0 is started with a build of this release that the deploy check refuses. It says to start the node
    with its previous build, which must then serve. In the control the previous build is of this release too."""
    new = lab.programs / "deploy_old"
    previous = new if control else old_programs() / "deploy_old"
    with World(previous, flags=["--disk-mib", "1024"]) as cluster:
        cluster.do("/", "fill", {"silver": 3})
        cluster.program = new
        start_with(cluster, 0, "copper")
        require(poll(lambda: not cluster.is_running(0), 10), "the build was let in")
        advice = cluster.log(0).splitlines()[-1]
        cluster.program = previous
        if not start_with(cluster, 0, "silver"):
            return False, f"the new build says: {advice}; the previous one says: {cluster.log(0).splitlines()[-1]}"
        copper = outcome(cluster.call("/", "copper"))
    return copper == 300, f"the previous build serves again, and the purse has {copper}"
