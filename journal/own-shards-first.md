# A returning node gets its own shards back first

## The problem

When two of six nodes are lost, two survivors each lead a second shard on a full lane. The overload ends only when the lead goes back. Four things put that off:

- A node had to be up for 3 s to get a replica, and that replica had to be healthy for 3 s *without a break* to get the lead.
- If its replica had been replaced, a working one had to go for it, and that waited until all five were healthy. One of them was on the other returning node.
- A snapshot had one chunk in flight, so it moved 256 KiB for each turn of a full lane, and at most 32 MiB/s.
- Its four other replicas were sent the log with no pace at all, by the same lanes and to the same disk.

## The options

| question | options | chosen, and why |
| --- | --- | --- |
| How does it get a replica? | replace one; add a sixth | A sixth. Which one is to go can be decided later, when all work. Where zones allow no sixth, it replaces one. |
| What keeps a flapping node out? | probation for all; from the second strike | The second. The first return is nearly always a restart. A new replica that is given up on counts as a strike, or such a node could keep calling a repair off. |
| How fast does a chunk follow the last? | larger chunks; several in flight | Several, within the follower's [credit](credit.md). Larger ones would make the lane's steps longer. |
| What is paced? | each follower; the lane | The lane, whose time the pace is there to spare. What the log grows by is not counted, or a busy shard would outrun the pace. |

## What we got wrong

- **Pacing the log made repair too slow.** One seed in a thousand, with a pace of 50 KiB/s, was still replaying old entries 30 s after all had healed. The waste had been there all along:
  a leader sent the log whenever it had it, however much shorter its segments were. It now sends those when they are far shorter.
- **The sixth replica was at first never added.** Nodes without a zone all counted as one zone that may hold five.
