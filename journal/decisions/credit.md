# Credit, and one budget of each kind

2027-01-01 · flow control · current

## The problem

Every bound on memory was local. For one lane they allowed 1 GiB of resident pages for *each* engine, 1 GiB for *each* wide read, 64 MiB for *each* peer,
512 MiB of sockets, 256 of open calls, 128 of inbox, 96 of queue for each shard and about 50 for each replica. None knew what the machine had. The disk's free
space was an input to nothing. A full disk was met only as a failed write, and since checkpoints go through the log, a node that its own log had filled could never trim it.

## The options

| question | options | chosen, and why |
| --- | --- | --- |
| How is memory shared? | one pool with an atomic counter; the process's measured size; fixed shares | Fixed shares. They add up by construction, cost nothing for each call, and work in the simulator. A pool would let sockets starve commits. The price is that a share which is idle helps no other. |
| What does a large machine get? | longer queues; more pages | More pages. Up to 4 GiB a lane the shares grow, to about the old constants. A longer queue only holds older work. |
| Is credit alone the window? | yes; also a bound in time | Both. An ample node has credit for 25 MiB, which a link of 100 Mbit/s carries in 2 s, with heartbeats behind it. So a leader stays within 1 MiB of what was acknowledged in a heartbeat. |
| What does a full follower say? | no credit; credit, and that it is full | The second. Without credit it could not take the checkpoint that lets it trim. So events stop first, and a reserve is left. |
| How do links share their memory? | an equal part for each peer; a threshold that follows what is left | The second. With 800 peers an equal part is 160 KiB, and one plain pool would let a dead peer take all. |

[Budgets and credit](../../docs/configuration.md) has the result.

A lone node on a file system of 200 MiB, which it shared with a file of 90, refused writes with 13 MB free. It took them again 26 ms after that file was removed. Another program then filled
the disk to the last byte, with the same result. No write failed, and all 482 confirmed ones were there.

## What we got wrong

- **The first credit overran a simulated disk of 200 KiB by 8%.** There were four causes, and we found them one by one. Each acknowledgement promised the same
  room again until the next measurement. A byte of credit let a whole message go. A leader's own images needed no credit at all. And an image in the log
  still has to be copied to its segment. With all four counted, the disk stays within its budget.
- **Real files then overran a budget of 48 MiB by 17%.** To give back trimmed entries the log first copies the live ones, which we had not counted, and
  which the simulator's disk does not do. Room for one such copy is now kept.
- **We took a checkpoint to be small beside the state.** In that test small writes dirtied one large page, and the disk went from 86 to 225 KB within
  a checkpoint. One that does not fit now waits for room. Nothing makes it smaller.
- **Repeating the credit for a snapshot at every heartbeat** sent messages that a test rightly found needless. It is repeated only after a refusal.
- **The log keeps about 26 files for each lane even when it is empty.** When another program takes the disk, those alone could be over the log's share, and the node would
  have called itself full for good. That part now counts like pages.

## Not done

- The shares are not held against the size of the process, and the constants that count items, not bytes, are still there.
- In one run of about 35, the test of a slow quorum saw no small window among its first 20 replies. We have not found out why.
- Events that would free space are refused like all others.
- Random seeds fail writes, but give no node a budget. Only scripts do. Once, 1,000 seeds ran with a budget in place of each failing disk, and passed.
