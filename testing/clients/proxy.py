"""Players reach five secure nodes only through a real HAProxy, which ends TLS and serves them under a path prefix.

While they play, their login service changes its key, the room's node is killed, and the proxy is restarted.
"""

import asyncio
import base64
import contextlib
import json
import re
import secrets
import ssl
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from http import HTTPStatus
from pathlib import Path

from testing.harness.ports import claim_address

from .driving import LOOM, MAX_WAIT, Driver, Failure, driver, expect, run
from .real import EMBERFALL, TURNS, check_play, give_id, once_up, trust_in

NODES = 5
ROOM = "/region:0/room:0"
ISSUER, AUDIENCE = "https://login.test", "game"
TURN_SECONDS = 0.1
# A client asks for the next token at half of this, which is between the new key's coming and the old one's going.
FIRST_TOKEN_SECONDS = 36
KILL_AT, WITHDRAW_KEY_AT, RESTART_PROXY_AT = 60, 220, 260
CONFIGURATION = """
defaults
    mode http
    timeout connect 1s
    timeout client 60s
    timeout server 60s
    retries 3
    option redispatch 1
frontend players
    bind {address} ssl crt {folder}/proxy.pem alpn http/1.1
    use_backend loom if {{ path_beg /loom/ }}
backend loom
    balance leastconn
    option httpchk GET /healthz
    http-request replace-path /loom(/.*) \\1
    default-server ssl ca-file {folder}/keys/ca.pem check inter 1s
"""


def base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*words: str | Path, given: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *words], input=given, check=True, capture_output=True).stdout


class LoginKey:
    def __init__(self, folder: Path) -> None:
        self._id = secrets.token_hex(4)
        self._file = folder / f"{self._id}.pem"
        openssl("genrsa", "-out", self._file, "2048")
        modulus = bytes.fromhex(openssl("rsa", "-in", self._file, "-noout", "-modulus").decode().split("=")[1])
        self.public = {"kty": "RSA", "alg": "RS256", "kid": self._id, "n": base64url(modulus), "e": "AQAB"}

    def token(self, subject: str, seconds: int) -> str:
        claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": subject, "exp": int(time.time()) + seconds}
        body = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": self._id}, claims))
        return f"{body}.{base64url(openssl('dgst', '-sha256', '-sign', self._file, given=body.encode()))}"


class Site:
    """The nodes, and the proxy before them."""

    def __init__(self, stack: contextlib.AsyncExitStack) -> None:
        self._stack = stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.keys = self.folder / "keys"
        self._address = claim_address()
        self.url = f"https://{self._address}/loom"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.loom: list[str | Path] = [LOOM, "--address", self.url, "--ca", self.keys / "ca.pem"]

    async def found(self, key: LoginKey) -> None:
        await run(LOOM, "keys", "--keys", self.keys)
        self.publish(key)
        token = await run(LOOM, "token", "--keys", self.keys, "--subject", "a", "--role", "operator")
        self.loom += ["--token", token]
        # The proxy passes nothing to a node that lacks its cluster's id.
        past_proxy: list[list[str | Path]] = []
        configuration = CONFIGURATION.format(address=self._address, folder=self.folder)
        peers = [claim_address() for _ in range(NODES)]
        for number, peer in enumerate(peers):
            name, address = f"n{number}", claim_address()
            flags = f"--name {name} --machine {name} --listen {address} --peer-listen {peer} --seeds {','.join(peers)}"
            flags += f" --cores 1 --public-address none --token-issuer {ISSUER} --token-audience {AUDIENCE}"
            self._start(name, EMBERFALL, "node", *flags.split(), "--keys", self.keys, "--data", self.folder / name)
            configuration += f"    server {name} {address}\n"
            past_proxy.append([LOOM, "--address", address, "--ca", self.keys / "ca.pem", "--token", token])
        (self.folder / "haproxy.cfg").write_text(configuration)
        (self.folder / "proxy.pem").write_text("".join((self.keys / it).read_text() for it in ("node.pem", "node.key")))
        await once_up(*past_proxy[0], "init")
        await give_id(past_proxy, self.keys)
        self.start_proxy()
        await once_up(*self.loom, "status")

    def start_proxy(self) -> None:
        self._start("proxy", "haproxy", "-db", "-f", self.folder / "haproxy.cfg")

    def kill(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def publish(self, *keys: LoginKey) -> None:
        draft = self.folder / "jwks.json"
        draft.write_text(json.dumps({"keys": [key.public for key in keys]}))
        draft.rename(self.keys / "jwks.json")

    def status_with(self, token: str) -> int:
        request = urllib.request.Request(f"{self.url}/v1/schema", headers={"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.keys / "ca.pem")):
                return HTTPStatus.OK
        except urllib.error.HTTPError as refusal:
            return refusal.code

    def check_dashboard(self) -> None:
        trust = ssl.create_default_context(cafile=self.keys / "ca.pem")
        with urllib.request.urlopen(f"{self.url}/", context=trust) as page:
            names = re.findall(r'(?:src|href)="([^"]+)"', page.read().decode())
        files = [urllib.parse.urljoin(f"{self.url}/", name) for name in names]
        expect(files and all(it.startswith(self.url) for it in files), f"the dashboard leaves its prefix: {files}")

    def _start(self, name: str, *command: str | Path) -> None:
        self.processes[name] = self._stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self._stack.callback(self.processes[name].kill)


async def through_haproxy(languages: list[str]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        site = Site(stack)
        old_key, new_key = LoginKey(site.folder), LoginKey(site.folder)
        await site.found(old_key)
        site.check_dashboard()
        await run(*site.loom, "call", "/", "open_region", '{"region": "0", "treasury": 0}')
        await run(*site.loom, "call", "/region:0", "open_room", '{"room": "0"}')
        for name in languages:
            await run(*site.loom, "call", ROOM, "spawn", json.dumps({"player": name, "gold": 0, "items": {}}))
        host = json.loads(await run(*site.loom, "where", ROOM, "--json"))["node"]
        expect(site.status_with(new_key.token("a", 60)) == HTTPStatus.UNAUTHORIZED, "a key counts before its time")

        players = {}
        for name in languages:
            tokens = [old_key.token(name, FIRST_TOKEN_SECONDS), new_key.token(name, 3600)]
            options = {"addresses": [site.url], "tokens": tokens, **trust_in(site.keys)}
            players[name] = await stack.enter_async_context(driver(name, options))
        site.publish(old_key, new_key)
        await asyncio.gather(*(join(name, player) for name, player in players.items()))
        waits = dict.fromkeys(players, 0.0)
        async with asyncio.TaskGroup() as timers:
            for turn in range(1, TURNS + 1):
                for name, player in players.items():
                    timers.create_task(take_turn(name, player, turn, waits))
                await asyncio.sleep(TURN_SECONDS)
                if turn == KILL_AT:
                    site.kill(host)
                elif turn == WITHDRAW_KEY_AT:
                    site.publish(new_key)
                elif turn == RESTART_PROXY_AT:
                    site.kill("proxy")
                    site.start_proxy()
        await check_play(players)
        expect(max(waits.values()) < MAX_WAIT, f"some calls waited too long: {waits}")
        expect(site.status_with(old_key.token("a", 60)) == HTTPStatus.UNAUTHORIZED, "the withdrawn key still counts")
        print("the longest waits behind HAProxy:", ", ".join(f"{wait:.2f} s in {it}" for it, wait in waits.items()))


async def join(name: str, player: Driver) -> None:
    report = await player.report("client", wait=60)
    expect(report == {"connected": True}, f"{name} can't connect: {report}")
    player.do("subscribe", "news", to=ROOM)
    expect(await player.report("news") == {"first": 1}, f"{name} could not subscribe")
    player.do("mirror", "room", to=ROOM)
    expect(await player.report("room") == {"mirrored": True}, f"{name} could not mirror")


async def take_turn(name: str, player: Driver, turn: int, waits: dict[str, float]) -> None:
    """Leaves the reports for `check_play`, which also fails for one that is missing."""
    began = time.monotonic()
    player.do("call", f"walk{turn}", to=f"{ROOM}/player:{name}", event="walk", args={"x": turn, "y": 0})
    player.do("call", f"say{turn}", to=ROOM, event="say", args={"player": name, "text": str(turn)})
    player.do("look", "looks", at="room")
    with contextlib.suppress(Failure):
        player.reports[f"say{turn}"].put_nowait(await player.report(f"say{turn}"))
    waits[name] = max(waits[name], time.monotonic() - began)
