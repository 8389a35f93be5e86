"""The issuer with the empty prefix, and the subjects of one that a node no longer lists."""

import hashlib
import hmac
import json
import time

import marks
from lab import base64url, check, outcome, poll, require
from support.restore_world import Game

TOWN = "/region:east/town:a"
PREFIXES = {"studio": "", "steam": "steam-"}


def secret_of(issuer):
    return f"the secret of the login service {issuer}, which is long enough".encode()


class TwoLogins(Game):
    def _make_keys(self):
        super()._make_keys()
        for issuer in PREFIXES:
            (self.folder / f"keys/{issuer}.secret").write_bytes(secret_of(issuer))
        self.list_issuers(*PREFIXES)

    def list_issuers(self, *issuers):
        entry = '[[issuers]]\nissuer = "{0}"\naudience = "game"\nsecret = "{0}.secret"\nprefix = "{1}"\n'
        draft = self.folder / "issuers.new"
        draft.write_text("".join(entry.format(issuer, PREFIXES[issuer]) for issuer in issuers))
        draft.replace(self.folder / "keys/issuers.toml")

    def as_player(self, issuer, subject, to, event):
        claims = {"iss": issuer, "aud": "game", "sub": subject, "exp": int(time.time()) + 3600}
        body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
        token = body + "." + base64url(hmac.digest(secret_of(issuer), body.encode(), hashlib.sha256))
        return outcome(self.call(to, event, token=token))


@check
@marks.open_bug("steward-3")
def withdrawn_issuers_players_stay_apart(control):
    """P142. Ada of `steam` has an account with 500 coins. The operator takes that issuer out of `issuers.toml`, as
    after a leak of its key. A player of the issuer with the empty prefix, whose own `sub` is `steam-ada`, must not get
    her coins. In the control `steam` stays listed."""
    account = f"{TOWN}/account:steam-ada"
    with TwoLogins() as game:
        game.town("east", "a")
        game.do("/", "sign_up", {"town": TOWN, "name": "steam-ada", "coins": 500})
        require(game.as_player("steam", "ada", TOWN, "donate") is False, "Ada is not served")
        require(game.as_player("studio", "steam-ada", account, "withdraw") == "unauthorized", "it was never refused")
        if not control:
            game.list_issuers("studio")
            require(poll(lambda: game.as_player("steam", "ada", TOWN, "donate") == "unauthorized", 20), "still listed")
        taken, left = game.as_player("studio", "steam-ada", account, "withdraw"), game.do(account, "balance")
    return left == 500, f"the other issuer's player got {taken}, and Ada has {left} coins"
