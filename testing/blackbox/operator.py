"""The checker as an operator: it notes what the cluster says of itself, and moves contexts about."""

import asyncio
import random
import time

from .wire import BROKEN, http


class Operator:
    def __init__(self, nodes, recorder, contexts):
        self.nodes, self.recorder = nodes, recorder
        self.contexts = ["/"] + contexts

    async def ask(self, path, body=None, timeout=1.0):
        """The answer of any one node, or None."""
        try:
            status, answer, _ = await http(random.choice(list(self.nodes.values())), path, body, timeout)
        except BROKEN:
            return None
        return answer if status == 200 else None

    async def watch_status(self):
        while True:
            asked, status = time.time(), await self.ask("/v1/status")
            if status:
                self.recorder.note(
                    "status",
                    asked=asked,
                    at=time.time(),
                    node=status["node"],
                    ready=status["ready"],
                    tolerates=status["tolerates"],
                    down=[node["name"] for node in status["nodes"] if node["state"] == "down"],
                    copies=[shard["copies"] for shard in status.get("shards", [])],
                )
            await asyncio.sleep(0.25)

    async def watch_placement(self):
        while True:
            answers = await asyncio.gather(*(self.ask(f"/v1/where?context={path}") for path in self.contexts))
            hosts = {path: answer["node"] for path, answer in zip(self.contexts, answers) if answer}
            self.recorder.note("placement", at=time.time(), hosts=hosts)
            await asyncio.sleep(0.5)

    async def move(self, context):
        node, since = random.choice(list(self.nodes)), time.time()
        answer = await self.ask("/v1/move", {"context": context, "node": node}, 15)
        pause_ms = answer and answer["pause_ms"]
        self.recorder.note("move", context=context, to=node, since=since, until=time.time(), pause_ms=pause_ms)

    async def keep_moving(self, every):
        while every:
            await asyncio.sleep(random.uniform(0.5, 1.5) * every)
            await self.move(random.choice(self.contexts[1:]))
