"""Nodes on this machine, started by the documented command line, and the faults that the checker does to them."""

import asyncio
import pathlib
import random
import shutil
import signal
import subprocess
import tempfile
import time

from testing.harness.launcher import NodeCommand
from testing.harness.ports import claim_address

from .caravan import PLAYER_RECORDS_MIB
from .wire import BROKEN, http, securing

CALM = 12  # Seconds before the first fault, and the least between the starts of two.
HEALING = 60


class Node:
    def __init__(self, name, folder):
        self.name, self.address, self.peer_address, self.process = name, claim_address(), claim_address(), None
        self.data, self.old_data, self.guard = (folder / f"{name}.{part}" for part in ("data", "old", "guard"))
        self.labels = ["--machine", name]

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def erase(self):
        self.stop()
        shutil.rmtree(self.data)
        shutil.rmtree(self.guard)


class Cluster:
    def __init__(self, options, size):
        self.options, self.random = options, random.Random(options.seed)
        self.folder = pathlib.Path(tempfile.mkdtemp(dir=options.record)).resolve()
        self.nodes = [Node(f"n{index}", self.folder) for index in range(size)]
        self.flags, self.environment = ["--insecure"], {}
        if options.caravan:
            self._secure()
        self.addresses = {node.name: node.address for node in self.nodes}

    def _secure(self):
        self.options.keys = self.folder / "keys"
        subprocess.check_output([self.options.binary, "keys", "--keys", self.options.keys])
        self.flags = ["--keys", self.options.keys, f"--player-records-mib={PLAYER_RECORDS_MIB}"]
        self.environment = {"LOOM_TEST_APP": "caravan"}
        secure = securing(self.options, "checker", "operator")
        for node in self.nodes:
            node.address = secure(node.address)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.stop()
        shutil.rmtree(self.folder)

    def start(self, node):
        node.guard.mkdir(exist_ok=True)
        command = NodeCommand(
            program=self.options.binary,
            name=node.name,
            address=node.address,
            peer_address=node.peer_address,
            seeds=[seed.peer_address for seed in self.nodes[:3]],
            cores=self.options.cores,
            data=node.data,
            rollback_guard=node.guard,
            flags=[*node.labels, *self.flags],
            variables=self.environment,
        )
        node.process = command.start(self.options.record / f"{node.name}.log")

    def running(self):
        return [node for node in self.nodes if node.process]

    async def found(self, count):
        for node in self.nodes[:count]:
            self.start(node)
        await self.await_status(lambda status: len(status["nodes"]) == count)
        await http(self.nodes[0].address, "/v1/init", {}, 10)
        await self.await_status(lambda status: status["tolerates"] == 2)
        if self.options.caravan:
            draft = self.folder / "cluster.id"
            draft.write_text((await http(self.nodes[0].address, "/v1/status"))[1]["cluster"])
            draft.rename(self.options.keys / draft.name)
            await self.await_status(lambda status: not status["operators_only"])

    async def await_status(self, condition):
        deadline = time.time() + HEALING
        while time.time() < deadline:
            try:
                if all([condition((await http(node.address, "/v1/status"))[1]) for node in self.running()]):
                    return True
            except BROKEN:
                pass
            await asyncio.sleep(0.2)
        return False

    async def disturb(self, recorder, end):
        """Each kind in turn, and then at random. The next comes when the cluster says that it can bear two."""
        self.recorder = recorder
        kinds = [("kill", 2), ("pause", 1), ("wipe", 2), ("rewind", 2), ("drain", 1), ("reboot", 2), ("join", 0)]
        kinds += [("rewind and reboot", 2), ("pause", 2), ("restart", 1), ("kill", 99), ("reboot", 99)]
        script = list(kinds)
        await asyncio.sleep(CALM)
        while time.time() < end - CALM:
            what, count = script.pop(0) if script else self.random.choice([kind for kind in kinds if kind[1]])
            victims = self.random.sample(self.running(), min(count, len(self.running()))) or self.nodes[-1:]
            calm = asyncio.create_task(asyncio.sleep(CALM + 10 * (count > 2)))
            await self._inflict(what, victims)
            healed = await self.await_status(lambda status: status["tolerates"] == 2)
            crashed = [node.name for node in self.running() if node.process.poll() is not None]
            recorder.note(
                "probe", what=f"[whole again, crashed] after {what}", expected=[True, []], got=[healed, crashed]
            )
            await calm

    async def _inflict(self, what, victims):
        if "rewind" in what:
            await self._fault("pause", victims, self._copy_disks(victims))
            await asyncio.sleep(5)
        await self._fault(what, victims, self._do(what, victims))

    async def _fault(self, what, victims, action):
        since = time.time()
        await action
        names = [node.name for node in victims]
        self.recorder.note("fault", what=what, nodes=names, since=since, until=time.time(), slack=0)

    async def _copy_disks(self, victims):
        for node in victims:
            node.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.05)
            await asyncio.to_thread(shutil.copytree, node.data, node.old_data)
            node.process.send_signal(signal.SIGCONT)

    async def _do(self, what, victims):
        if what == "drain":
            status, _, _ = await http(self.nodes[0].address, "/v1/drain", {"node": victims[0].name}, HEALING)
            self.recorder.note("probe", what="/v1/drain", expected=200, got=status)
        for node in victims:
            if node.process:
                node.process.send_signal({"pause": signal.SIGSTOP, "restart": signal.SIGTERM}.get(what, signal.SIGKILL))
        await asyncio.sleep(0 if what in ("join", "restart") else self.random.uniform(3, 6))
        for node in victims:
            if what == "pause":
                node.process.send_signal(signal.SIGCONT)
                continue
            if node.process:
                await asyncio.to_thread(node.process.wait)
            if what == "wipe" or "rewind" in what:
                shutil.rmtree(node.data)
            if "rewind" in what:
                node.old_data.rename(node.data)
            if "reboot" in what:
                shutil.rmtree(node.guard)
            self.start(node)
