"""A game server makes many calls at once, before any node has told it a window."""

import collections
import contextlib
import json
import subprocess
import time

import marks
from lab import Socket, check, json_frame, now_ms, require
from support.attending_drivers import ROOT, cluster_of, languages

SESSIONS, CALLS, MICROS = 100, 200, 20_000
PROGRAM = """
const [library, text] = process.argv.slice(1);
const { options, sessions, calls, micros, isApart } = JSON.parse(text);
const connect = async () => (await import(library)).Client.connect(options);
const clients = [await connect()];
while (clients.length <= sessions) clients.push(isApart ? await connect() : clients[0]);
const [began, waits] = [performance.now(), []];
const timed = (call) => call.then(() => "ok", (error) => error.code)
  .then((end) => [end, (performance.now() - began) / 1000]);
for (let who = 1; who <= sessions; who++) {
  const session = clients[who].session().withDeadline(1000);
  for (let n = 0; n < calls; n++) waits.push(timed(session.call("/zone:hot", "toil", { who: `p${who}`, n, micros })));
}
const quiet = timed(clients[0].session().call("/zone:quiet", "step", { who: "ada", n: 1 }));
const limit = new Promise((wake) => setTimeout(wake, 25_000, ["nothing", 25]));
const ends = await Promise.all([quiet, ...waits].map((it) => Promise.race([it, limit])));
process.stdout.write(JSON.stringify(ends), () => process.exit());
"""


@check
@marks.timed
@marks.open_bug("client-5")
def burst_outlasts_its_deadlines(control):
    """100 sessions of one TypeScript client make 200 calls each, of 20 ms and with a deadline of 1 s, at one zone.
    Another session calls a quiet zone. Each call must end within its deadline and 10 s, and two more are allowed (P60,
    P63).

    In the control each session has a client of its own."""
    languages("typescript")
    with cluster_of() as cluster:
        for zone in ("hot", "quiet"):
            cluster.do("/", "open", {"zone": zone})
        options = {"addresses": ["{}:{}".format(*cluster.address(0))], "token": cluster.server}
        options["ca"] = (cluster.folder / "keys/ca.pem").read_text()
        plan = {"options": options, "sessions": SESSIONS, "calls": CALLS, "micros": MICROS, "isApart": control}
        library = ROOT / "clients/typescript/dist/node.js"
        command = ["node", "--input-type=module", "-e", PROGRAM, library, json.dumps(plan)]
        done = subprocess.run(command, capture_output=True, timeout=60)
        require(done.returncode == 0, f"the client failed: {done.stderr[-300:]}")
    quiet, *ends = json.loads(done.stdout)
    slowest = max(wait for _, wait in [quiet, *ends])
    return slowest < 13, (
        f"after {slowest:.1f} s the calls had got {dict(collections.Counter(end for end, _ in ends))}; "
        f"the quiet zone's got {quiet[0]} after {quiet[1]:.1f} s"
    )


@check
@marks.timed
@marks.open_bug("client-5")
def burst_is_left_unread(control):
    """The same calls without a library. All are written at once, right after `hello`, and nothing follows. Each must
    have an outcome or `"taken":false` within 10 s, and two more are allowed (P60).

    In the control each client has a connection of its own."""
    with cluster_of() as cluster, contextlib.ExitStack() as stack:
        cluster.do("/", "open", {"zone": "hot"})
        count = SESSIONS if control else 1
        sockets = [stack.enter_context(Socket(cluster, 0, cluster.server, "json", timeout=15)) for _ in range(count)]
        frames, call = [b""] * count, {"op": "call", "at": now_ms(), "to": "/zone:hot", "event": "toil"}
        for who in range(SESSIONS):
            steps = [{"who": f"p{who}", "n": n, "micros": MICROS} for n in range(1, CALLS + 1)]
            frames[who % count] += json_frame(
                [call | {"client": it["who"], "seq": it["n"], "args": it} for it in steps]
            )
        began, answered = time.monotonic(), set()
        with contextlib.suppress(TimeoutError):
            for socket, data in zip(sockets, frames, strict=True):
                socket.stream.sendall(data)
        written = time.monotonic() - began
        for done, socket in enumerate(sockets, 1):
            while len(answered) < SESSIONS * CALLS * done // count and time.monotonic() - began < 12:
                for reply in socket.read():
                    if "ok" in reply or reply.get("error", {}).get("taken") is False:
                        answered.add((reply["client"], reply["seq"]))
        waited = time.monotonic() - began
    return len(answered) == SESSIONS * CALLS, (
        f"{SESSIONS * CALLS} calls were written in {written:.2f} s, and {len(answered)} were answered in {waited:.1f} s"
    )
