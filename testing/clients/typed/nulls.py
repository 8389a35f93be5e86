"""An argument that is `None` is sent as null, and one that is left out is not sent."""

from typing import Any, cast

import awkward

sent: list[object] = []


class Session:
    def call(self, to: str, event: str, args: object) -> None:
        sent.append(args)


world = awkward.WorldContext(cast(Any, Session()))
world.patch()
world.patch(limit=None, title=None)
world.patch(limit=3, class_="Knight", title="a")
assert sent == [{}, {"limit": None, "title": None}, {"limit": 3, "class": "Knight", "title": "a"}], sent
