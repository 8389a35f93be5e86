"""`loom feed` in a pipeline of more than two programs."""

from lab import check
from support.consumers import consumer_with


@check
def door_feed_through_a_filter(control):
    """A filter stands before a loader that ends without reading. The consumer's next run must get the records. In the
    control there is no filter."""
    return consumer_with(("" if control else "| grep id ") + "| (sleep 1; false)")
