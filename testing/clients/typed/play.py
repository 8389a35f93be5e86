"""Plays Emberfall through its generated bindings. It must also pass `mypy --strict`, which reports an idle `ignore`."""

import asyncio
import sys
from typing import assert_type

from emberfall import RoomContext, WorldContext
from loom_client import Client, Output, Rejected


async def main() -> None:
    async with await Client.connect(sys.argv[1:]) as client:
        world = WorldContext(client.session())
        await world.open_region(region="python", treasury=0)
        await world.region("python").open_room(room="0")
        room = world.region("python").room("0")
        await room.spawn(player="ada", gold=10, items={"sword": 1})
        news = await room.subscribe(client)
        mirror = await room.mirror(client)

        walked = await mirror.reflect(room.player("ada").walk(x=3, y=-4))
        assert assert_type(mirror.view["players"]["ada"]["position"], list[int]) == [3, -4, 1]
        assert assert_type(walked.value["steps"], int) == 1
        await room.say(player="ada", text="héllo")
        heard = await anext(news)
        assert isinstance(heard, Output) and "said" in heard.data
        assert assert_type(heard.data["said"]["text"], str) == "héllo"
        try:
            await room.say(player="bob", text="")
            raise AssertionError("nobody spoke")
        except Rejected as rejection:
            assert rejection.code == "no_such_player"


async def mistakes(room: RoomContext) -> None:
    await room.walk(x=1, y=2)  # type: ignore[attr-defined]
    await room.say(player="99")  # type: ignore[call-arg]
    await room.player("99").walk(x="1", y=2)  # type: ignore[arg-type]


asyncio.run(main())
