"""An event with two `guard` options."""

from lab import Cluster, check, outcome


@check
def first_of_two_guards_is_asked(control):
    """An event has two guards: the caller is the vault's keeper, and the vault is unlocked. That compiles without a
    warning. Eve is not the keeper, and "a player's call that fails it is rejected with `forbidden`". In the control one
    guard has both conditions. If a second guard comes to be refused by the compiler, this check and its application can
    go."""
    with Cluster("two_guards", size=3, tolerate=1) as cluster:
        cluster.do("/", "fill", {"keeper": "ada", "coins": 100})
        got = outcome(cluster.call("/", "clear_out" if control else "empty", token=cluster.token("eve")))
    return got == "forbidden", f"Eve got {got}"
