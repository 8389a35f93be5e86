"""Login services in `issuers.toml`. The tokens are signed by the `openssl` command."""

import json
import time

from lab import check, require
from support.elastic_cluster import Towns
from support.login_services import SERVICE, Key, list_issuer, published, whoami


def named_by_path(path_of):
    with Towns(1, 0) as cluster:
        key = Key(cluster.folder, "key")
        (cluster.folder / "keys/jwks.json").write_text(json.dumps({"keys": [key.jwk]}))
        list_issuer(cluster, path_of(cluster.folder / "keys"))
        require(whoami(cluster, key.token(iss=SERVICE, aud="town"))[0] == 200, "a good token is refused")
        own = whoami(cluster, key.token(iss=SERVICE, client_id="town"))
        other_game = whoami(cluster, key.token(iss=SERVICE, client_id="another-game"))
        other_tenant = whoami(cluster, key.token(iss="https://login.example.com/another-tenant"))
        figure = (
            f"another game's token: {other_game}, another issuer's: {other_tenant}, this game's access token: {own[0]}"
        )
        return (other_game[0], other_tenant[0], own[0]) == (401, 401, 200), figure


@check
def field_key_set_is_named_by_its_full_path(control):
    """`issuers.toml` names the key folder's `jwks.json` by its full path. The issuer and the audience must still be
    checked."""
    return named_by_path(lambda keys: "jwks.json" if control else keys / "jwks.json")


@check
def field_key_set_is_named_with_a_dot(control):
    """`issuers.toml` names `./jwks.json`. The issuer and the audience must still be checked."""
    return named_by_path(lambda _: "jwks.json" if control else "./jwks.json")


def rotation(just_before):
    """The service publishes a key, and only then signs with it. Its first token must not be refused for good."""
    with Towns(1, 0) as cluster:
        keys, withdrawn, new = (
            [Key(cluster.folder, "first")],
            Key(cluster.folder, "withdrawn"),
            Key(cluster.folder, "new"),
        )
        stale, fresh = (key.token(iss=SERVICE, aud="town") for key in (withdrawn, new))
        with published(keys) as url:
            list_issuer(cluster, url)
            time.sleep(2.5)
            just_before(cluster, stale)
            keys.append(new)
            first = whoami(cluster, fresh)[0]
            time.sleep(3)
            require(whoami(cluster, fresh)[0] == 200, "the new key is never taken")
        return first in (200, 503), f"the first token of the new key got {first}"


@check
def field_new_key_beside_a_stale_token(control):
    """Another player still has a token of a key that was withdrawn long ago."""
    return rotation(lambda cluster, stale: control or whoami(cluster, stale))


@check
def field_new_key_just_after_a_fetch(control):
    """The node has just fetched the set for another reason. SIGHUP stands for the fetch of every five minutes."""
    return rotation(lambda cluster, _: control or (cluster.processes[0].send_signal(1), time.sleep(0.5)))


@check
def field_new_key_under_the_old_id(control):
    """The service makes a new key at its restart, and gives it the same `kid`."""
    with Towns(1, 0) as cluster:
        keys, new = [Key(cluster.folder, "first", "main")], Key(cluster.folder, "new", None if control else "main")
        with published(keys) as url:
            list_issuer(cluster, url)
            time.sleep(2.5)
            keys[0], fresh, codes = new, new.token(iss=SERVICE, aud="town"), []
            while len(codes) < 15 and 200 not in codes:
                codes.append(whoami(cluster, fresh)[0])
                time.sleep(1)
        return 200 in codes, f"its token got {codes}"
