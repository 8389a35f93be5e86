"""N207: a new `token.secret` ends all old tokens."""

import os
import time

from lab import check, poll, require
from support.guarded_worlds import world
from support.late_bodies import begun

PAUSE_S = 10


@check
def late_operator_passes_a_new_secret(control):
    """Somebody with a leaked secret sends the head of `POST /v1/bans`, as an operator. The secret is replaced. Ten
    seconds after the node has begun to refuse the old token, the body follows, and bans the real operator. In the
    control the head too is sent then."""
    with world(size=1) as cluster:
        token = cluster.token("thief", "operator")

        def replace_secret():
            time.sleep(0.5)
            cluster.secret = os.urandom(32).hex().encode()
            (cluster.folder / "keys/token.secret").write_bytes(cluster.secret)
            cluster.operator = cluster.token("admin", "operator")
            require(poll(lambda: cluster.http(0, "/v1/status", token=token)[0] == 401, 5), "the old secret stays")
            time.sleep(PAUSE_S)

        if control:
            replace_secret()
        with begun(cluster, "/v1/bans", token) as finish:
            if not control:
                replace_secret()
            status = finish({"subject": "admin"})
        own = cluster.http(0, "/v1/status")[0]
    figure = f"{PAUSE_S} s after the change the old token's request got {status}, and the operator now gets {own}"
    return own == 200, figure
