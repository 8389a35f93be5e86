"""An `#[on_leave]` method in one of a context's further `#[loom::events]` blocks."""

from lab import Cluster, check, poll, require


@check
def on_leave_in_another_module_runs(control):
    """The manual says that "a context's methods may be in several modules". An inn has its `#[on_join]` and
    `#[on_leave]` methods in one that its main block names in `with`. They are those of the manual's tavern: a guest
    gets a table, and gives it up. Four guests attend. Ada leaves, Bob is dismissed, Cy's visit lapses, and Di's ends
    with the deletion of the inn. "Every join that commits is followed by exactly one leave", so no table is left, and
    the feed has four partings. The control is a pub, which has the same methods in its main block."""
    tavern = "/pub:swan" if control else "/inn:swan"
    with Cluster("split_taverns", size=3, tolerate=1) as cluster:

        def attend(guest):
            return cluster.do(tavern, "loom.attend", {"table": 1}, token=cluster.token(guest))

        cluster.do("/", "open", {"name": "swan"})
        cluster.do(tavern, "loom.leave", attend("ada"), token=cluster.token("ada"))
        attend("bob")
        cluster.do(tavern, "throw_out", {"guest": "bob"})
        attend("cy")
        require(poll(lambda: not cluster.do(tavern, "guests")[0], 20), "a visit that nobody keeps did not lapse")
        seated = [guest for guest, _ in cluster.do(tavern, "guests")[1]]
        attend("di")
        cluster.do("/", "close", {"name": "swan"})

        def partings():
            records = cluster.do("/loom.feed:partings", "loom.feed.read", {"consumer": "check"})["records"]
            return sorted(record["data"]["guest"] for record in records)

        poll(lambda: len(partings()) >= 4, 3)
        parted = partings()
    figure = (
        f"nobody is present, and {seated or 'none'} have tables; of 4 joins, {len(parted)} were followed by a leave"
    )
    return not seated and parted == ["ada", "bob", "cy", "di"], figure
