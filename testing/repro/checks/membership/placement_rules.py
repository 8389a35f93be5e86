"""Rules of placement."""

import time

from lab import check, require
from support.cluster_rig import Rig


@check
def cluster_rule_is_withdrawn(control):
    """A pin is set at one node, and once that has been answered, withdrawn at another, as behind a load balancer. It must be gone.
    In the control both calls go to one node."""
    with Rig() as rig:
        for n in range(20):
            codes = [
                rig.http(0, "/v1/rules", {"target": f"/bank:{n}", "place": "pin", "node": "n1"})[0],
                rig.set_rule(0 if control else 3, {"target": f"/bank:{n}", "place": "default"})[0],
            ]
            require(codes == [200, 200], f"the calls got {codes}")
        time.sleep(2)
        left = len(rig.http(3, "/v1/rules")[1]["rules"])
        return left == 0, f"{left} of 20 pins that were withdrawn still hold"
