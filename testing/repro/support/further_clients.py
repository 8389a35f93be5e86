"""Clients that `record_clients` lacks: of HTTP with ids, of HTTP whose tokens end while they wait, and subscribers that
come and go."""

import asyncio
import collections
import contextlib
import json
import random
import re

import lab
from support import record_clients
from support.record_clients import now


class Programs(record_clients.Programs):
    """With the option `bursts`: far timers, long queues of follow-ups, floods of outputs, long loops and sweeps."""

    def __init__(self, number, options):
        super().__init__(number, options)
        self.began = now()

    def later(self, path, depth):
        step = super().later(path, depth)
        if "feed_is_away" in self.options or "lull" in self.options["faults"]:
            return ["cancel", "beat"] if step[0] in ("every", "always") else step
        if step[0] == "timer" and self.random.random() < 0.3 and now() < self.began + self.options["seconds"] - 12:
            step[1:3] = f"far{self.random.randrange(50)}", self.random.randrange(2000, 12000)
        return step

    def call(self):
        r = self.random
        if r.random() >= self.options.get("bursts", 0):
            return super().call()
        to, event, extra, sort = (
            self.target(),
            "run",
            {},
            r.choice(["mail", "mail", "emit", "loop", "loop", "sweep", "read"]),
        )
        if sort == "mail":
            receiver = r.choice([r.choice(self.paths), r.choice(self.paths), r.choice(record_clients.HEROES)])
            bodies = [
                [["push", next(self.values)]] + [["fail"]] * (r.random() < 0.03) for _ in range(r.choice([10, 40, 200]))
            ]
            program = [["send", receiver, self.id(), body] for body in bodies]
        elif sort == "emit":
            program = [["emit", next(self.values)] for _ in range(r.choice([30, 70, 200]))]
        elif sort == "read":
            event, program = r.choice(["ask", "read"]), [["range", 0, self.keys, self.keys]] * r.choice([1, 30, 200])
        elif sort == "sweep":
            to, event = "/", r.choice(["run", "ask", "read"])
            inner = [["add", 1], ["set", next(self.values)]] if event == "run" else [["get"], ["sum"]]
            program = [["each", "room", inner + [["each", "hero", inner]] * (r.random() < 0.5)]]
        else:
            paths = [self.target() for _ in range(r.choice([1, 2, 5]))]
            program = [
                ["at", (path := r.choice(paths)), *self.callee(path, 2, r.random() < 0.97)]
                for _ in range(r.randrange(9, 25))
            ]
            to, event, extra = "/", "away", {"home": r.choice(self.rooms), "desk": r.choice(record_clients.DESKS)}
        return to, event, {"id": self.id(), "program": json.dumps(program, separators=(",", ":")), **extra}


class World(record_clients.World):
    def entry(self, who, client, seq):
        to, event, args = self.programs.close_call(self.programs.hot) if random.random() < 0.5 else self.programs.call()
        head = {"is": "call", "who": who, "client": client, "seq": seq or args["id"], "at": lab.now_ms()}
        self.record.append(head | {"to": to, "event": event, "args": args, "sent": now(), "copies": 0, "reply": None})
        return self.record[-1]

    async def persist(self, entry, message):
        """Gives each copy little time, so that many are still under way when the next call is sent."""
        patience = random.choice([0.003, 0.02, 0.3])
        while True:
            entry["copies"] += 1
            with contextlib.suppress(TimeoutError):
                _, reply = await asyncio.wait_for(self.post(self.token(entry["who"]), message), patience)
                if reply and not reply.get("error", {}).get("retry"):
                    entry["reply"], entry["answered"] = reply, now()
                    return
            patience = min(patience * 2.5, 2)
            await asyncio.sleep(0.03)

    async def play_by_http(self, client):
        seq = 0
        while self.is_playing:
            entry = self.entry("web", client, seq := seq + 1)
            entry |= {"errors": collections.Counter(), "acks": True}
            await self.persist(
                entry, {key: entry[key] for key in ("client", "seq", "at", "to", "event", "args")} | {"ack": seq - 1}
            )
            await asyncio.sleep(0.1)

    async def play_with_brief_tokens(self):
        """Calls without ids. After `outcome_unknown` it retries with the id that the node has made."""
        while self.is_playing:
            entry = self.entry("web", None, None)
            message = {key: entry[key] for key in ("to", "event", "args")}
            entry["copies"] = 1
            entry["status"], entry["reply"] = await self.post(self.token("web", 1.1), message)
            entry["answered"], error = now(), (entry["reply"] or {}).get("error", {})
            if error.get("code") == "unauthorized":
                error["retry"] = True  # It must have had no effect.
            elif error.get("code") == "outcome_unknown":
                at, reply = int(re.search(r"\d{13}", error["message"])[0]), entry["reply"]
                self.record.append({"is": "unknown", "reply": reply})
                await self.persist(entry, message | {"client": reply["client"], "seq": reply["seq"], "at": at})
                if entry["reply"].get("error", {}).get("code") == "expired" and now() - at / 1000 > self.options.get(
                    "window", 600
                ):
                    entry["reply"] = reply
            await asyncio.sleep(0.1)

    async def play_without_ids(self):
        others = [self.play_by_http(f"web{self.number}"), self.play_with_brief_tokens(), self.play_with_brief_tokens()]
        await asyncio.gather(super().play_without_ids(), *others)


def install():
    record_clients.World, record_clients.Programs = World, Programs
