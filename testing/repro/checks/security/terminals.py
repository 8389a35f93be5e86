"""What a player chooses must not command an operator's terminal."""

import signal
import threading

from lab import check, is_ok, require
from support.guarded_worlds import BackedUp

SET_CLIPBOARD = "\x1b]52;c;ZWNobyBoZWxsbwo=\x07"


@check
def access_why_prints_escapes(control):
    """A player's call is slow, and its client's name is a terminal's command. `loom why` must not print that as it is. The call may be refused."""
    with BackedUp("access_notes", size=3, tolerate=1) as cluster:
        cluster.do("/", "join", {"player": "mallory"})
        leader = cluster.where("/player:mallory")
        followers = [process for node, process in cluster.processes.items() if node != leader]
        for process in followers:
            process.send_signal(signal.SIGSTOP)
            threading.Timer(0.15, process.send_signal, [signal.SIGCONT]).start()
        name = "slow-one" + ("" if control else SET_CLIPBOARD)
        reply = cluster.call("/player:mallory", "set", {"name": "a", "value": "b"}, cluster.token("mallory"), leader, client=name)
        _, said = cluster.command("why")
        require(not is_ok(reply) or "slow-one" in said, "the call is not listed")
        line = next((line for line in said.splitlines() if "slow-one" in line), "")
        return "\x1b]" not in said, f"`loom why` printed {line[:60]!r}"
