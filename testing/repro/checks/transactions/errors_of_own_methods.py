"""An internal method that returns an error to another method of its own context."""

from lab import Cluster, check


@check
def own_internal_method_is_undone(control):
    """The guide's `order` adds the price to the till, and then has the guest pay. Here it is `#[internal]`, and another
    method of the tavern calls it for each of two guests, and goes on when the poor one is refused. "An internal method
    that returns an error undoes its own effects, on every shard, even if its caller goes on", so the tavern must have
    11 coins in all, as before. In the control the same loop is in the tavern's owner."""
    with Cluster("tavern_rounds") as cluster:
        for guest, coins in (("ada", 10), ("bob", 1)):
            cluster.do("/", "enter", {"tavern": "inn", "guest": guest, "coins": coins})
        drinks = {"guests": ["ada", "bob"], "price": 7}
        served = cluster.do(
            *(("/", "round", {"tavern": "inn", **drinks}) if control else ("/tavern:inn", "round", drinks))
        )
        coins = cluster.do("/tavern:inn", "all_coins")
    return (served, coins) == ([True, False], 11), f"the round served {served}, and 11 coins have become {coins}"
