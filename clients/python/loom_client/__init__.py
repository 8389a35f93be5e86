"""The Python client for Loom.

A `Client` keeps a few connections to a cluster. It reconnects, sends unanswered calls again in order, and resumes
subscriptions and mirrors, so a failing node costs its user time and nothing else.

    async with await Client.connect(["127.0.0.1:7700", "127.0.0.1:7701"]) as client:
        seen = await client.session().call("/region:7/room:12", "look", {})
        print(seen.stamp, seen.value)
"""

from ._client import Client
from ._consumer import Batch, Batches, Fact
from ._errors import Ended, LoomError, Refused, Rejected
from ._mirror import Mirror
from ._names import child_path, name_of_subject
from ._session import Committed, Session
from ._subscription import Gap, Output, Subscription
from ._visit import Visit

__all__ = [
    "Batch",
    "Batches",
    "Client",
    "Committed",
    "Ended",
    "Fact",
    "Gap",
    "LoomError",
    "Mirror",
    "Output",
    "Refused",
    "Rejected",
    "Session",
    "Subscription",
    "Visit",
    "child_path",
    "name_of_subject",
]
