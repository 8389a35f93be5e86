"""A login service that refuses once, and asks to be left alone for long."""

import http.server
import json
import threading
import time

import marks
from lab import check, poll, require
from support.elastic_cluster import Towns
from support.login_services import SERVICE, Key, list_issuer, whoami


class RefusesOnce(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.fetches.append(time.monotonic())
        is_first = len(self.server.fetches) == 1
        self.send_response(429 if is_first else 200)
        self.send_header("Retry-After", self.server.retry_after)
        self.send_header("Content-Length", len(self.server.body))
        self.end_headers()
        self.wfile.write(self.server.body)

    def log_message(self, *_):
        pass


@check
@marks.slow
@marks.open_bug("field-9")
def retry_after_pauses_over_five_minutes(control):
    """A node pauses "for as long as `Retry-After` asks, up to five minutes". Its first fetch gets 429 with an hour, and
    a player keeps trying. The player must be served within 305 s. The control asks for 10 s. The pause is drawn at
    random, so about one run in 30 passes by luck."""
    with Towns(1, 0) as cluster, http.server.HTTPServer(("127.0.0.1", 0), RefusesOnce) as service:
        key = Key(cluster.folder, "key")
        service.body, service.fetches = json.dumps({"keys": [key.jwk]}).encode(), []
        service.retry_after = 10 if control else 3600
        threading.Thread(target=service.serve_forever, daemon=True).start()
        list_issuer(cluster, f"http://127.0.0.1:{service.server_port}/jwks")
        require(poll(lambda: service.fetches, 10), "the node fetched nothing")
        token = key.token(iss=SERVICE, aud="town")
        is_served = poll(lambda: whoami(cluster, token)[0] == 200, 460, 1)
        waited = time.monotonic() - service.fetches[0]
        return bool(
            is_served
        ) and waited < 305, f"the player was {'served' if is_served else 'refused'} after {waited:.0f} s"
