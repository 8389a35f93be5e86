"""Errors that are taken for final though they pass, and results that don't fit their generated types."""

import json
import signal
import socket
import subprocess
import time
from http.client import HTTPResponse

import marks
from lab import check, now_ms, outcome, poll, require
from support.attending_drivers import ROOT, Client, cluster_of
from support.client_drivers import token
from support.client_worlds import world
from support.shifted_clocks import environment, shift_clock

ZONE = "/zone:a"
BODY_LIMIT_S = 30


@check
@marks.timed
def wire_paused_node_refuses_a_good_call(control: bool) -> tuple[bool, str]:
    """wire-10. A call is applied, and then retried over HTTP at a node that is paused for 31 s while the body arrives.
    The retry must get its outcome or a retryable error (P28, P122). In the control the pause lasts 2 s."""
    call = {"client": "shop", "seq": 1, "at": now_ms(), "to": ZONE, "event": "step"}
    call["args"] = {"who": "ada", "n": 1, "padding": "x" * 50_000}
    body = json.dumps(call).encode()
    with cluster_of(3, 1) as cluster:
        cluster.do("/", "open", {"zone": "a"})
        require(cluster.do(**call) == 1, "the first copy was not applied")
        with cluster.tls.wrap_socket(socket.create_connection(cluster.address(2), 60)) as stream:
            head = f"POST /v1/call HTTP/1.1\r\nHost: loom\r\nAuthorization: Bearer {cluster.server}\r\n"
            stream.sendall(f"{head}Content-Length: {len(body)}\r\nExpect: 100-continue\r\n\r\n".encode())
            require(b" 100 " in stream.recv(100), "the node did not ask for the body")
            cluster.processes[2].send_signal(signal.SIGSTOP)
            stream.sendall(body)
            time.sleep(2 if control else BODY_LIMIT_S + 1)
            cluster.processes[2].send_signal(signal.SIGCONT)
            response = HTTPResponse(stream)
            response.begin()
            answer = outcome(json.load(response))
    return response.status in (200, 429, 503), f"the retry of an applied call got {response.status}: {answer}"


@check
@marks.timed
def wire_rust_subscription_ends_at_a_retryable_error(control: bool) -> tuple[bool, str]:
    """wire-11. Two of three nodes restart, one with a clock that is 15 s ahead. They dispute a token from its fifth
    second until it is renewed in its tenth. A Rust subscriber must get every output (P73, P122). In the control the
    clock is right."""
    cluster, steps = cluster_of(3, 1), 12
    cluster.environment = environment
    with cluster:
        cluster.do("/", "open", {"zone": "a"})
        cluster.stop_all()
        shift_clock(cluster, 0, 0 if control else 15)
        cluster.start(0)
        cluster.start(1)
        cluster.do(ZONE, "look")
        if not control:
            brief = token(cluster, "bob", life=12)
            for node in (0, 1):
                is_disputed = poll(lambda node=node: cluster.http(node, "/v1/schema", None, brief)[0] == 503, 5)
                require(is_disputed, "the nodes have not compared their clocks")
        with Client("rust", cluster, tokens=[token(cluster, "ada", life=20), *[token(cluster, "ada")] * 9]) as client:
            require((client.ask("subscribe", "outputs", to=ZONE) or {}).get("first") == 1, "it did not subscribe")
            for n in range(1, steps + 1):
                cluster.do(ZONE, "step", {"who": "ada", "n": n})
                time.sleep(1)
            for n in range(1, steps + 1):
                if (report := client.report("outputs", 20) or {}).get("n") != n:
                    return False, f"in place of output {n} came: {report.get('message', 'nothing')}"
    return True, f"all {steps} outputs came"


def fits_its_type(query: str, args: dict[str, bool]) -> tuple[bool, str]:
    """Has the TypeScript compiler hold a node's result against the type that `loom generate` gives it."""
    with world() as cluster:
        result = json.dumps(cluster.do("/", query, args))
        code, output = cluster.command("generate", "typescript", "--name", "Game", "--out", cluster.folder / "game.ts")
        require(code == 0, f"loom generate: {output}")
        with (cluster.folder / "game.ts").open("a") as module:
            module.write(f'\nconst result: Game["/"]["events"]["{query}"]["result"] = {result};\n')
        command = [ROOT / "clients/typescript/node_modules/.bin/tsc", "--strict", "--noEmit", "game.ts"]
        done = subprocess.run(command, cwd=cluster.folder, capture_output=True, text=True, check=False)
    return done.returncode == 0, f"{result}: {done.stdout.strip() or 'it fits'}"


@check
def wire_phantom_member_is_typed_null(control: bool) -> tuple[bool, str]:
    """wire-12. A result has a member of type `PhantomData`. In the control the result itself has that type."""
    return fits_its_type("marker" if control else "ticket", {})


@check
def wire_tagged_empty_struct_fits_no_value(control: bool) -> tuple[bool, str]:
    """wire-13. A tagged variant holds a struct without members. In the control that struct has one."""
    return fits_its_type("order", {"is_tired": not control})
