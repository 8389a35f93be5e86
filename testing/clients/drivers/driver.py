"""The Python client, driven by lines of JSON. `README.md` describes them."""

import asyncio
import collections
import inspect
import json
import sys
import types
from pathlib import Path

from loom_client import Client, Ended, Gap, LoomError, Refused, Rejected, name_of_subject

FAILURES = {Rejected: "rejected", Refused: "refused", Ended: "ended", LoomError: "client"}


def report(label, line):
    print(json.dumps({"of": label, **line}), flush=True)


def failure(error):
    return {"failed": FAILURES[type(error)], "code": error.code, "moved_to": error.moved_to, "message": str(error)}


async def committed(answer):
    outcome = await answer
    return {"ok": outcome.value, "stamp": outcome.stamp, "path": outcome.path}


class Driver:
    def __init__(self, client):
        self.client = client
        self.sessions = collections.defaultdict(client.session)
        self.open = {}

    def session(self, command):
        session = self.sessions[command["session"]]
        return session.with_deadline(command["deadline_ms"] / 1000) if "deadline_ms" in command else session

    def call(self, command):
        return committed(self.session(command).call(command["to"], command["event"], command["args"]))

    def follow(self, command):
        return committed(self.session(command).call_following(command["to"], command["event"], command["args"]))

    async def find(self, command):
        return {"path": await self.session(command).find(command["kind"], command["name"])}

    def name(self, command):
        return {"name": name_of_subject(command["subject"])}

    async def subscribe(self, command):
        label = command["as"]
        self.open[label] = types.SimpleNamespace(close=asyncio.current_task().cancel)
        outputs = self.open[label] = await self.client.subscribe(command["to"], command.get("from"))
        report(label, {"first": outputs.first})
        async for update in outputs:
            report(label, {"gap": update.next} if isinstance(update, Gap) else vars(update))

    async def mirror(self, command):
        label = command["as"]
        mirror = self.open[label] = await self.client.mirror(command["to"])
        report(label, {"mirrored": True})
        if "changes" in command:

            def tell(now, before, keys):
                return report("changes", {"keys": keys, "now": now, "before": before})

            mirror.on_change(command["changes"], tell)
        async for _ in mirror:
            pass

    async def attend(self, command):
        visit = self.open[command["as"]] = await self.client.attend(command["to"], command["args"])
        report(command["as"], {"visit": visit.id})
        return {"ended": await visit.ended()}

    async def leave(self, command):
        await self.open[command["at"]].leave()
        return {"left": True}

    async def feed(self, command):
        async for batch in self.client.feed(command["name"], command["consumer"]):
            report(command["as"], {"records": [vars(it) for it in batch.records], "missed": batch.missed})
            await batch.ack()

    def look(self, command):
        mirror = self.open[command["at"]]
        return {"view": mirror.view, "stamp": mirror.stamp}

    async def sync(self, command):
        await self.open[command["at"]].sync()
        return self.look(command)

    async def reflect(self, command):
        await self.open[command["at"]].reflect(
            self.session(command).call(command["to"], command["event"], command["args"])
        )
        return self.look(command)

    def close(self, command):
        self.open.pop(command["as"]).close()

    async def obey(self, command):
        try:
            line = getattr(self, command["do"])(command)
            if inspect.isawaitable(line):
                line = await line
        except LoomError as error:
            line = failure(error)
        if line:
            report(command["as"], line)


async def main(given):
    options = {"silence": given["silence_ms"] / 1000, "max_connections": given["max_connections"]}
    options |= {"ca": given["ca"]} if "ca" in given else {"tls": False}

    async def next_token():
        return given["tokens"].pop(0) if "tokens" in given else Path(given["token_file"]).read_text()

    if "tokens" in given or "token_file" in given:
        options["token"] = next_token
    if "only_token" in given:
        options["token"] = given["only_token"]
    try:
        client = await Client.connect(given["addresses"], **options)
    except LoomError as error:
        return report("client", failure(error))
    except ValueError as error:
        return report("client", {"code": "bad_settings", "message": str(error)})
    report("client", {"connected": True})
    lines = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    driver = Driver(client)
    async with asyncio.TaskGroup() as tasks, client:
        async for line in lines:
            tasks.create_task(driver.obey(json.loads(line)))


asyncio.run(main(json.loads(sys.argv[1])))
