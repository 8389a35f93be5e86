"""Calls that are all made after an issuer's prefix has changed, while its retry records stay under the former one."""

import hashlib
import hmac
import json
import time

from lab import CommandedCluster, base64url, check, now_ms, outcome, poll, require
from support.recorded_faults import FLAGS

SECRET = b"the secret of a login service, which is long enough"


def entry(issuer, prefix, audiences=("game",), revision=0):
    terms = {"issuer": issuer, "prefix": prefix, "audience": audiences, "revision": revision, "secret": "login.secret"}
    return "[[issuers]]\n" + "".join(f"{name} = {json.dumps(value)}\n" for name, value in terms.items())


def token_of_ada(issuer, audience="game"):
    claims = {"iss": issuer, "aud": audience, "sub": "ada", "exp": int(time.time()) + 3600}
    body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return body + "." + base64url(hmac.digest(SECRET, body.encode(), hashlib.sha256))


class Revised(CommandedCluster):
    """One node, whose issuer `login` begins with this prefix."""

    def __init__(self, prefix):
        super().__init__("clients_app", 1, 0, FLAGS)
        self.first = entry("login", prefix)

    def _make_keys(self):
        super()._make_keys()
        (self.folder / "keys/login.secret").write_bytes(SECRET)
        (self.folder / "keys/issuers.toml").write_text(self.first)

    def revise(self, *entries):
        query = {"client": "first", "seq": 1, "at": now_ms(), "to": "/", "event": "total"}
        require(self.answer(query, token_of_ada("login")) == 0, "the first entry was not taken")
        draft = self.folder / "issuers.new"
        draft.write_text("".join(entries))
        draft.replace(self.folder / "keys/issuers.toml")
        self.restart_one_by_one()

    def answer(self, call, token):
        def attempt():
            got = outcome(self.http(0, "/v1/call", call, token, timeout=20)[1] or None)
            return got != "unavailable" and [got]

        answers = poll(attempt, 30)
        require(answers, "the node stayed unavailable")
        return answers[0]


def addition():
    return {"client": "phone", "seq": 1, "at": now_ms(), "to": "/", "event": "add"}


@check
def former_prefix_and_a_later_audience(control):
    """P28. An issuer gets the prefix `new:` and a second audience. After that, `new:ada` calls with a token for one
    audience, and retries with one for the other. The call must be applied once. In the control the prefix has always
    been `new:`."""
    with Revised("new:" if control else "old:") as cluster:
        cluster.revise(entry("login", "new:", ["game", "sequel"], revision=1))
        call = addition()
        require(cluster.answer(call, token_of_ada("login")) == 1, "the call was not applied")
        retried = cluster.answer(call, token_of_ada("login", "sequel"))
        total = cluster.do("/", "total")
    return total == 1, f"the retry got {retried}, and the call was applied {total} times"


@check
def former_prefix_and_a_token_of_the_cluster(control):
    """P28. The same, but the retry has a token for `new:ada` that is signed with the cluster's own secret."""
    with Revised("new:" if control else "old:") as cluster:
        cluster.revise(entry("login", "new:", revision=1))
        call = addition()
        require(cluster.answer(call, token_of_ada("login")) == 1, "the call was not applied")
        retried = cluster.answer(call, cluster.token("new:ada"))
        total = cluster.do("/", "total")
    return total == 1, f"the retry got {retried}, and the call was applied {total} times"


@check
def former_prefix_goes_to_another_issuer(control):
    """P33. An issuer moves from the prefix `old:` to `new:`, and another gets `old:`. Then `new:ada` and `old:ada`
    each make a call, with the same `client` and `seq`. An id belongs to its subject, so both must be applied. In the
    control the first issuer has always had `new:`."""
    with Revised("new:" if control else "old:") as cluster:
        cluster.revise(entry("login", "new:", revision=1), entry("forum", "old:"))
        require(cluster.answer(addition(), token_of_ada("login")) == 1, "the first call was not applied")
        second = cluster.answer(addition(), token_of_ada("forum"))
        total = cluster.do("/", "total")
    return (second, total) == (2, 2), f"the other player got {second}, and {total} of the 2 calls were applied"
