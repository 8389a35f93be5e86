# A move invents dead letters

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote a game from the manual, and ran it as a studio would.

**How it showed.** After a restore, a context emitted 70 outputs and was moved. `status` then counted 26 dead letters, and the list had none. Nothing cleared the count, and the source's real count had fallen by as much.

**The cause.** A move read the key of every cell that it copied, whatever the page. The key of a tally of dead letters is the byte `0x42`, and so is that of the 67th output in each chunk. An output begins with its stamp, which reads as a count of 0 in a young cluster. No test had moved outputs after a restore.

**Its siblings.** Every place that walks pages of all kinds was read. Four told a context's own page by the `/` that ends its key, but a chunk's number can end in that byte too. They cost a needless review of the indexes, a wrong candidate in `find`, and a slightly wrong period of checkpoints. The move's count of contexts looked at all pages as well, and was safe only because no output has a key of two bytes.

**The fix.** The sums of a move take an `OwnPage`, which only the key of a context's own page gives.

**Counts that are wrong already.** A count now says whether it is known to be true, and a leader counts any other anew from the senders' pages, in slices. A recount at every failover would load those pages when the shard can least spare the time. A move of letters starts it over, and it ends only while no subtree is arriving, since a move that the earlier release has sealed may bring a wrong count.
