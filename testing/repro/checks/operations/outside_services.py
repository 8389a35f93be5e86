"""What Loom relies on: a bucket, a login service's keys, a service manager and a scraper."""

import base64
import contextlib
import hashlib
import http.server
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

import lab
import marks
from lab import base64url, check, poll, require
from support.elastic_cluster import TOWNS, Towns
from support.login_services import SERVICE, Key, list_issuer, published, whoami


class Bucket(http.server.BaseHTTPRequestHandler):
    """As much of S3 as `loom` uses. A listing has one key on a page, and every other page is empty, as S3 allows."""

    protocol_version = "HTTP/1.1"

    def answer(self, code=200, body=b""):
        self.send_response(code)
        for header in {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": self.date_time_string()}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def body(self):
        """All uploads share one link."""
        body, size = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(body) < size:
            if not (piece := self.rfile.read(min(1 << 16, size - len(body)))):
                raise ConnectionError
            body += piece
            with self.server.lock:
                free = self.server.free = (
                    max(self.server.free, time.monotonic() - 0.05) + len(piece) / self.server.bytes_a_second
                )
            time.sleep(max(0, free - time.monotonic()))
        return bytes(body)

    def serve(self):
        url, store = urlsplit(self.path), self.server
        key, query, body = unquote(url.path)[len("/backups/") :], dict(parse_qsl(url.query, True)), self.body()
        if "list-type" in query:
            keys, page = (
                sorted(it for it in store.objects if it.startswith(query.get("prefix", ""))),
                int(query.get("continuation-token", 0)),
            )
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            text = "".join(entry.format(escape(it), len(store.objects[it])) for it in keys[page // 2 :][: page % 2])
            text += f"<NextContinuationToken>{page + 1}</NextContinuationToken>" * (page < 2 * len(keys))
            self.answer(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())
        elif "uploads" in query:
            store.uploads[key] = {}
            self.answer(200, b"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
        elif "partNumber" in query:
            store.uploads.get(key, {})[number := int(query["partNumber"])] = body
            self.answer(403 if number >= store.first_refused_part else 200)
        elif self.command == "DELETE":
            store.uploads.pop(key, None)
            self.answer(204)
        elif "uploadId" in query:
            store.objects[key] = b"".join(part for _, part in sorted(store.uploads.pop(key).items()))
            self.answer(200, b"<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>")
        elif self.command == "PUT":
            store.objects[key] = body
            self.answer()
        else:
            self.answer(200 if key in store.objects else 404, store.objects.get(key, b""))

    do_GET = do_PUT = do_POST = do_DELETE = serve  # noqa: N815 (the library's names)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def world_and_bucket(megabytes=0):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as store, Towns(1, 0) as cluster:
        store.socket.listen(64)
        store.objects, store.uploads, store.lock, store.handle_error = {}, {}, threading.Lock(), lambda *_: None
        store.free, store.bytes_a_second, store.first_refused_part = 0, 1e12, 10_001
        threading.Thread(target=store.serve_forever, daemon=True).start()
        os.environ.update(
            AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="test", AWS_ALLOW_HTTP="true"
        )
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{store.server_port}"
        cluster.open_towns()
        for key in range(4 * megabytes):
            cluster.do(TOWNS[key % 8], "store", {"key": key, "text": base64.b64encode(os.urandom(187_500)).decode()})
        try:
            yield cluster, store
        finally:
            store.shutdown()


def round_trip(cluster, place):
    """What goes wrong when a backup is added at a place and read back, if anything."""
    cluster.do(TOWNS[0], "store", {"key": 0, "text": (mark := os.urandom(8).hex())})
    wrote, read = cluster.loom("backup", "--to", place), cluster.loom("inspect", TOWNS[0], "--from", place)
    return "" if wrote[0] == 0 and mark in read[1] else f"{place}: backup {wrote}, reading {read}"


@check
def field_s3_pages_and_odd_prefixes(control):
    """Series at a bucket's root and under odd prefixes, with listings in many pages, half of them empty."""
    with world_and_bucket() as (cluster, _):
        prefixes = (
            ["/world"] if control else ["", "/", "/world", "/world2/", "/(test)", "/a b+c", "/100%", "/w\u00f6rld/2"]
        )
        faults = [fault for prefix in prefixes * 3 if (fault := round_trip(cluster, f"s3://backups{prefix}"))]
        return not faults, "; ".join(faults)[:500] or f"{3 * len(prefixes)} backups were read back"


@check
def field_s3_key_with_two_slashes(control):
    """Another program leaves an object beside the backups, whose key has two slashes in a row. Backups must still be
    written and read."""
    with world_and_bucket() as (cluster, store):
        require(not round_trip(cluster, "s3://backups/world"), "the first backup failed")
        store.objects["world/logs/job.txt" if control else "world/logs//job.txt"] = b"done"
        fault = round_trip(cluster, "s3://backups/world")
        return not fault, fault or "written and read"


@check
@marks.slow
def field_s3_slow_upload(control):
    """A backup of 67 MB goes over a steady link of 10 Mbit/s, which needs 54 s. In the control it has 40 Mbit/s. A
    failure takes 3 minutes."""
    with world_and_bucket(67) as (cluster, store):
        store.bytes_a_second, began = 5e6 if control else 1.25e6, time.monotonic()
        code, said = cluster.loom("backup", "--to", "s3://backups/world", limit=230)
        return code == 0, f"it ended with {code} after {time.monotonic() - began:.0f} s: {said[:400]}"


@check
def field_s3_failed_upload_stays(control):
    """The bucket refuses an upload's later parts, as at a quota. The command fails, and must take its first parts
    away."""
    with world_and_bucket(130) as (cluster, store):
        store.first_refused_part = 10_001 if control else 3
        code, _ = cluster.loom("backup", "--to", "s3://backups/world", limit=60)
        require((code == 0) == control, f"the backup ended with {code}")
        return not store.uploads, f"it ended with {code}, and left {len(store.uploads)} uploads open"


PRIME = 2**256 - 2**224 + 2**192 + 2**96 - 1
ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
BASE = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)


class ShortKey:
    """A key on P-256 whose `x` begins with a zero byte. It is only for this check: its secret is tiny, and its nonce is
    1."""

    def __init__(self, x_bytes):
        self.secret, (x, y) = 1, BASE
        while x >> 248:
            slope = (
                (3 * x * x - 3) * pow(2 * y, -1, PRIME)
                if self.secret == 1
                else (y - BASE[1]) * pow(x - BASE[0], -1, PRIME)
            )
            x = (slope * slope - x - BASE[0]) % PRIME
            self.secret, y = self.secret + 1, (slope * (BASE[0] - x) - BASE[1]) % PRIME
        self.jwk = {
            "kty": "EC",
            "crv": "P-256",
            "kid": "k",
            "x": base64url(x.to_bytes(x_bytes, "big")),
            "y": base64url(y.to_bytes(32, "big")),
        }

    def token(self):
        parts = (
            {"alg": "ES256", "kid": "k"},
            {"sub": "ada", "exp": int(time.time()) + 3600, "iss": SERVICE, "aud": "town"},
        )
        body = ".".join(base64url(json.dumps(part).encode()) for part in parts)
        s = (int.from_bytes(hashlib.sha256(body.encode()).digest(), "big") + BASE[0] * self.secret) % ORDER
        return body + "." + base64url(BASE[0].to_bytes(32, "big") + s.to_bytes(32, "big"))


@check
def field_key_with_a_short_coordinate(control):
    """A login service drops a coordinate's leading zero. The node must take that key's tokens, or else name the key as
    unusable."""
    key = ShortKey(32 if control else 31)
    with Towns(1, 0) as cluster, published([key]) as url:
        list_issuer(cluster, url)
        time.sleep(3)
        code, is_named = whoami(cluster, key.token())[0], url in cluster.log(0) + str(cluster.status(0)["advice"])
        return (
            code == 200 or is_named,
            f"its token got {code}; the key set is named in the log or the advice: {is_named}",
        )


@check
def field_key_is_withdrawn_at_a_url(control):
    """A login service withdraws its only key, and publishes an empty set. In the control it publishes another key
    instead."""
    with Towns(1, 0) as cluster, published(keys := [Key(cluster.folder, "leaked")]) as url:
        list_issuer(cluster, url)
        token = keys[0].token(iss=SERVICE, aud="town")
        require(poll(lambda: whoami(cluster, token)[0] == 200, 5), "a good token is refused")
        keys[:] = [Key(cluster.folder, "other")] if control else []
        cluster.processes[0].send_signal(1)
        time.sleep(5)
        running = whoami(cluster, token)[0]
        cluster.restart_one_by_one()
        time.sleep(2)
        restarted = whoami(cluster, token)[0]
        return 200 not in (
            running,
            restarted,
        ), f"the withdrawn key's token got {running}, and after a restart {restarted}"


@check
def field_reload_just_after_a_start(control):
    """The unit's `ExecReload` runs as soon as its `Type=exec` counts the node as started, ten times. In the control it
    waits a second.

    The node must live, unless the unit sends no SIGHUP, waits for the node's word, or starts the node again after that
    signal.
    """
    unit = (Path(__file__).resolve().parents[4] / "deploy/loom-node.service").read_text()
    is_guarded = re.search(
        r"^(Type=notify|Restart=always|RestartForceExitStatus=.*HUP|ExecStart=.*(nohup|--ignore-signal))", unit, re.M
    )
    is_safe = bool(is_guarded or not re.search(r"^ExecReload=.*HUP", unit, re.M))
    with Towns(1, 0) as cluster:
        ends = []
        for _ in range(10):
            cluster.stop(0)
            cluster.start(0)
            time.sleep(1 if control else 0)
            subprocess.run(["sh", "-c", f"kill -HUP {cluster.processes[0].pid}"], check=True)
            time.sleep(0.3)
            ends.append(cluster.processes[0].poll())
        return is_safe or not any(
            ends
        ), f"{ends.count(-1)} of 10 were ended by SIGHUP; the unit allows for that: {is_safe}"


@check
def field_id_is_given_to_a_running_node(control):
    """A machine is set up anew, and gets `cluster.id` just after its node has started. In the control it gets it
    before."""
    with Towns(1, 0) as cluster:
        own, file = cluster.status(0)["cluster"], cluster.folder / "keys/cluster.id"
        cluster.stop_all()
        shutil.rmtree(cluster.data(0))
        cluster.take_id()
        if control:
            file.write_text(own)
        cluster.start(0)
        require(poll(lambda: cluster.status(0), 10), "the node did not start")
        file.write_text(own)
        time.sleep(3)
        code = poll(lambda: (it := cluster.http(0, "/v1/init", {"tolerate": 0})[0]) in (200, 409) and it, 10)
        time.sleep(2)
        player, advice = whoami(cluster, cluster.token("ada"))[0], cluster.status(0).get("advice")
        cluster.stop(0)
        cluster.start(0)
        time.sleep(1)
        return (
            code != 200,
            f"`init` got {code}, a player {player}, advice {advice}; the node starts again: {cluster.is_running(0)}",
        )


@check
def field_metrics_with_odd_labels(control):
    """A server calls kinds and events with quotes, backslashes and line breaks. Each line of /metrics must parse, and
    be there once."""
    with Towns(1, 0) as cluster:
        cluster.open_towns()
        for odd in [] if control else ['a"b', "a\\", "a\nb", "\u00e9"]:
            for to, event in ((f"/{odd}:x", "bump"), (TOWNS[0], odd)):
                cluster.call(to, event, limit=3)
        time.sleep(2)
        lines = [it for it in cluster.http(0, "/metrics")[1].split("\n") if it and not it.startswith("#")]
        bad = [it for it in lines if not re.fullmatch(r'\w+(\{(\w+="([^"\\]|\\["\\n])*",?)*\})? \S+', it)]
        return not bad and len({it.rpartition(" ")[0] for it in lines}) == len(
            lines
        ), f"{len(lines)} series, malformed: {bad[:2]}"


@check
def field_key_set_is_left_behind(control):
    """An issuer in `issuers.toml` moves from `jwks.json` to a URL, and the file stays. Other games' tokens must still
    be refused."""
    with Towns(1, 0) as cluster, published(keys := [Key(cluster.folder, "key")]) as url:
        file, listing = cluster.folder / "keys/jwks.json", cluster.folder / "keys/issuers.toml"
        file.write_text(json.dumps({"keys": [keys[0].jwk]}))
        list_issuer(cluster, "jwks.json")
        foreign = keys[0].token(iss=SERVICE, client_id="another-game")
        require(whoami(cluster, foreign)[0] == 401, "another game's token is taken from the start")
        if control:
            file.unlink()
        listing.write_text(listing.read_text().replace("jwks.json", url))
        time.sleep(3)
        require(whoami(cluster, keys[0].token(iss=SERVICE, aud="town"))[0] == 200, "a good token is refused")
        answer = whoami(cluster, foreign)
        return answer[0] == 401, f"another game's token: {answer}, advice {cluster.status(0)['advice']}"


@check
def field_bad_certificate_holds_others_back(control):
    """A renewal leaves `public.pem` cut short. A good new `node.pem` must be taken all the same."""
    with Towns(1, 0) as cluster:
        keys = cluster.folder / "keys"
        for extension in ("pem", "key"):
            shutil.copy(keys / f"node.{extension}", keys / f"public.{extension}")
        cluster.restart_one_by_one()
        if not control:
            os.truncate(keys / "public.pem", 100)
        subprocess.run(
            [lab.programs / "loom", "keys", "--keys", keys, "--renew", "--host", cluster.host],
            check=True,
            capture_output=True,
        )
        time.sleep(4)
        with (
            socket.create_connection((cluster.host, cluster.peer_ports), 5) as plain,
            cluster.tls.wrap_socket(plain) as link,
        ):
            is_new = link.getpeercert(True) == ssl.PEM_cert_to_DER_cert((keys / "node.pem").read_text())
        return is_new, f"the peer port shows the new certificate: {is_new}, advice {cluster.status(0)['advice']}"
