# K16: an id that is reused for a call with another home is applied again

2027-01-10 · retries · current

**Who found it.** A model that read the code. It was a known issue.

**How it showed.** A client sent two different calls with one id, to two rooms. Both were applied. At one room the second gets `expired`.

**Cause.** A call's record is at its home, and the other home knows nothing of it.

**Fix.** Open, and none is possible while a failure stays local. Let the first call commit at one shard, and then cut that shard and the client's node off. The second call comes through another node to another shard.
All that these two can see is the same as if the first call had never been sent, and then they must apply the second without waiting. A record at a third shard, chosen by the client's name, only moves the cut:
every event would wait for a machine that has none of its contexts.

A shard could compare ids among its own homes. The answer would then depend on placement, and change with every move.

**Tests.** `shown_id_reused_at_another_home`, expected to fail.

**Cost.** None.
