# The simulator took a repair over a slow link for a stuck one

2027-01-08 · testing and measuring · current

**The problem.** About one strained seed in 10,000 failed `leftovers`: at efc0df5e, 9100013793, 9100019569 and 9100026737. All three have
links of 200 KiB a second, and a replica was still catching up when the 30 s of `await_calm` ended.

| option | what it would excuse on such links |
| --- | --- |
| Scale the limit with the rate, as the audit advised. | Any stall of up to 150 s. |
| Add the time that the link needs for the fullest disk. | Any stall of 11 to 14 s more, in these seeds. |
| **Don't count time in which a link is full, up to that same bound.** | No stall. Only a cluster that is sending all it can. |

A step of 200 ms is excused only if some link has a backlog for all of it. Runs without a limited rate have exactly the old limit.

In two of the seeds a link was full for 27 of 31 s and for 32 of 32 s, and they came to rest 1 s and 2.4 s after the old limit. The third
needed one step more. So the alarm was false, as the audit said. One guess was wrong: that a repair sends about one disk's contents. These
links carried more than twice that, and why was not looked into. A cluster that sends the same again and again still fails, at the bound.

**The test.** The three seeds failed before the change and pass after it. Seeds lose their meaning, so
`a_repair_that_keeps_a_slow_link_full_is_not_taken_for_a_stuck_one` stages the case.
