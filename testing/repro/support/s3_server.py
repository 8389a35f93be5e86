"""A real S3 server on loopback."""

import contextlib
import hashlib
import hmac
import http.client
import os
import subprocess
import time
from pathlib import Path

import lab
from lab import poll, require
from support.backup_world import scratch
from testing.harness.ports import claim_port

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "only-for-this-test"}
PORTS = [f"{part}.port{grpc}" for part in ("s3", "master", "volume", "filer") for grpc in ("", ".grpc")]


def put_first_object(port):
    """That creates the bucket `backups`. Returns whether it worked."""
    now, empty = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(b"").hexdigest()
    headers = {"host": f"127.0.0.1:{port}", "x-amz-content-sha256": empty, "x-amz-date": now}
    scope, names = [now[:8], "test", "s3", "aws4_request"], ";".join(headers)
    request = "\n".join(
        ["PUT", "/backups/first", "", *(f"{name}:{value}" for name, value in headers.items()), "", names, empty]
    )
    signature = ("AWS4" + KEYS["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [
        *scope,
        "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()]),
    ]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    credential = "/".join([KEYS["AWS_ACCESS_KEY_ID"], *scope])
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, Signature={signature.hex()}"
    )
    with (
        contextlib.suppress(OSError),
        contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=10)) as connection,
    ):
        connection.request("PUT", "/backups/first", b"", headers)
        return connection.getresponse().status == 200


@contextlib.contextmanager
def s3_server():
    """Gives its port. It has the bucket `backups`."""
    program = os.environ.get("LOOM_WEED")
    require(program, "set LOOM_WEED to the path of SeaweedFS's `weed`")
    ports = [claim_port() for _ in PORTS]
    command = [
        program,
        "server",
        "-s3",
        "-dir=.",
        "-ip=127.0.0.1",
        "-s3.port.iceberg=0",
        "-master.telemetry=false",
        "-master.peers=none",
    ]
    command += [f"-{name}={port}" for name, port in zip(PORTS, ports, strict=False)]
    with scratch() as folder:
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        server = subprocess.Popen(command, cwd=folder, env=KEYS, preexec_fn=lab.end_with_parent, **quiet)
        try:
            require(poll(lambda: put_first_object(ports[0]), 90), "the S3 server did not start")
            yield ports[0]
        finally:
            server.kill()
            server.wait()
            for name, port in zip(PORTS, ports, strict=False):
                Path(f"/tmp/seaweedfs-{name.replace('.port', '').replace('.', '-')}-{port}.sock").unlink(
                    missing_ok=True
                )


def point_at(port):
    """Every later `loom` command of this process goes to that server."""
    os.environ.update(KEYS, AWS_REGION="test", AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}", AWS_ALLOW_HTTP="true")
