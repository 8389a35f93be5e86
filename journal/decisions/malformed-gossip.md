# Malformed gossip

2027-01-01 · nodes and the cluster · current

## The problem
Release builds now stop at a broken invariant and at an overflow, and nothing from outside may cause either. The
directory took almost any record that could be decoded, and every node passes on what it takes. So one bad record, from
a faulty build for instance, would have stopped every node that read it. Reading the code found these ways:

| in a message | what it did |
| --- | --- |
| a node with 2^64 - 1 lanes | overflowed the sum of cores, and had a cluster query list that many lanes |
| a load that is not a number | became the bound of a `clamp` in the balancer, which panics |
| a count of contexts, or a record's counter, at the end of its range | overflowed a sum |
| a founding record that does not list its founder | had a node found a shard that it is no member of |
| the release of a founding vote, from another node than the founder | took a founder's vote for its own proposal away |

None was ever seen in a run.

## The options
1. **Saturate wherever a record is read.** The overview, the placer, the balancer and the status all read records, and
   each new reader would have to remember it.
2. **Drop every record with an odd number in it.** A leader whose own load was once not a number would then fall silent
   about its members too, and the cluster would not hear who leads its shard.
3. **Check once, where a record enters.** Drop one whose structure is impossible, bound the numbers of its load, and
   have the directory assert the first and do the second.

We chose the third. A vote is now released only by the node that asked for it.

Peers are still trusted to tell the truth: a well-formed lie, such as a term that is far too high, misleads the
directory. It costs time and no data, like any wrong hint.

## What we guessed wrong
The first test garbled one number in each of up to 240,000 messages and delivered them among the true ones. It failed
when the check on releases was taken out, but passed without the bound on lanes. The likely reason is that a garbled
record nearly always loses to the true one, which is already there. A second test therefore gives a whole directory, with each number in
turn at each end of its range, to a node that has heard nothing. That one fails without the bound. Both are in
`crates/cluster/tests/cluster/disorder.rs`.
