"""JavaScript's `-0`, which `Math.round(-0.2)` and `-5 % 5` give, in an argument that may have any form."""

from lab import CommandedCluster, check, require
from support.attending_drivers import Client, languages, told


@check
def zero_of_typescript_is_no_integer_in_a_raw(control):
    """A TypeScript client sends `-0` within a `loom::Raw`, which an event stores and a query reads as an untagged enum
    with an integer, and within a `serde_json::Value`, whose handler takes it `as_i64`. `-0` is promised to be 0 as an
    integer.

    In the control it sends 0."""
    languages("typescript")
    zero = 0 if control else -0.0
    with CommandedCluster("raw_prices", 1, 0) as cluster, Client("typescript", cluster) as client:
        require(told(client.ask("call", "offer", event="offer", args={"price": zero})) == "ok", "the offer failed")
        price = client.ask("call", "price", event="price")
        column = client.ask("call", "column", event="column", args={"place": {"x": zero}})
    got = price.get("ok", told(price)), column.get("ok", told(column))
    return got == ("0 coins", 0), f"the stored `Raw` reads as {got[0]!r}, and the `Value` as {got[1]!r}"
