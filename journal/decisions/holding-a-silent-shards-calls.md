# A silent shard's calls are held, and a new link repeats few

2027-01-10 · events · current

## The problem
[Rations](rations-for-what-is-sent-unasked.md) bound what a lane asks of silent shards. Three loops were left in the gateway, and each grew with the backlog.

- After a retryable error a client sends all its open calls again, within 200 ms. Among 60 squeezed nodes, refusals grew from 9,000 to 52,000 a second.
- While any shard was silent, the gateway went through all open calls every 50 ms. Each map and each new link went through them again.
- Each new link, and each detour's start and end, sent all of a shard's calls again and forgot its windows. Links change most when a node is slow, and the copies made it slower.

## The design
Each open call is in two rings of slots: one by age, and one for the shard to which it was last sent. Timeouts take the front of the first. All else touches one shard's ring, and at most 4,096 calls between two polls.
A silent shard's calls are looked at once each, and then wait in a heap by the moment of their refusal.

| rule | why |
| --- | --- |
| The first refusal on a connection is never put off | It tells the client that this node may be cut off (P44) |
| A call that comes again after a second of tries is held for its age, up to 3 s | It is sent again as soon as its shard is heard, so this costs no time |
| Holds end when the client's 2 s of patience do, and then grow afresh | Clients leave a node only at an error |
| An `unavailable` after a second of tries has a window of one call | The client's later calls would only be refused behind it |
| A new link repeats the oldest 32 calls, and the rest once they are known to be lost | A copy that is answered before its original shows that. So does a leader that is heard and answers none |

In the unit test a client has a new event each second and pauses for 100 ms. In an outage of 90 s it gets under 45 refusals. Before, it would have had each open call refused every 150 ms.
With 1,000 calls at a shard that goes on answering, a new link costs 32 copies where it cost 1,000.

## Options and wrong guesses
- **Holding by the call's `at` alone** was the prototype. A client that has left one cut-off node would then wait 3 s for its first error at the next, and again for the error at which it leaves. Three such nodes in a row would pass 10 s. That was found by reading.
- **Holding from the second refusal on,** whatever the age, failed `a_leader_that_is_cut_off_sends_its_clients_away`: 2.0 s for a limit of 1.5. The simulator's client leaves after three errors and not after 2 s, and others' clients may too.
- **Naming only followers that have answered** was the plan for `via`. At a node that is cut off, those are exactly the ones that are cut off with it, and two such nodes would send a client to and fro. So that rule holds only while most replicas answer. Otherwise `via` names one that has not.
- **Naming nobody for want of a route** would break P44 at a gateway that is cut off before it has learnt one. It names any node instead, so the root shard's four followers no longer get all such clients.
- **Counting what each side of a link has sent and had** would tell exactly whether anything was lost. It needs a new message and state for each pair of lanes, and packets that are only late would count as lost all the same.
- **Lists linked through the calls** need no holes, but each removal would touch two other calls that have left the cache.

Calls over HTTP are never held, since each has a connection of its own.
