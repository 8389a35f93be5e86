"""Changes of a running node's key folder."""

import http.server
import json
import shutil
import signal
import threading
import time

from lab import Socket, check, poll, require
from support.elastic_cluster import TOWNS, Towns
from support.login_services import SERVICE, Key, list_issuer, whoami


def subscription_through(cluster, key, new_place):
    """What a subscriber hears after his issuer's set has got a new place, and what his token gets then."""
    (cluster.folder / "keys/login.json").write_text(json.dumps({"keys": [key.jwk]}))
    cluster.open_towns()
    list_issuer(cluster, "login.json")
    token, issuers = key.token(iss=SERVICE, aud="town"), cluster.folder / "keys/issuers.toml"
    with Socket(cluster, 0, token, "json") as socket:
        require("error" not in socket.ask({"op": "subscribe", "context": TOWNS[0]}), "he can't subscribe")
        issuers.write_text(issuers.read_text().replace("login.json", new_place))
        time.sleep(5)
        cluster.do(TOWNS[0], "say", {"text": "hello"})
        heard = socket.read()
    code = whoami(cluster, token)[0]
    return "hello" in str(heard) and code == 200, f"the subscriber hears {heard}, and his token gets {code}"


@check
def door_key_set_moves_to_a_url(control):
    """An issuer's keys stay the same, and are now at a URL that takes 2 s to answer. No subscription may end. In the
    control they stay in their file."""
    with Towns(1, 0) as cluster:
        key = Key(cluster.folder, "key")

        class Slow(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                time.sleep(2)
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps({"keys": [key.jwk]}).encode())

        with http.server.HTTPServer(("127.0.0.1", 0), Slow) as server:
            threading.Thread(target=server.handle_request, daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}/jwks"
            return subscription_through(cluster, key, "login.json" if control else url)


@check
def door_key_set_is_named_before_it_is_copied(control):
    """`issuers.toml` comes to name a file with the same keys, which arrives 3 s later. No subscription may end. In the
    control the file is there first."""
    with Towns(1, 0) as cluster:
        key, keys = Key(cluster.folder, "key"), cluster.folder / "keys"

        def copy():
            if not control:
                poll(lambda: any("new.json" in file.read_text() for file in keys.glob("issuers.toml")), 60)
                time.sleep(3)
            (keys / "new.json").write_text(json.dumps({"keys": [key.jwk]}))

        threading.Thread(target=copy, daemon=True).start()
        return subscription_through(cluster, key, "new.json")


@check
def door_quoted_id_is_given_to_a_running_node(control):
    """A machine is set up anew, and its running node gets `cluster.id` from `jq .cluster`, which leaves the quotes on.
    `init` must be refused, or `status` must name the file. In the control the id has no quotes."""
    with Towns(1, 0) as cluster:
        own = cluster.status(0)["cluster"]
        cluster.stop_all()
        for folder in (cluster.data(0), cluster.folder / "witness0"):
            shutil.rmtree(folder)
        cluster.take_id()
        cluster.start(0)
        require(poll(lambda: cluster.status(0), 10), "the node did not start")
        (cluster.folder / "keys/cluster.id").write_text(f"{own if control else json.dumps(own)}\n")
        time.sleep(3)
        is_told = "malformed" in str(cluster.status(0)) + cluster.log(0)
        code = poll(lambda: (it := cluster.http(0, "/v1/init", {"tolerate": 0})[0]) in (200, 409) and it, 10)
        served = whoami(cluster, cluster.token("ada"))[0]
        cluster.stop(0, signal.SIGKILL)
        cluster.start(0)
        starts = bool(poll(lambda: cluster.status(0), 5))
    return is_told or code != 200, f"told: {is_told}; `init` got {code}, and a player {served}; it restarts: {starts}"
