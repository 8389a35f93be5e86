"""The withdrawal of keys, and mirrors that resume."""

import shutil
import signal
import socket
import ssl
import subprocess
import time

import lab
from lab import Socket, check, poll, require
from support.guarded_worlds import world
from support.login_services import SERVICE, Key, list_issuer, published, whoami


@check
def guard_last_key_is_withdrawn_at_its_url(control):
    """A login service withdraws its only key, and publishes `{"keys": []}`. In the control it publishes another key."""
    with world(1) as cluster:
        keys, other = [Key(cluster.folder, "leaked")], Key(cluster.folder, "other")
        token = keys[0].token(iss=SERVICE, aud="town")
        with published(keys) as url:
            list_issuer(cluster, url)
            require(poll(lambda: whoami(cluster, token)[0] == 200, 10), "a good token is refused")
            keys[:] = [other] if control else []
            cluster.processes[0].send_signal(signal.SIGHUP)
            time.sleep(5)
            codes = [whoami(cluster, token)[0]]
            cluster.restart_one_by_one()
            time.sleep(3)
            codes.append(whoami(cluster, token)[0])
        return (
            200 not in codes,
            f"the withdrawn key's token got {codes[0]} after a fetch, and {codes[1]} after a restart",
        )


def is_taken_for_a_node(cluster, keys):
    """Whether the peer port takes the certificate in this folder. A refusal is an alert, right after the handshake."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(keys / "node.pem", keys / "node.key")
    try:
        with tls.wrap_socket(socket.create_connection((cluster.host, cluster.peer_ports), 1)) as stream:
            return bool(stream.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False


@check
def guard_bad_public_certificate_keeps_old_authority(control):
    """The three rounds after a leak of `node.key`, at a node whose `public.pem` has gone missing before."""
    with world(1) as cluster:
        keys, old, new = (cluster.folder / name for name in ("keys", "old", "new"))
        shutil.copytree(keys, old)
        subprocess.run([lab.programs / "loom", "keys", "--keys", new], check=True, capture_output=True)
        for ending in ("key", "pem"):
            shutil.copy(old / f"node.{ending}", keys / f"public.{ending}")
        time.sleep(2.5)
        require(is_taken_for_a_node(cluster, old) and not is_taken_for_a_node(cluster, new), "the probe can't tell")
        if not control:
            (keys / "public.pem").unlink()
        (keys / "ca.pem").write_text((old / "ca.pem").read_text() + (new / "ca.pem").read_text())
        for files in ([], ["node.pem", "node.key"], ["ca.pem"]):
            for file in files:
                shutil.copy(new / file, keys / file)
            time.sleep(2.5)
        takes = is_taken_for_a_node(cluster, old), is_taken_for_a_node(cluster, new)
        return takes == (
            False,
            True,
        ), f"the peer port takes the leaked certificate: {takes[0]}, and the new one: {takes[1]}"


def update_of(client):
    changes = []
    while True:
        for message in client.read():
            require(message["op"] != "error", f"the mirror ended: {message}")
            changes += message.get("changes", [])
            if "stamp" in message:
                return message["stamp"], changes


@check
def guard_resumed_mirror_names_hidden_entries(control):
    """A new viewer gives a `from` that she never had: the stamp of an event before she was let in."""
    with world(1) as cluster:
        cluster.do("/", "found", {"guild": "g"})
        cluster.do("/guild:g", "admit", {"member": "ada"})
        with Socket(cluster, 0, cluster.token("ada"), "json") as ada:
            ada.send({"op": "mirror", "id": 1, "context": "/guild:g"})
            update_of(ada)
            cluster.do("/guild:g", "plan", {"title": "ambush eve"})
            stamp, _ = update_of(ada)
            cluster.do("/guild:g", "scrap", {"title": "ambush eve"})
            update_of(ada)
            cluster.do("/guild:g", "admit", {"member": "eve"})
            with Socket(cluster, 0, cluster.token("eve"), "json") as eve:
                eve.send({"op": "mirror", "id": 1, "context": "/guild:g", "from": None if control else stamp})
                _, changes = update_of(eve)
        return "ambush" not in str(changes), f"her first update: {changes}"
