# Sound clients that were dropped, declined or stalled

2027-01-08 · outputs and mirrors · current

## A crowd was dropped every 3 s while its shard was slow
In one evening with faults, each watcher redialled ten times within 30 s. A gateway closed all of a topic's subscribers when the shard had answered no question for 3 s, in case its own node was cut off.
An answer waits for a commit, so a slow shard looked the same from every node, and the handshakes only added to the load.

The router already asks a silent shard's replicas who leads, and that answer needs no commit. Subscribers are now closed only if no leader has answered for 2 s as well. A leader that is still reading its tail tells its term, and so counts.
A leader on the gateway's own node counts only while most replicas answer, as it already did for calls.

- *A longer timeout* would keep the subscribers of a node that is cut off for longer too.
- *Staying whenever most replicas answer* would starve the subscribers of a node that lacks only the leader. So an election that has no winner for 3 s still drops the crowd.
- Mirrors still get their retryable error after 5 s. P81 asks for an update or an error, and their connections stay.

`subscribers_stay_while_a_leader_in_reach_is_slow_to_commit_or_to_start` failed without the fix. The evening was not played again for it.

## A steady stream of slow calls was declined after 5 s
The [age of a socket's input](calls-that-could-not-be-given-up.md) carried over from each large, slow read to the next. If the socket never ran empty, the age grew without end, however short each call's wait was.
With ten calls in flight that take 60 ms each to admit, `a_steady_stream_of_calls_that_are_slow_to_read_is_not_declined` got `overloaded` and a pause of a second after 5.03 s.

A socket keeps its order, so nothing in it is older than the latest `at` that has been read. That now bounds the age. A false `at` can hide only the wait before the read, which its sender could also hide by sending again.

## Each `via` for a feed looked through all routes
A client moved the routes within a context to its feed's node, by a scan. A server has thousands of both, and gets the advice for all its feeds at once, and again every 30 s if it can't follow it.

| the Python client's time | before | after |
| --- | --- | --- |
| 5,000 feeds | 1.88 s | 0.08 s |
| 500 feeds and 50,000 routes | 2.65 s | under 0.01 s |

All four clients now scan only while they have at most 1,024 routes. The scan is there to leave a player with one connection, and a server keeps several anyway. One scan a tick, for all feeds together, would still grow with the routes.

The Rust and C# clients also learnt no route for the watched context itself, so its calls went where its region was guessed to be. The last script of `guides.txt` failed for those two.
