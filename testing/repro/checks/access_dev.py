"""A page of another site, in the developer's browser, must not be an operator of `dev`. In the control the request names no other site."""

import contextlib
import http.client
import os
import socket
import subprocess
import tempfile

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
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    with tempfile.TemporaryDirectory() as folder:
        command = [lab.programs / "cluster_game", "dev", "--nodes", "1", "--port", str(port)]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(command, env={**os.environ, "TMPDIR": folder}, preexec_fn=end_with_parent, **quiet) as dev:
            try:
                require(poll(lambda: status(port, {}), 20), "`dev` did not start")
                answer = status(port, {} if control else {"Origin": "https://other.example", "Host": "other.example"})
            finally:
                dev.terminate()
    require(answer, "the node did not answer")
    return (answer[0] == 200) == control, f"an operator's call got {answer[0]}, which these sites may read: {answer[1]}"
