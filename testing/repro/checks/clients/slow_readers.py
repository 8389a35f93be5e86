"""An application that works through a burst of outputs at its own pace."""

import json
import subprocess

import marks
from lab import check, require
from support.attending_drivers import ROOT, cluster_of, languages

BURST, SLOW_S = 10_000, 38
PROGRAM = """
const [library, text] = process.argv.slice(1);
const { options, burst, slowMs, isWatched } = JSON.parse(text);
const { Client } = await import(library);
const pause = (ms) => new Promise((wake) => setTimeout(wake, ms));
const [reader, other] = [await Client.connect(options), await Client.connect(options)];
const [updates, session, began] = [await reader.subscribe("/zone:a"), other.session(), performance.now()];
if (isWatched) void (async () => { for await (const _ of await other.subscribe("/zone:a")); })();
const step = () => session.call("/zone:a", "step", { who: "ada", n: 1 });
void (async () => {
  for (let sent = 0; sent < burst; sent += 200) await Promise.all(Array.from({ length: 200 }, step));
  for (;;) await Promise.all([step(), pause(25)]);
})();
let [read, gap] = [0, null];
for await (const update of updates) {
  if (update.op === "gap") gap = update.next;
  if (gap || ++read === burst) break;
  if (performance.now() - began < slowMs) await pause(10);
}
process.stdout.write(JSON.stringify([read, gap, (performance.now() - began) / 1000]), () => process.exit());
"""


@check
@marks.timed
@marks.open_bug("client-7")
def slow_reader_is_unsubscribed_into_a_gap(control):
    """A zone emits 10,000 outputs at once, and then 40 a second. Its only subscriber, in TypeScript, takes 10 ms for
    each during 38 s, and then reads as fast as it can. It has kept reading, and was never two minutes or 66,560 outputs
    behind, so it must get no gap (P73, N121).

    In the control the zone has a second subscriber, which is quick."""
    languages("typescript")
    with cluster_of() as cluster:
        cluster.do("/", "open", {"zone": "a"})
        options = {"addresses": ["{}:{}".format(*cluster.address(0))], "token": cluster.server}
        options["ca"] = (cluster.folder / "keys/ca.pem").read_text()
        plan = {"options": options, "burst": BURST, "slowMs": SLOW_S * 1000, "isWatched": control}
        library = ROOT / "clients/typescript/dist/node.js"
        command = ["node", "--input-type=module", "-e", PROGRAM, library, json.dumps(plan)]
        done = subprocess.run(command, capture_output=True, timeout=SLOW_S + 40)
        require(done.returncode == 0, f"the client failed: {done.stderr[-300:]}")
    read, gap, seconds = json.loads(done.stdout)
    return not gap, f"in {seconds:.0f} s it read {read} outputs, and got {f'a gap up to {gap}' if gap else 'no gap'}"
