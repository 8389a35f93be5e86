"""A login service behind caches, of which one still has the key set from before a withdrawal."""

import contextlib
import email.utils
import http.server
import json
import signal
import threading
import time

import marks
from lab import check, poll, require
from support.guarded_worlds import world
from support.login_services import SERVICE, Key, list_issuer, whoami


class Service:
    """Gives the answers in `stale` once each, and otherwise `keys`. Each answer says when its set was written."""

    def __init__(self, keys):
        self.fetches, self.stale = 0, []
        self.publish(keys, time.time() - 3600)

    def publish(self, keys, at):
        self.current = json.dumps({"keys": [key.jwk for key in keys]}).encode(), at

    @contextlib.contextmanager
    def running(self):
        service = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                is_stale = bool(service.stale)
                body, written_at = service.stale.pop() if is_stale else service.current
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("Last-Modified", email.utils.formatdate(written_at, usegmt=True))
                self.send_header("Age", "600" if is_stale else "0")
                self.end_headers()
                self.wfile.write(body)
                service.fetches += 1

            def log_message(self, *_):
                pass

        with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                yield f"http://127.0.0.1:{server.server_port}/jwks"
            finally:
                server.shutdown()


@check
@marks.open_bug("client-3")
def stale_key_set_brings_a_withdrawn_key_back(control):
    """A login service withdraws one of its two keys, and the node refuses that key's tokens. Another token of that key
    is then presented, which has the node fetch the set. A cache answers that one fetch with the former set, whose
    `Last-Modified` and `Age` show it to be older than the set in force. Every other fetch gets the present set. The
    token must never be taken.

    In the control no answer is stale."""
    with world(1) as cluster:
        withdrawn, sound = Key(cluster.folder, "withdrawn"), Key(cluster.folder, "sound")
        first, second = (withdrawn.token(iss=SERVICE, aud="town", sub=name) for name in ("ada", "bob"))
        service = Service([withdrawn, sound])
        with service.running() as url:
            list_issuer(cluster, url)
            require(poll(lambda: whoami(cluster, first)[0] == 200, 10), "a good token is refused")
            former = service.current
            service.publish([sound], time.time())
            cluster.processes[0].send_signal(signal.SIGHUP)
            require(poll(lambda: whoami(cluster, first)[0] == 401, 20), "the key was not withdrawn")
            time.sleep(2.5)
            service.stale = [] if control else [former]
            began, fetches, taken = time.monotonic(), service.fetches, []
            while time.monotonic() - began < 12:
                code, caller = whoami(cluster, second)
                taken += [(time.monotonic() - began, caller)] * (code == 200)
                time.sleep(0.2)
            require(service.fetches > fetches, "the node did not fetch the set")
        if not taken:
            return True, "the withdrawn key's token stayed refused"
        return (
            False,
            f"the withdrawn key's token was taken as {taken[0][1]} "
            f"from {taken[0][0]:.1f} s to {taken[-1][0]:.1f} s of 12",
        )
