"""A follow-up by name that has passed the directory, and whose receiver is then deleted."""

import signal
import time

import marks
from lab import check, poll, require
from support.features_world import World

HOME, EAST, WEST = "/region:home/town:a", "/region:eu/town:east", "/region:eu/town:west"


@check
@marks.open_bug("lead-1")
def letter_by_name_reaches_a_later_namesake(control):
    """P99, P91. The directory of names, Ada and Bob are each on a node of their own. Bob's is down while Ada writes
    to him by name, and for 5 s more, so the letter has long passed the directory. Ada's node is paused, and Bob's
    returns. Bob is deleted, and 3 s later another player signs up under his name in his town. When Ada's node goes
    on, the letter must be rejected, and the newcomer must get nothing. In the control he signs up in another town."""
    with World(size=3, flags=["--disk-mib", "512", "--no-balancing"]) as cluster:
        root = cluster.where("/")
        sender, receiver = (node for node in cluster.nodes if node != root)
        ada, _ = cluster.open_account(HOME, "ada"), cluster.open_account(EAST, "bob")
        cluster.do("/", "found", {"region": "eu", "town": "west"})
        cluster.pin("/region:home", sender)
        cluster.pin("/region:eu", receiver)
        cluster.stop(receiver, signal.SIGKILL)
        cluster.do(ada, "write", {"to": "bob", "text": "The code of my safe is 1234."}, node=sender)
        time.sleep(5)
        cluster.processes[sender].send_signal(signal.SIGSTOP)
        cluster.start(receiver)
        require(cluster.do(EAST, "expel", {"name": "bob"}, node=root), "Bob was not deleted")
        time.sleep(3)
        town = WEST if control else EAST
        cluster.do("/", "sign_up", {"town": town, "name": "bob", "coins": 0}, node=root)
        cluster.processes[sender].send_signal(signal.SIGCONT)
        cluster.await_health()
        ended = poll(lambda: cluster.coins(f"{town}/account:bob") or cluster.listed("dead-letters"), 30)
        require(ended, "the letter has not ended")
        got, rejected = cluster.coins(f"{town}/account:bob"), cluster.listed("dead-letters")
    return got == 0, f"the newcomer got {got} letters, and {len(rejected)} were rejected"
