"""An event that changes which children a context has, before that context's upgrade has run."""

from lab import Cluster, check, require

REGION = "/region:eu"


@check
def owner_is_upgraded_before_it_gains_a_unique_child(control):
    """Three players sign up in a region, by `cx.create_unique`. The next build counts sign-ups: the region's
    `#[upgrade]` counts the accounts that it has, and `sign_up` adds one. After the rollout `loom inspect`, which "shows
    a context as it will be after its upgrade", gives 3. A fourth player signs up, and the count must then be 4. In the
    control a query has upgraded the region before."""
    build = {"COUNTED_BUILD": "earlier"}
    with Cluster("counted_accounts", size=3, tolerate=1, environment=lambda *_: build) as cluster:
        cluster.do("/", "found", {"region": "eu"})
        for name in ("ada", "bob", "cy"):
            cluster.do("/", "sign_up", {"region": REGION, "name": name})
        build["COUNTED_BUILD"] = "later"
        cluster.restart_one_by_one()
        _, inspected = cluster.http(0, f"/v1/inspect?context={REGION}")
        require(inspected.get("fields", {}).get("sign_ups") == 3, f"the region was inspected as {inspected}")
        if control:
            cluster.do(REGION, "sign_ups")
        cluster.do("/", "sign_up", {"region": REGION, "name": "di"})
        counted = cluster.do(REGION, "sign_ups")
    return counted == 4, f"the count was 3, and after one more sign-up it is {counted}"
