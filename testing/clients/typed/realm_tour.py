"""Uses all of the realm through its generated bindings. It must also pass `mypy --strict`."""

import asyncio
import sys
from typing import assert_type

from realm import HeroContext, WorldContext

from loom_client import Client, LoomError, Output, Rejected

PRICES = list(range(1, 26))


async def trade(operator: Client, ada: WorldContext, bob: WorldContext) -> None:
    """Calls by name, a shared table, ranges, ranks, a refusal's fields and a feed."""
    hero, market = HeroContext(ada.session, "hero:py-ada"), ada.market("main")
    for price in PRICES:
        await ada.travel(to=["/region:forest", "/region:meadow"][price % 2])
        await asyncio.gather(hero.hunt(monster="adder"), hero.hunt(monster="adder"))
        await ada.sell(market=market.path, item="skin", price=price)
    first = (await market.search(item="skin")).value
    rest = (await market.search(item="skin", after=first[-1]["key"])).value
    assert [offer["key"][1] for offer in first + rest] == PRICES
    lines = (await ada.hall("main").around(hero="py-ada")).value
    assert "py-ada" in [assert_type(line["key"], str) for line in lines]

    strays = hero.hunt(monster="yeti"), HeroContext(operator.session(), "hero:nobody").hunt(monster="adder")
    unknown, nobody = await asyncio.gather(*strays, return_exceptions=True)
    assert isinstance(unknown, Rejected)
    assert unknown.fields == {"monster": "yeti"}
    assert isinstance(nobody, LoomError)
    assert nobody.code == "no_such_context"

    for price in (1, 2):
        bought = await bob.buy(market=market.path, offer=first[price - 1]["key"])
        seen: list[tuple[str, int]] = []
        async for batch in ada.trades_feed(operator, "python"):
            own = [record for record in batch.records if record.caller == "py-bob"]
            seen += [(record.stamp, assert_type(record.data["price"], int)) for record in own]
            await batch.ack()
            if seen:
                break
        assert seen == [(bought.stamp, price)]


async def meet(ada: Client, bob: Client) -> None:
    """Visits, and outputs for a group."""
    hers, his = (WorldContext(client.session()).tavern("main") for client in (ada, bob))
    phone, elsewhere = await hers.attend(ada, table=1), await his.attend(bob, table=2)
    news = await hers.subscribe(ada)
    await his.say(text="secret")
    await hers.say(text="hello")
    heard = await anext(news)
    assert isinstance(heard, Output)
    assert (heard.n, heard.data) == (news.first + 1, {"said": {"who": "py-ada", "text": "hello"}})
    laptop = await hers.attend(ada, table=1)
    await asyncio.gather(laptop.leave(), elsewhere.leave())
    assert [await phone.ended(), await laptop.ended()] == ["replaced", "left"]


async def main() -> None:
    async with (
        await Client.connect(sys.argv[1:]) as operator,
        await Client.connect(sys.argv[1:], token="player:py-ada", tls=False) as ada,
        await Client.connect(sys.argv[1:], token="player:py-bob", tls=False) as bob,
    ):
        worlds = WorldContext(ada.session()), WorldContext(bob.session())
        for world in worlds:
            await world.sign_up()
        await trade(operator, *worlds)
        await meet(ada, bob)


asyncio.run(main())
