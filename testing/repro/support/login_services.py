"""Login services and their tokens."""

import contextlib
import http.server
import json
import shutil
import subprocess
import threading
import time

from lab import base64url, require

SERVICE = "https://login.example.com/"


class Key:
    def __init__(self, folder, name, kid=None):
        require(shutil.which("openssl"), "there is no `openssl`")
        self.file, self.kid = folder / f"{name}.pem", kid or name
        self._openssl("genpkey", "-algorithm", "ed25519", "-out", self.file)
        public = self._openssl("pkey", "-in", self.file, "-pubout", "-outform", "DER")[-32:]
        self.jwk = {"kty": "OKP", "crv": "Ed25519", "kid": self.kid, "x": base64url(public)}

    @staticmethod
    def _openssl(*arguments):
        return subprocess.run(["openssl", *arguments], check=True, capture_output=True).stdout

    def token(self, **claims):
        parts = {"alg": "EdDSA", "kid": self.kid}, {"sub": "ada", "exp": int(time.time()) + 3600, **claims}
        body = self.file.with_suffix(".body")
        body.write_text(".".join(base64url(json.dumps(part).encode()) for part in parts))
        return (
            body.read_text()
            + "."
            + base64url(self._openssl("pkeyutl", "-sign", "-rawin", "-inkey", self.file, "-in", body))
        )


def list_issuer(cluster, jwks):
    text = f'[[issuers]]\nissuer = "{SERVICE}"\naudience = "town"\njwks = "{jwks}"\nprefix = "login:"\n'
    cluster.stop_all()
    (cluster.folder / "keys/issuers.toml").write_text(text)
    cluster.start_all()
    cluster.await_health()


def whoami(cluster, token):
    code, reply = cluster.http(0, "/v1/call", {"to": "/", "event": "whoami"}, token)
    return code, reply.get("ok")


@contextlib.contextmanager
def published(keys):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps({"keys": [key.jwk for key in keys]}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/jwks"
        finally:
            server.shutdown()
