# Calls that could not be given up, and calls that aged unseen (P39, known-11, promises-8)

2027-01-08 · events · current

## A wait of 10.95 s in `lose-two`
A client gives an event up only if every copy was declined. A call that is *in doubt* must be run, and a starved guest has little time to run it in. So P39 holds only while such calls are few. Loom made many needlessly, in three ways.

1. **A lane passed a guest on after it had begun to serve it.** In the run that failed, one lane won both orphans. It read the second one's 56 MB of tail, served it for 0.4 s, and passed it to a cold lane that read the tail again.
   All that it had queued was then in doubt. The event that waited was due within that term.
   A lane now passes a busy shard on as soon as it is elected, and starts no engine for it. The old rule, which waited until the lane was full, is gone.
2. **A gateway sent calls that had too little time left.** In the history of a like run, the six longest waits since sending were all of calls that had been sent twice, and ended about 4 s after the first time.
   The longest had waited behind six others of its client, with a window of one. A shard gives every call a second in its queue, so the gateway's 4 s can run out first.
   A gateway now declines a call that has waited for 2.75 s, if its shard is overloaded.
3. **A call that came while no leader was known** was dropped, and yet counted as in doubt once one was elected. That was found by reading.

What is left in doubt is what had really left for a leader that then failed or handed over. A cold guest on a lane with no time to spare can still need more than 10 s for the calls of a silent machine. No run has shown that.

**Not built.** Letting calls go first whose `at` lies before the term would reward a false `at`. Having a lane with a guest campaign later would not help: with two of five gone, only the longest log can win.

## known-11
A connection's input was aged only from when it was read, so calls that waited in the socket were never late. The age now carries over to the next read, if a well-filled buffer took over 50 ms to serve.

The first try still failed `long_calls_that_are_slow_to_read_are_answered_or_declined_within_10_s`. It reset the age after a buffer that was declined, since that is quick, and after any short read, although the sender may have more.

## promises-8
Its test gave five lanes one context each, at 70% of a core, killed one for 37 s, and let no client give up. Two of those contexts must share a lane. For no wait to pass 10 s, each needs 27 s of its calls run within the 37, which is 37.8 s of work in all.
No placement gives that. The test now spreads the same calls over fourteen contexts a lane, so that the survivors could carry them at 88%.
It still fails, because the balancer fills no lane beyond 0.78 with what a failure displaces.
