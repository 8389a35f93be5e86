# Bans and rules in the root shard's log

2027-01-10 · security · current

## The problem

Bans, rules and the gate were records of gossip. To make a change durable, a node read from a majority of the root shard's nodes and then had a majority save it.
That was a second quorum protocol beside Raft, on the same nodes, without a compare-and-set. It had needed its own rules for wiped disks, former members and flush marks, and these faults were left.
Each line is a simulator's script that failed before the change.

| fault | what the script saw |
| --- | --- |
| A ban and a lift at two nodes at once | Both got 200. Of seven different rules for one target, all seven did. |
| A wiped member that had rejoined Raft, but not gossip, counted | The list lacked an answered ban. |
| Gossip forgot a lift after a week, among over 16,384 bans | A backup brought the ban back. So did a node that had been away, at all four nodes. |
| A node with a fast clock, which heard only one other, dated a ban | An hour became 25. It was shortened later only if that node kept running. |
| A rule without a `version` | It replaced a later one. This one was shown on real nodes. |

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Keep the majorities, but let the root shard's leader make every change | It ends the first fault, except across a change of leader, and none of the others. |
| A built-in context, with an event for each change | It gets retry records and backups for nothing. But a context can move and has a limit on its size, calls are refused while a restore has shut the gate, and a whole world's restore needs its bans before any context. |
| One table page, in memory at the leader | Rows stay for good, so a failover of the root shard would read an ever larger page before its first event. |
| A table in 256 pages, which the leader reads one in each turn | Chosen. Events never wait for it. Rows that have long ended leave memory, and only a hash of their key stays. |

The engine stores rows that it does not understand. The lane's `Registry` compares versions, and holds its rows in a second `Directory`, so ranks and forgetting are written once.

**The asked node reads first, and then names the exact version.** It could have passed the operator's version on, and saved one commit. But it repeats its message across failovers, and an operator may give a version
that outranks everything. A late copy of that would undo a later change. If a copy was repeated and then finds another's row, the node can't know whether its first copy was taken in between, so it answers 503 and not 409.

**A ban with an end waits while the time is a guess,** and then gets 503. Dating it at the leader would not help, since the leader may be the node that guesses. A peer that has seen most clocks agree tells such a node the time, and the ban is dated by that. This deleted the code that shortened bans afterwards.

**The gate and a backup's kinds moved too,** and `forget` and the stored schemas ask the leader. So nothing counts majorities of trusted disks any more, apart from the one takeover of an earlier format.

## Saving the caches

Each ban had every node encode and write its whole directory, and so had each change of the cluster's shape. Five nodes with 30,000 bans were given 50 more, in one run each on a busy machine:

| how the bans are saved | written by a node for each ban |
| --- | --- |
| In the directory | 1,626 KiB |
| In 64 items by their subjects' hashes, which was chosen | 29 KiB |

Two other ways were only reasoned. Saving lazily would lose the guarantee after a loss of power that is described below. A small item of recent changes would write less for each ban, but changes of shape would still rewrite them all.

## Wrong guesses

- *The log alone would do.* After a loss of power that keeps one member away, the root shard has no leader until an operator acts, while other shards may serve. An existing script demands that an answered ban holds even then.
  So the answer still waits until most members have saved the committed row in their caches. That step decides nothing, and needs no trust in any disk.
- *A row that stays for good ends the return of lifted bans.* It keeps them out of the lists. But gateways go by the caches, and gossip tells only of changes. The leader therefore compares each change of its directory with the row.
  That is still not enough where some nodes have forgotten a lift and others have not: the latter reject the old ban in silence, so the leader never hears of it. Now a node that meets an outdated record gossips the newer one again.
- *Any dispute between two clocks may refuse a ban with an end.* A reproduction demands that a restarted node with a slow clock takes one. Its peer knew the time, but told only nodes whose clocks were fast. It now tells both kinds.
- *The code would shrink.* It grew by about 500 lines. The table, its loading and the takeover cost more than the 320 lines that went.

## What it costs

A change takes two commits and a save, where it took a round trip and two flushes. Requests need the root shard to have a leader, so they wait through its failover.
The leader's memory grows by a hash for each subject that was ever banned.
