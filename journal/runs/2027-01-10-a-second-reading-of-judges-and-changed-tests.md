# A second reading of the judge's excuses, and of tests that others changed

2027-01-10 · testing · current

A model that wrote none of the changes made two judges stricter, and read the existing tests that the last fixes changed. It found one wrong answer, which is open, and one check that could not pass.
Nobody else has read its own changes to the judges.

## Follow-ups that reach a namesake
`record_judge.py` excused any follow-up that reached a later context at its address, at any distance in time, and even within one event. It now goes by the guarantees.

- The sending has ended by its reply, or by the first batch of the feed that has its fact. The change began no earlier than its call and its own time. After a deletion the change is that deletion.
- The limit is 2 ms, plus each step of a clock that was in force or was heard in the last 10 s. Within one event, and across a restore, nothing is excused.
- [record-16](../bugs/7a0581c4-record-16-late-packets-pay-a-namesake.md) breaks that limit. A break by no more than the longest wait of a call at that time is marked with that id. A larger one fails the profile.

`record_judge_keeps_the_limit_of_namesakes` gives the judge eight small records, on both sides of the bounds for rounding, clocks and lateness, and with both steps in one event.

**The case of seed 20458 can't be traced.** Its record was not kept, and a seed does not fix the timing of real nodes. Two more runs of that seed had no such follow-up.
Nine runs of `piecemeal` with more namesakes had five. In each the change had begun before the sending did, by 75 to 935 ms, so all five were within the limit.

The judge still has two gaps. It does not judge the receiver of a follow-up that was sent to an empty address. And in a restored cluster's record it has no end for a sender that was no call, so it assumes an overlap.

## Names that are taken
`record_model.py` and `types_model.py` excused "taken" for a name that had been deleted. Now only the deleting event finds it taken, and a call may give up on the directory only after half a retry window.

`types_model` could not pass since a renaming for the linters, which had turned its operation `Panic` into `PanicError`. Nodes refused that, so the check failed at any seed that drew it. It is mended, and passed at seeds 2 and 3, for 20 s each.

The stricter judge passed 20 runs on a starved machine: 13 of `piecemeal`, and one each of `namesakes`, `churn`, `clocks`, `jitter`, `brief`, `dates` and `moving`. `record_checker` noticed all 20 of its falsifications.
The other profiles were not run with it.

## Tests that others changed
All verdicts here are by reading.

| test | verdict |
| --- | --- |
| storage `check_conversion` | As strict. It expects the present format. |
| storage `a_file_that_was_lost_before_the_conversion_is_missed` | Its successor pins the same loss, and demands two detections more. The bug itself has become a limit, and is not fixed. |
| group `a_wrong_image_reaches_no_page_store` | The same body and panic under a new name. That bug too has become a limit. |
| `rescue_known_wiped_nodes_are_founded_again` | Stricter: a node that is dead or was never founded no longer passes. |
| `record_rig.py`, api `undone_time`, sim `full_feeds` | Only names, a parameter and a further event. |
| The simulator's excuse for late timers | Stricter, since it counts right clocks that it used to miss. |
| The realm's checker | Stricter: it excuses one message, and no longer every `handler_failed`. |
| seeds `follow_ups_find_travelling_contexts…`, old_data `treasury` | Each has one more demand. |
| The tests that gained `has_arrivals` or `even_if_undone` | The values keep their old meaning. |
| `shown_stranger_behind_a_proxy` | The same limit, attempts and 2 s, through a real proxy, and with an exact count. The old one could not pass. Its stranger no longer holds silent sockets, which a TCP proxy would pass on. |
| `border_resume_opens_an_empty_world` | It kills the command at the same stages, and can no longer miss them. |
| Eight reproductions that wait for a first effect | They keep the pause in which a second would show. They allow the first 10 s more, which was no promise of theirs. |
| Two in `disk_errors.py` | Only the wait for the fault to strike is longer. |
| `live_outage_of_another_feed` | Stricter: all 141 records must be kept, and the sales are judged as before. |
| The dashboard's test of a kill | It only waits until the node leads a shard. |
| The order of packets on a link | It demands the new order exactly. |
| `audits_cross_a_lossy_link_that_repeats_after_200_ms` | An expected failure, whose one draw of losses became twelve. A fix must now pass all twelve, with the same limit. It no longer notices if the bug only gets rarer. |
| The fair's checker | The old one was wrong: it took a rejection that the guarantees allow for mixed prices. The new one excuses one message of one event, so it is as strict about revisions. Like the realm's, it does not check that half a window has passed. Only the two judges above do. |
| `issuers_agree.py`, the gateway's tests of subscriptions, `scripted.py` | Only helpers, an argument and new steps. |
| The runner's judging of subscribers at the end | It waits longer for feeds, and leaves a cut-off subscriber unjudged only if its thread has given up on calls or chores. Unanswered calls are a complaint of their own. A thread that gave up only on chores makes none, so that case is less strict. |
| The expected failures of K79 and raft-9 | They become passing tests with the same bodies and limits. |

## Changes to the product
These were read before they were final, and nothing was run. No wrong answer was found.

- **Rationed searches, dials and gossip.** They decide when a node asks, and not whom it believes. A round is free only if it is answered within a heartbeat, so on a slower network a lane has 32 rounds of each kind, and then one in 750 ms.
- **Watchers of a failed shard.** A question that is withheld is like a lost one, and a new leader is asked at once. A subscriber that has been served is still disconnected, so it resumes by its number. Of the clients only the Rust one was read.
- **Addresses from proxies.** A header is read from its end, only from named proxies, and only the named one. A preamble is taken once.
- **Small calls beside a full tail.** A call that turns out large is rolled back, and its client's later calls wait for it as for any predecessor. A sweep that gives up its turn starts over through the usual abort.
