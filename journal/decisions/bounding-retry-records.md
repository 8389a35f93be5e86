# Bounding retry records

2027-01-01 · events · replaced in part by [The numbered log, and retry records that cost one small write](the-numbered-log.md)

**The problem.** An honest client read a room's ledger 100 times a second for 14 minutes, without the optional `ack`. When its
records fell due, the leader removed them all in one turn, front first, from a list of leaves, which is quadratic. It stood still for
seconds and was deposed. The removal never committed, so the next leader did the same: the sum of terms went from 10 to 372 in 3.5
minutes, and a restart did not help. One `ack` over 100,000 records stopped its shard for 40 s. This was found on real nodes. The
simulator gives work no time, and so could not see it.

Two more faults were in the same place. The key had no role, so a player named like a server could read its results and swallow its
calls. And a backup did not say which calls had been forgotten.

## Where the records live

A faster removal would have left the page as large as the pile, and a page is loaded, folded and checkpointed whole.
None of the options that lost was built, so their figures are estimates.

| option | against it |
| --- | --- |
| Keep them in the home's page, and remove ranges a little at a time | A new leader's first call still loads the pile. A bound on bytes does not help, since a server's must be gigabytes. |
| A page for each record that does not fit | An hour of `peak` with a third of the clients silent keeps millions of pages. |
| Chunks by `seq`, as outputs have | A client's numbers at one home are sparse, results range from a byte to 64 MiB, and a crowd of names has one record each. |
| A fixed number of buckets by hash | It is too many pages for a room and too few for a flood, and clients choose their names. |
| **A B-tree whose root is the home's page** | It is 200 lines more. |

With the tree, an address that has under 128 KiB of records has no other page, as before. A leaf is split where the new key goes, and
only the smaller half is written again. So a client's records fill one page after another, and a large result is never logged twice.
Pages are not merged, since every record is forgotten in the end.

Three other steps grew with the pile.
- **An `ack`** now removes 64 KiB of records, and queues the rest. A client's keys lie together in the order of `seq`, so a call stops
  looking at the first record that is still wanted.
- **The sweep** was paced by pages, at most 1,024 in a tick. Now a turn may go through 512 KiB, and eight times what the last turn
  wrote. So it outruns any rate of calls, and no turn grows with what is already there.
- **Listing keys** reads the pages, 8,192 at once for a backup. It now stops after 4 MiB.

## The bound

| count | against it |
| --- | --- |
| For each subject and home | It bounds nothing, since a caller can name any number of homes. |
| For each shard, in the leader's memory | Every failover forgives the pile until all pages have been read again. |
| For each shard, as charges that decay with time | After a move, an `ack` at the new shard can't free the old one. |
| **For each shard, logged, and handed over by moves** | A move's last chunk grows with the number of subjects in its subtree. |

The source of a move adds a page up when it first copies or changes it, and follows the changes from then on. The sum leaves one shard
and joins the other with the decision. Charges are rounded up to 256 bytes, so a call whose record replaces a like one writes no account.

An `ack` is acted on at its own call's home. That would lock out a client that acknowledges everything, but has left its last results
at many homes. So a leader notes where the records of large accounts are, and takes an `ack` there too when the bound is met. Logging
those notes would cost a write for each new home. Instead, a new leader searches its pages when it first refuses a call that has an `ack`.

**The defaults.** These are the charges on a real node, found by counting calls until a bound of 1 MiB refused one.

| call | bytes |
| --- | --- |
| `walk`, `trade`, `look` | 256 |
| `inspect`, with 80 kinds of item | 768 |
| `ledger` | 3,840 |

The mix of `peak` so comes to about 300 bytes a call, and a record lasts for at most about 1,100 s. A player at 0.75 events/s
has 250 KB, which is 1/270 of the 64 MiB. It would take 16 ledgers a second, kept up for all that time, to meet it. An insecure runner is
one operator. With 5,000 calls a second unacknowledged it has 1.7 GB, a fifth of the 8 GiB even if one shard had it all.

## Roles, and old backups

The role is now the byte that ends the subject in a key. An old backup's record has none. Looking under a second key on every miss would
tax each new call for good, so the restore writes such a record once for each role. For one window, namesakes then share what they
shared before. A backup of 80 unacknowledged trades, made by 9d8fa1b on a real node, gave the same 80 replies after a restore.

The suspicion about forgotten calls was right by reading: nothing in a backup held the time before which calls are `expired`. Each piece of
a backup now begins with it.

## What was measured

Each figure is one run, on five nodes of one core on a busy machine.

| pile | result |
| --- | --- |
| A player tries 100,000 ledgers, and they fall due or are acknowledged at once | It is stopped at 14,600. Another player waits 0.03 s at most, where it had waited for 10 to 35 s. No term changes. |
| A server makes 157,400 in 12 s, half of them under fresh names. The room is moved, and then they fall due. | The move takes 2.2 s, with a pause of 15 ms. Another player waits 0.05 s at most. No term changes. |

The cost to a call that acknowledges, a few more lookups in its home's page, was not measured.

## What went wrong on the way
- The sweep first saved its progress before a new pass had looked at a page. Leaders that changed in step with the passes then lost
  every one, and an old test found 38,744 pages left.
- The simulator's shrunken bound of 12 KiB was first given to clients that roam freely. One called 54 addresses, and its floors alone
  filled the bound, which no `ack` can cure. That is how the bound must work, or fresh names would be free. A simulated client now gives way
  to a new one in time. A real player would need 262,144 pairs of name and home on one shard.
- The script in which the scrub waits for a spare copy began to fail. It rotted ten pages at random, and a watched shard commits once a
  second, so a checkpoint found the rot whenever that hit the shard's own table. The script now rots only contexts' pages.
