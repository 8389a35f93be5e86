"""A cache before a login service gives a key set that its own headers show to be out of date."""

import marks
from lab import check, poll, require
from support.cached_key_sets import cached, code_for
from support.elastic_cluster import Towns
from support.login_services import SERVICE, Key, list_issuer, whoami


@check
@marks.open_bug("field-5")
def stale_set_after_a_restart_drops_a_new_key(control):
    """The service has added a key, and the node has taken and saved it. The node restarts, and for a few seconds
    a cache answers with the set from before, whose `Age` and `Last-Modified` say so. The new key's players must
    not get `unauthorized`. In the control the node meets the same answers without a restart."""
    with Towns(1, 0) as cluster:
        old, new, other = (Key(cluster.folder, name) for name in ("old", "new", "other"))
        with cached([old], "Age", "Last-Modified") as service:
            list_issuer(cluster, service.url)
            require(code_for(cluster, old) == 200, "the first key is refused")
            earlier = service.publish([old, new])
            require(code_for(cluster, new) == 200, "the new key is refused")
            require(
                poll(lambda: any("new" in it.read_text() for it in cluster.data(0).glob("key-set-*.json")), 10),
                "the set was not saved",
            )
            service.stale += [earlier] * 4
            if control:
                token = other.token(iss=SERVICE, aud="town")
                require(poll(lambda: whoami(cluster, token) and len(service.stale) < 3, 30), "nothing was fetched")
            else:
                cluster.restart_one_by_one()
            code = code_for(cluster, new)
            return code == 200, f"a token of the new key got {code}"
