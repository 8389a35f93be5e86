"""What a context keeps for a subscriber that has just left."""

import marks
from lab import check
from support.absent_subscribers import ZONE, absence


@check
@marks.timed
@marks.open_bug("client-6")
def move_forgets_an_absent_subscriber(control):
    """A subscriber is offline for 20 s, and its context moves to another node meanwhile. For 30 s after it has had
    subscribers, a context keeps its last two minutes of outputs (N121), so there must be no gap.

    In the control the context stays.
    """
    return absence(lambda cluster: control or cluster.pin(ZONE, 2))
