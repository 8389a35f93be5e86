# raft-14: on slow disks no recovery election succeeded

2027-01-02 · replication · current

## How it showed
It was found by reading. In the simulator, with flushes of 125 ms to 1 s, a shard served nothing for two minutes after a loss of power on all nodes. After a kill of all it served within ten seconds.

## Cause
A candidate's request for votes leaves once its own vote is flushed. Its statuses did not wait, and went out every 200 ms with the new term. So each voter had that term before the request came, and a recovery vote is granted only for a term *above* the voter's.

And only candidates backed off. After a split vote the voters stood 500 to 800 ms later, so with flushes of 300 ms they always split it again.

## Fix
A candidate sends no status while its request waits for the flush. With that alone, the run served after about 20 s. A voter that has been a candidate now also waits as long as it would as one.

## Test
`a_recovery_election_succeeds_though_each_flush_outlasts_a_round_of_statuses` fails without either part.

## What remains
The back-off ends at 4 to 6 s, so with flushes of a second or more an election takes many tries.

## Cost
After several failed tries, the next may come up to 6 s later.

## A second opinion
The new term had another way to overtake the request. If two replicas were still trusted, the one with the shorter log kept asking for pre-votes, and the candidate's refusal carried its term. With flushes of 450 ms
no election succeeded in a minute. A candidate now answers no such question while its request waits. `a_recovery_election_on_slow_disks_succeeds_though_a_trusted_replica_keeps_asking_for_pre_votes` fails without that.

## A second opinion on the silent candidate
By reading, nothing breaks. To the asker, a withheld answer is a lost message, and it asks again. The silence lasts only while a message waits for a flush, and a vote of the candidate's would have to wait for that flush too.
Statuses were already withheld for the same time, so the candidate counts as absent no sooner than before.
