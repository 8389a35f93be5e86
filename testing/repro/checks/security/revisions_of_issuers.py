"""An issuer's prefix changes while its callers still retry, and backups that an earlier `loom` takes."""

import hashlib
import hmac
import json
import os
import tempfile
import time
from pathlib import Path
from unittest import mock

import lab
import marks
from lab import base64url, check, now_ms, outcome, poll, require
from support.recorded_faults import FLAGS

SECRET = b"the secret of a login service, which is long enough"
FIRST = 'prefix = "login:"'


class Logins(lab.CommandedCluster):
    """One node, and a login service."""

    def __init__(self, entry=FIRST):
        super().__init__("clients_app", 1, 0, FLAGS)
        self.entry = entry

    def _make_keys(self):
        super()._make_keys()
        (self.folder / "keys/login.secret").write_bytes(SECRET)
        self.list_issuer(self.entry)

    def list_issuer(self, entry):
        draft = self.folder / "issuers.new"
        draft.write_text(f'[[issuers]]\nissuer = "login"\naudience = "game"\nsecret = "login.secret"\n{entry}\n')
        draft.replace(self.folder / "keys/issuers.toml")

    def copy(self, call):
        """The outcome of one copy of Ada's call."""
        claims = {"iss": "login", "aud": "game", "sub": "ada", "exp": int(time.time()) + 3600}
        body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
        token = body + "." + base64url(hmac.digest(SECRET, body.encode(), hashlib.sha256))
        return outcome(self.http(0, "/v1/call", call, token, timeout=20)[1] or None)


def addition():
    return {"client": "phone", "seq": 1, "at": now_ms(), "to": "/", "event": "add"}


@check
@marks.open_bug("lead-3")
def retry_meets_a_higher_revision(control):
    """K222, P28. Ada's call is applied. The operator gives her issuer another prefix and a higher `revision`, and she
    retries with the same token. Whatever she is told, the call must have been applied once. In the control only the
    `revision` changes."""
    with Logins() as cluster:
        call = addition()
        require(poll(lambda: cluster.copy(call) == 1, 30), "the call was not applied")
        cluster.list_issuer((FIRST if control else 'prefix = "other:"') + "\nrevision = 1")
        cluster.restart_one_by_one()
        retried = poll(lambda: (it := cluster.copy(call)) != "unavailable" and it, 15)
        total = cluster.do("/", "total")
    return total == 1, f"the retry got {retried}, and the call was applied {total} times"


@check
@marks.needs_old_programs
def earlier_command_leaves_the_issuers_out(control):
    """K247, N428, P28. Ada's call is applied, and the `loom` of 7a0581c4 backs this build's cluster up, as a scheduled
    job does that nobody has updated. Either that or a restore into a cluster with another prefix must be refused, or
    else her retry must not be applied again. In the control this build's command takes the backup."""
    earlier = os.environ.get("PREVIOUS_PROGRAMS") or os.environ.get("OLD_PROGRAMS")
    require(earlier or control, "set PREVIOUS_PROGRAMS to a folder with programs of commit 7a0581c4")
    call = addition()
    with tempfile.TemporaryDirectory() as folder:
        file = f"{folder}/backup"
        with Logins() as old:
            require(poll(lambda: old.copy(call) == 1, 30), "the call was not applied")
            old.command("ban", "eve")
            with mock.patch.object(lab, "programs", lab.programs if control else Path(earlier)):
                code, said = old.command("backup", file, limit=60)
            if code != 0:
                return True, f"the backup was refused: {said}"
        with Logins('prefix = "other:"') as heir:
            code, said = heir.command("restore", file, "--yes", limit=60)
            if code != 0:
                return "changes the prefix" in said, f"the restore was refused: {' '.join(said.split())[:200]}"
            retried = poll(lambda: (it := heir.copy(call)) != "unavailable" and it, 15)
            total, bans = heir.do("/", "total"), heir.http(0, "/v1/bans")[1]
    return total == 1, f"both commands ended with 0; the retry got {retried}; the total is {total}; {bans}"
