"""An address that can't work is refused when the client is made. `scripts/balancers.txt` has those that do work."""

from .driving import driver, expect

MALFORMED = ["localhost", "localhost:70000", "ftp://localhost:1", "ws://ada@localhost:1", "localhost:1/a?b", ":1"]
# The drivers turn TLS off.
AT_ODDS = "https://localhost:1"


async def are_refused_alike(languages: list[str]) -> None:
    for language in languages:
        for address in [*MALFORMED, AT_ODDS]:
            async with driver(language, {"addresses": [address]}) as client:
                report = await client.report("client", wait=60)
                is_named = report.get("code") == "bad_settings" and f"`{address}`" in report["message"]
                expect(is_named, f"{language} says of `{address}`: {report}")
