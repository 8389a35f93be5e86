"""Names and paths."""

import base64
import hashlib
import re

from ._errors import Refused

_NAME = "[A-Za-z0-9_.-]{1,64}"
_PATH = re.compile(f"/|(/{_NAME}:{_NAME})+")


def name_of_subject(subject: str) -> str:
    """The name that stands for a token's subject in paths."""
    looks_hashed = len(subject) == 47 and subject.startswith("sub.")
    if re.fullmatch(_NAME, subject) and not looks_hashed:
        return subject
    return "sub." + base64.urlsafe_b64encode(hashlib.sha256(subject.encode()).digest()).decode().rstrip("=")


def child_path(owner: str, kind: str, name: str) -> str:
    """The path of a child. A name that would lead anywhere else is refused."""
    if not re.fullmatch(_NAME, name):
        raise Refused("bad_request", f"{name!r} is not a name")
    return f"{owner.rstrip('/')}/{kind}:{name}"


def check_path(path: str) -> None:
    if not _PATH.fullmatch(path):
        raise Refused("bad_request", f"{path!r} is not a path")
