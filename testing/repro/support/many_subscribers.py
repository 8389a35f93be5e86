"""Game servers that subscribe to many idle contexts of "stress_world", all on one shard."""

import contextlib
import multiprocessing
import time

from lab import Socket, end_with_parent, is_ok, now_ms, poll, require
from support.stress_world import World

FORKING = multiprocessing.get_context("fork")
IN_A_FRAME, IN_A_STEP = 1000, 30_000
LEAST, MOST, BUSY = 210_000, 300_000, 0.62


class WatchedTown(World):
    """Four nodes. One leads the town, and each of the others has one server's socket."""

    def __init__(self):
        super().__init__(4, 1, memory_mib=4096, disk_mib=1000)
        self.servers = []

    def __exit__(self, *error):
        for server in self.servers:
            server.kill()
            server.join()
        super().__exit__(*error)

    def _subscribe(self, node, place, wanted, confirmed):
        """Subscribes to a third of the players, a frame at a time, and otherwise only reads. It does so again if it is
        disconnected."""
        end_with_parent()
        while True:
            with contextlib.suppress(OSError), Socket(self, node, self.server, "json", timeout=300) as server:
                confirmed.value = 0
                while confirmed.value < wanted.value // 3 or not self.is_complete.value:
                    numbers = range(confirmed.value, min(confirmed.value + IN_A_FRAME, wanted.value // 3))
                    if numbers:
                        server.send([{"op": "subscribe", "context": f"{self.town}/n:{3 * n + place}"} for n in numbers])
                    while confirmed.value < numbers.stop:
                        confirmed.value += sum(it.get("op") == "subscribed" for it in server.read())
                    time.sleep(0.05)
                while True:
                    server.read()
            time.sleep(1)

    def fill(self):
        """Adds `LEAST` watched players, and on a fast machine more, until the town's lane is `BUSY`. No player does
        anything."""
        self.town, self.shop = self.make("town"), self.make("shop")
        for first in range(0, MOST, IN_A_STEP):
            self.do(self.town, "make_many", {"first": first, "count": IN_A_STEP, "with_bags": False, "bag": None})
        self.home = self.where(self.town)
        self.others = [node for node in self.nodes if node != self.home]
        wanted, counts = FORKING.RawValue("i", 0), [FORKING.RawValue("i", 0) for _ in self.others]
        self.is_complete = FORKING.RawValue("b", 0)
        for place, node in enumerate(self.others):
            self.servers.append(FORKING.Process(target=self._subscribe, args=(node, place, wanted, counts[place])))
            self.servers[-1].start()
        while wanted.value < MOST and (wanted.value < LEAST or self.watch(1.5)[1] < BUSY):
            wanted.value += IN_A_STEP
            require(
                poll(lambda: sum(it.value for it in counts) == wanted.value, 30), "subscriptions were not confirmed"
            )
            time.sleep(0.3)
        self.is_complete.value = 1
        longest, share = self.watch(4)
        require(longest < 1, f"a call waited {longest:.1f} s before anything had happened; is the machine busy?")
        return (
            f"with {wanted.value:,} subscriptions the lane was {share:.0%} busy, and calls waited up to {longest:.2f} s"
        )

    def watch(self, seconds):
        """The longest wait of calls to the shop through another node, up to 15 s, and how busy the town's node was."""
        used, began, longest = self.cpu_seconds(self.home), time.monotonic(), 0
        while time.monotonic() - began < seconds:
            sent = time.monotonic()
            call = {"client": f"buyer{sent}", "seq": 1, "at": now_ms(), "to": self.shop, "event": "bump", "args": {}}
            while time.monotonic() - sent < 15:
                code, reply = self.http(self.others[0], "/v1/call", call, self.server)
                if code == 200 and is_ok(reply):
                    break
                time.sleep(0.1)
            longest = max(longest, time.monotonic() - sent)
            time.sleep(0.1)
        return longest, (self.cpu_seconds(self.home) - used) / (time.monotonic() - began)

    def verdict(self, before, after):
        """Whether calls are quick again `after` so many seconds."""
        time.sleep(after)
        longest, share = self.watch(5)
        wait = "had no outcome in 15 s" if longest >= 15 else f"waited up to {longest:.2f} s"
        return longest < 1, f"{before}; {after} s later it was {share:.0%} busy, and calls {wait}"
