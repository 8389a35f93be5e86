"""What the health checks and `status` tell an operator, and what an operator's calls accept."""

import time

import marks
from lab import check, outcome, poll, require
from support.cluster_rig import Rig


def path_of(size):
    """A path of legal segments with at least so many bytes."""
    segment = "/bank:" + "x" * 44
    return segment * -(-size // len(segment))


@check
def cluster_health_of_a_cut_off_node(control):
    """A node that has been cut off from all others for 6 s serves nothing, so it must fail `/healthz` and `/readyz` (P106).
    In the control it is not cut off, and must pass them."""
    with Rig(allows_faults=True) as rig:
        require(poll(lambda: rig.http(4, "/readyz")[0] == 200, 15), "n4 never became ready")
        cut = [] if control else ["n0", "n1", "n2", "n3"]
        require(rig.http(4, "/v1/faults", {"cut": cut})[0] == 200, "the links were not cut")
        serves = rig.ask(4, "/", "total", limit=6) == 0
        require(serves == control, f"whether n4 serves: {serves}")
        codes = [rig.http(4, path)[0] for path in ("/healthz", "/readyz")]
        return codes == [200 if serves else 503] * 2, f"n4 {'serves' if serves else 'serves nothing'}; /healthz and /readyz say {codes}"


@check
def cluster_ready_with_none_to_spare(control):
    """With two of five nodes dead, a rolling restart may not go on, so `/readyz` must fail (P106). In the control none is dead."""
    with Rig() as rig:
        require(poll(lambda: rig.http(0, "/readyz")[0] == 200, 15), "n0 never became ready")
        if not control:
            rig.kill(3, 4)
            require(poll(lambda: rig.status(0).get("tolerates") == 0, 15), "`tolerates` did not fall to 0")
            time.sleep(3)
        code = rig.http(0, "/readyz")[0]
        return code == (200 if control else 503), f"`tolerates` is {rig.status(0).get('tolerates')}, and /readyz says {code}"


@check
@marks.timed
def cluster_no_advice_after_three_lost(control):
    """Three of five nodes are dead and declared lost. `status` must say what to do next (P103). In the control none is declared."""
    with Rig() as rig:
        rig.kill(2, 3, 4)
        require(poll(lambda: rig.sees_up(0) == {0, 1}, 15), "the nodes are not seen to be down")
        if not control:
            declaration = {"nodes": ["n2", "n3", "n4"]}
            require(poll(lambda: rig.http(0, "/v1/lost", declaration)[0] == 200, 10), "the nodes could not be declared lost")
        time.sleep(8)
        status = poll(lambda: rig.status(0), 5)
        require(status and not status["ready"], "the cluster has no status, or is ready")
        awaited, advice = status.get("awaited"), status.get("advice")
        return bool(awaited or advice), f"the cluster is not ready; `awaited` is {awaited}, and `advice` {advice}"


@check
def cluster_long_path_from_an_operator(control):
    """A `move` of a path that can't exist must get an answer that does not say to repeat it. In the control the path has 650 bytes."""
    with Rig(1, tolerate=0) as rig:
        path = path_of(650 if control else 750)
        code, answer = rig.http(0, "/v1/move", {"context": path, "node": "n0"}, timeout=15)
        require(code, "the node did not answer")
        return 400 <= code < 500, f"a path of {len(path)} bytes got {code}: {str(answer)[:80]}"


@check
def cluster_rule_for_a_huge_target(control):
    """A rule is gossiped and saved for good, so one with a target of 1 MB must be refused. The control's, of 50 bytes, must be taken."""
    with Rig(1, tolerate=0) as rig:
        target = path_of(50 if control else 1_000_000)
        code, _ = rig.http(0, "/v1/rules", {"target": target, "place": "pin", "node": "n0"})
        require(code, "the node did not answer")
        return code == 200 if control else 400 <= code < 500, f"a rule for a target of {len(target)} bytes got {code}"


@check
def cluster_long_path_from_a_client(control):
    """Any path of legal segments is a context's name (P114), so a call to one of 750 bytes is no bad request. The control's has 650."""
    with Rig(1, tolerate=0) as rig:
        path = path_of(650 if control else 750)
        code = outcome(rig.call(path, "gold", limit=10))
        require(code != "no outcome", "the node did not answer")
        return code != "bad_request", f"a call to a path of {len(path)} bytes got `{code}`"
