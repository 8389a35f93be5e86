"""A float that JSON lacks, read by the Rust client as a `serde_json::Value`."""

import json
import subprocess

import lab
from lab import CommandedCluster, check, require
from support.attending_drivers import addresses_of


@check
def rust_client_reads_infinity_as_null(control):
    """P115. A result and a feed's record are infinite. A Rust client with default settings reads them as the consumer's
    own example does. It must get `"Infinity"`, as a JSON client does, and not `null`. The control speaks JSON."""
    with CommandedCluster("libs_builds", 1, 0, ["--disk-mib", "512", "--memory-mib", "512"]) as cluster:
        arguments = [addresses_of(cluster)[0], cluster.folder / "keys/ca.pem", cluster.server]
        command = [lab.programs / "ratio_reader", *arguments, "json" if control else "default"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=40)
    require(done.returncode == 0, f"the client failed: {done.stderr}")
    return json.loads(done.stdout) == ["Infinity"] * 2, f"the result and the record were {done.stdout.strip()}"
