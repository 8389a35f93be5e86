"""A shard with very many subscriptions, none of which has anything to deliver."""

import signal

import marks
from lab import check
from support.many_subscribers import WatchedTown


@check
@marks.slow
@marks.timed
@marks.open_bug("size-1")
def subscriptions_let_a_restarted_leader_recover(control):
    """A cluster that has carried its subscriptions with time to spare is normal again 30 s after one node's crash (P39,
    P65).

    1. Three servers, each at a node of its own and within its limit, subscribe to 210,000 or more idle contexts of a
       fourth node's shard in all. That keeps its lane about two thirds busy, and calls to another context there take
       milliseconds.
    2. The fourth node is killed, and started again at once. Nothing else changes, and no context emits anything.
    3. After 30 s, calls to that context through another node must take under a second again.

    The control leaves out the kill."""
    with WatchedTown() as world:
        before = world.fill()
        if not control:
            world.stop(world.home, signal.SIGKILL)
            world.start(world.home)
        return world.verdict(before, after=30)
