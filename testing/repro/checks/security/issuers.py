"""Nodes whose `issuers.toml` differ. A caller must be the same at all of them, or its retries are applied again."""

import hashlib
import hmac
import json
import shutil
import tempfile
import time

import lab
from lab import Socket, base64url, check, now_ms, outcome, poll, require
from support.recorded_faults import FLAGS

SECRET = b"the secret of a login service, which is long enough"
FIRST = 'prefix = "login:"'


class Logins(lab.CommandedCluster):
    """Three nodes, each with a key folder of its own, and a login service."""

    def __init__(self, entries=(FIRST,) * 3):
        super().__init__("clients_app", 3, 1, FLAGS)
        self.entries, self.starting = dict(enumerate(entries)), 0

    def _security_flags(self):
        return ["--keys", self.folder / f"keys{self.starting}"]

    def _make_keys(self):
        super()._make_keys()
        for node in self.nodes:
            keys = self.folder / f"keys{node}"
            shutil.copytree(self.folder / "keys", keys)
            (keys / "login.secret").write_bytes(SECRET)
            (keys / "cluster.id").symlink_to(self.folder / "keys/cluster.id")
            self.list_issuer(node, self.entries[node])

    def start(self, node, prepare=lambda: None):
        self.starting = node
        super().start(node, prepare)

    def list_issuer(self, node, entry):
        draft = self.folder / "issuers.new"
        listed = f'[[issuers]]\nissuer = "login"\naudience = "game"\nsecret = "login.secret"\n{entry}\n'
        draft.write_text(listed if entry else "issuers = []")
        draft.replace(self.folder / f"keys{node}/issuers.toml")

    def replace(self, node, entry):
        """Gives the node an empty disk and another entry."""
        self.stop(node)
        shutil.rmtree(self.data(node))
        self.list_issuer(node, entry)
        self.start(node)
        self.await_health()

    def copy_at(self, node, call):
        """The outcome of one copy of Ada's call, at this node alone."""
        return outcome(self.http(node, "/v1/call", call, login_token(), timeout=20)[1] or None)

    def copy_by_socket(self, node, call):
        with Socket(self, node, None, "json") as socket:
            socket.send([{"op": "auth", "token": login_token()}, {"op": "call", **call}])
            return outcome(socket.read()[0])


def login_token():
    claims = {"iss": "login", "aud": "game", "sub": "ada", "exp": int(time.time()) + 3600}
    body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return body + "." + base64url(hmac.digest(SECRET, body.encode(), hashlib.sha256))


def addition(client="phone"):
    return {"client": client, "seq": 1, "at": now_ms(), "to": "/", "event": "add"}


@check
def issuers_wiped_node_has_another_prefix(control):
    """P28. Ada's call is applied, and retried at a node that has been replaced with another prefix. That must not take
    her token, must say why in `status`, and must give the first outcome once its file is mended. In the control the new
    node has the same prefix."""
    with Logins() as cluster:
        call = addition()
        require(poll(lambda: cluster.copy_at(0, call) == 1, 30), "the call was not applied")
        cluster.replace(2, FIRST if control else 'prefix = "other:"')
        if not control:
            got = [cluster.copy_at(2, call), cluster.copy_by_socket(2, call)]
            if got != ["unavailable"] * 2:
                return (False, f"the retries got {got}, and the call was applied {cluster.do('/', 'total')} times")
            require(poll(lambda: "changes the prefix" in str(cluster.status(2).get("advice")), 30), "no advice")
            cluster.list_issuer(2, FIRST)
        is_mended, total = (poll(lambda: cluster.copy_at(2, call) == 1, 30), cluster.do("/", "total"))
    return (bool(is_mended) and total == 1, f"the retry got its outcome: {is_mended}; it was applied {total} times")


@check
def issuers_differ_from_the_start(control):
    """P28. A cluster is founded with three prefixes for one issuer. A call that is sent to each node must be applied
    once, and only one node may take it. In the control all have the same, and all take it."""
    with Logins([FIRST if control else f'prefix = "{name}:"' for name in "abc"]) as cluster:
        call, served = addition(), set()

        def have_served():
            served.update(node for node in cluster.nodes if cluster.copy_at(node, call) != "unavailable")
            return len(served) >= (3 if control else 1)

        require(poll(have_served, 60), "no node takes the token")
        have_served()
        total = cluster.do("/", "total")
    return (len(served), total) == (3 if control else 1, 1), f"{sorted(served)} took it; it was applied {total} times"


@check
def issuers_change_only_with_a_revision(control):
    """Every node is replaced by one with another role for the issuer. The cluster must remember the first, until
    the entries have a higher `revision`. In the control they have that from the start."""
    changed = f'{FIRST}\nrole = "server"'
    with Logins() as cluster:
        require(poll(lambda: cluster.copy_at(0, addition()) != "unavailable", 30), "the token is not taken")
        for node in cluster.nodes:
            cluster.replace(node, changed + "\nrevision = 1" * control)
        before = [] if control else [cluster.copy_at(node, addition("before")) for node in cluster.nodes]
        for node in cluster.nodes:
            cluster.list_issuer(node, changed + "\nrevision = 1")
        call = addition("after")
        after = [poll(lambda it=node: cluster.copy_at(it, call) != "unavailable", 30) for node in cluster.nodes]
    return set(before) <= {"unavailable"} and all(after), f"without a revision: {before}; taken with one: {after}"


@check
def issuers_come_back_with_a_backup(control):
    """P28. Ada's call is applied, and the world is backed up. A restore into a cluster with another prefix must be
    refused. One into a cluster that lists no issuer must hold it to the first prefix, so that her retry is not applied
    again when the other is listed. In the control every cluster has the first."""
    call, later = addition(), FIRST if control else 'prefix = "other:"'
    with tempfile.TemporaryDirectory() as folder:
        file = f"{folder}/backup"
        with Logins() as old:
            require(poll(lambda: old.copy_at(0, call) == 1, 30), "the call was not applied")
            require(old.command("backup", file, limit=60)[0] == 0, "no backup was taken")
        with Logins([later] * 3) as heir:
            code, said = heir.command("restore", file, "--yes", limit=60)
            if (code == 0) != control or ("changes the prefix" in said) == control:
                return False, f"a restore beside `{later}` gave {code}: {said}"
        with Logins([None] * 3) as heir:
            code, said = heir.command("restore", file, "--yes", limit=60)
            require(code == 0, said)
            heir.replace(2, later)
            if control:
                require(poll(lambda: heir.copy_at(2, call) == 1, 30), "the token is not taken")
            else:
                poll(
                    lambda: "changes the prefix" in str(heir.status(2).get("advice")) or heir.copy_at(2, call) == 2, 30
                )
            retried, total = heir.copy_at(2, call), heir.do("/", "total")
    return (retried, total) == (1 if control else "unavailable", 1), f"the retry got {retried}; the total is {total}"
