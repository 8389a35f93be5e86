"""A script compares numbers by value, and so can't see the sign of a zero."""

from . import scripted


class Spelling(str):
    """Equals what Python prints so."""

    def __eq__(self, other: object) -> bool:
        return repr(other) == str(self)

    __hash__ = str.__hash__


async def keeps_its_sign(languages: list[str]) -> None:
    for language in languages:
        steps = [
            ("the call", ["call", "a"], {"args": -0.0}),
            ("the argument", ["x", "<"], {"args": Spelling("-0.0")}),
            ("the reply", ["x", "answers", "a"], {"stamp": f"{1:032x}", "ok": -0.0}),
            ("the result", ["a", "="], {"ok": Spelling("-0.0")}),
        ]
        await scripted.play(scripted.Script("zero", steps=steps), language)
