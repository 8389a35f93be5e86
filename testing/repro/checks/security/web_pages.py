"""A page of another site, in the developer's browser, must not be an operator of `dev`. In the control the request names no other site."""

import contextlib
import http.client
import os
import re
import subprocess
import tempfile
from pathlib import Path

import lab
from lab import check, end_with_parent, poll, require


def status(port, headers):
    """The status of the answer, and the sites that may read it. None if there is no answer."""
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=3)) as connection:
        connection.request("GET", "/v1/status", headers=headers)
        response = connection.getresponse()
        return response.status, response.getheader("Access-Control-Allow-Origin")


@check
def access_dev_answers_any_page(control):
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile() as output:
        command = [lab.programs / "cluster_game", "dev", "--nodes", "1", "--port", "0"]
        quiet = {"stdout": output, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(command, env={**os.environ, "TMPDIR": folder}, preexec_fn=end_with_parent, **quiet) as dev:
            try:
                ready = poll(lambda: re.search(r"ws://127.0.0.1:(\d+)/", Path(output.name).read_text()), 20)
                require(ready, "`dev` did not start")
                port = int(ready[1])
                answer = status(port, {} if control else {"Origin": "https://other.example", "Host": "other.example"})
            finally:
                dev.terminate()
    require(answer, "the node did not answer")
    return (answer[0] == 200) == control, f"an operator's call got {answer[0]}, which these sites may read: {answer[1]}"
