"""Where a node, or a proxy before several, is reached: `host:port` or a URL, either with a path prefix or without."""

import re
from dataclasses import dataclass

# `urlsplit` would take much that other clients refuse.
FORM = re.compile(
    r"(?:(?:http|ws)(s?)://)?(([\w.-]+|\[[\da-f:.]+\])(?::(\d+))?)(/[\w.~%!$&'()*+,;=:/-]*)?", re.IGNORECASE | re.ASCII
)


@dataclass(frozen=True)
class Address:
    text: str
    # Whether its scheme has TLS, if it has a scheme.
    is_secure: bool | None
    authority: str
    host: str
    port: int
    # Empty, or a path without a final slash.
    prefix: str

    @staticmethod
    def parse(text: str) -> "Address":
        parts = FORM.fullmatch(text.strip())
        if not parts or (parts[1] is None and parts[4] is None) or int(parts[4] or 0) >> 16:
            raise ValueError(f"`{text}` is not `host:port` or a URL")
        secure, authority, host, port, path = parts.groups()
        return Address(
            text=parts[0],
            is_secure=None if secure is None else bool(secure),
            authority=authority,
            host=host.strip("[]"),
            port=int(port or (443 if secure else 80)),
            prefix=(path or "").rstrip("/").removesuffix("/v1/ws"),
        )

    def url(self, has_tls: bool) -> str:
        """A client uses TLS with every node or with none, so that no hint can lead its token into the open."""
        if self.is_secure and not has_tls:
            raise ValueError(f"`{self.text}` has TLS, but that is turned off")
        if self.is_secure is False and has_tls:
            raise ValueError(f"`{self.text}` has no TLS, but a token, an authority or another address asks for it")
        return f"{'wss' if has_tls else 'ws'}://{self.authority}{self.prefix}/v1/ws"
