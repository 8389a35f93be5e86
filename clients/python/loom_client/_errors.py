"""Everything that the client can't put right by itself."""

from typing import Any


class LoomError(Exception):
    """A failure, with a `code` for programs.

    The client's own codes are `unreachable`, `closed`, `backlog`, `given_up` and `already_subscribed`. With
    `no_such_context`, `moved_to` is where the context went, if it changed owner lately.
    """

    def __init__(self, code: str, message: str, moved_to: str | None = None) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code
        self.moved_to = moved_to


class Rejected(LoomError):
    """The event took its place in the order, at `stamp`, and changed nothing. `fields` are those of its refusal."""

    def __init__(
        self, code: str, message: str, moved_to: str | None, stamp: str, fields: dict[str, Any] | None = None
    ) -> None:
        super().__init__(code, message, moved_to)
        self.stamp = stamp
        self.fields = fields or {}


class Refused(LoomError):
    """A final error. After `unauthorized`, `forbidden` or `expired`, an earlier copy may have taken effect."""

    # Whether no other copy of the call was sent.
    was_only_copy = False


class Ended(Refused):
    """A subscription or mirror is over: its context is gone, or the caller has lost the right to it."""


def given_up() -> LoomError:
    return LoomError("given_up", "the call could not be sent before its deadline")
