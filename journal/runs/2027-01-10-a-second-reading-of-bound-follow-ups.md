# A second reading of bound follow-ups

2027-01-10 · timers, follow-ups, tasks and names · current

A model that wrote none of it read [the redesign](../decisions/a-follow-up-is-bound-before-it-leaves.md), and tried to break it on real nodes. They ran unoptimized, on four cores of a machine whose load was 140 to 200.

## What it found
No follow-up reached a namesake, was lost or ran twice. Three ways led to a rejection without cause, and b59f42ed has none of them:
[bond-1](../bugs/b59f42ed-bond-1-a-chain-of-holds.md), [bond-2](../bugs/b59f42ed-bond-2-a-mailing-to-cold-contexts.md) and [bond-3](../bugs/b59f42ed-bond-3-many-newcomers-stay-in-doubt.md).

## The records
With seed 9101, the profiles `namesakes`, `churn`, `crashes`, `moving`, `brief`, `jitter` and `cuts` had 145,744 events judged, and broke no promise. Their lanes were starved, so no wait was judged. After the fix of bond-1, `churn` and `namesakes` with seed 9103 had 32,455 more, and broke none.

## The tests that the redesign changed
| test | as strict as before? |
| --- | --- |
| `a_letter_reaches_its_lodger_however_the_clocks_differ`, the inn's judge, `record_judge_keeps_the_limit_of_namesakes` | Stricter: ties, rounding and clocks excuse nothing. |
| `late_packets_lead_no_letter_to_the_other_lodger`, `record_late_packets_pay_a_namesake` | As strict about the namesake, and about ending once. Weaker about delivery, as the promise now is. Each lets the letter come back in every case, even the control and those in which the late node is neither end. |
| The caravan's judge | Weaker, as the promise is. It excuses only the rejection in doubt, at an address that has had two riders, but asks for no fault. |
| `record_judge.py` and `further_judge.py` | Stricter about namesakes. About rejections they are weaker than the promise. They excuse any `no_such_context` at an address that a context has left since two retry windows and a minute before, if any fault came in the last minute or a lane was starved. So a soak with faults would excuse the three bugs above. |
| `a_retried_dead_letter_reaches_no_namesake_at_an_address_that_has_forgotten_its_receiver` | As strict about the namesake. It takes from the letter whether that is bound, and does not assert it. |
| `a_follow_up_in_a_backup_without_arrivals_reaches_no_namesake` | As strict. It builds by hand what this release no longer writes. |
| `each_clause_is_missed_if_it_is_left_out` | Stricter by one clause. |
| `quick_move_pays_the_namesake_of_a_deleted_receiver` | Unchanged, but `timed`, so CI does not run it. |

## Leads that were only read
- A snapshot's cut is not held. A wide query or a backup may so show a sending before it is bound, and a backup may have it unbound with no fault.
- A handler that keeps the receiver's lane for over 100 ms, or a move that freezes the receiver for that long, counts as an outage.
- While an event that replaces the receiver is stuck on a third shard, each sending there holds its shard's replies for 100 ms, since the receiver's shard answers and so never counts as silent.
