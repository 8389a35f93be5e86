"""A method of the root that publishes a shared table, and is then undone by its error."""

from lab import Cluster, check, poll


@check
def table_keeps_its_rows_after_an_undone_publish(control):
    """Five events in a row each read the price list, and publish it with one more item. Each first tries a sale, which
    publishes, fails and is undone. What the root makes of a table, it makes of the latest edition, so the list must end
    with all five items. In the control no sale is tried."""
    items = ["a", "b", "c", "d", "e"]
    with Cluster("tried_prices", size=3, tolerate=1) as cluster:
        for item in items:
            cluster.do("/", "add", {"item": item, "tries_sale": not control})
        poll(lambda: "e" in cluster.do("/", "items"), 20)
        listed = cluster.do("/", "items")
    return listed == items, f"{items} were added, and the table has {listed}"
