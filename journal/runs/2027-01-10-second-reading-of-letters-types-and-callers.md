# A second reading of the fixes of letters, types and callers

2027-01-10 · testing · current

A model that wrote none of these fixes tried to break them, and judged the tests that they had changed. "Read" means that nothing was run for that verdict.
Its own fixes have had no second reader.

## What broke

| what | how it showed | now |
| --- | --- | --- |
| A letter that one restore in place had brought back was not marked by the next, whose backup was later and lacked it. Nor was a held letter that a copy's backup lacked. | `--even-if-applied` paid a coin that its sender had never sent. | It is `may_be_undone`. |
| A follow-up reached a namesake if the clocks were set back while it was under way. The stated limit did not cover that: the two clocks agreed, and the steps were a second apart. | A script with all clocks two minutes fast. | Two dates that both lie in the future are compared. |
| The letters that 7a0581c4 had marked could all be retried, also the undone ones. | The fixture `format-9b` has both sorts, with equal marks. | They are `may_be_undone`. |
| An old follow-up in a backup of an earlier release reached a namesake. | The namesake got the coin, after an hour's wait and after an earlier restore. | It is rejected. |
| A backup lacked the issuers. | On real nodes, a restore beside another prefix was taken, and a retry was applied twice. | The backup has them, and the restore is refused. |
| Two entries that differ only in a custom `audience-claim` look alike to clients. | Read. The node took such a file. | It is refused if their prefixes or roles differ. |

### A mark that says "not known"
A letter's number tells whether a backup has it only within one history. So a restore now marks every letter that has come through an earlier restore, and takes the mark back when it loads that letter.
The empty mark of earlier releases has the same meaning, so there is no branch for them: it is the two certain marks that have values.

| option | verdict |
| --- | --- |
| Count an old mark as undone unless the letter's code is `restored`. | A second restore undoes held letters too, so this leaves a narrower hole. |
| Count every such mark as undone. | Safe, but a held payment could then never be delivered, and no operator can call an internal method. |
| **Refuse, and take the operator's word by `--even-if-undone`.** | Chosen. A letter that is known to be undone can still only be discarded. |

### Follow-ups in a backup without arrivals
Every release remembers a deleted context for at least two minutes, whatever its retry window. A follow-up that was younger at the backup needs no arrival. An older one, or one that had been restored before, is for no context.
It still goes to its receiver's shard, whose retry record says if it was applied. Holding it as a letter at once would have skipped that.
The first idea was to give every restored address an arrival. That costs a cell for each context for good, and would reject the work of releases without postmarks, which was only ever for an address.
The cost falls on a rescue that an earlier release has made, since that is dated long after the stop: all its follow-ups go back to their senders. This release's rescue of the same disks has the arrivals.

### Issuers
The node that a restore asks compares the backup's list with its own, and then adds it to what it has the root shard log. Only comparing would have missed an issuer that is listed later.
For the custom claim, clients could compare all claims. But many change with each token, and calls in doubt would then fail at every renewal. A node that tells the client its identity would be exact, and needs a change in the protocol and in four clients.

## What held

| fix | attack | verdict |
| --- | --- | --- |
| Letters that never met their receiver | A second retry after `--to`; a restore after `--to-occupant`; letters by name. | Holds. Read. |
| Undone letters | A sender's address that the backup lacks. | Holds: the command visits every sender. Read. |
| The tally | Moves during a recount; a count that an old leader has stored. | Holds. Read. |
| Types that survive JSON | Newtypes, transparent structs, boxes and unit structs in an option; keys in keys; `#[args]`. | Holds. Read. A `Raw` is not looked into, as the manual says. |
| Unique names | A forwarding address that expires before the directory hears; a follow-up that waits for a change which is queued behind it. | Holds: the first only waits, and queues are for one receiver each. Read. |
| Full contexts | A move or a failover between a page's growth and the table. | Holds, as both are in one batch. Read. Each seal looks at every watched page, which nobody has timed. |
| Homes by position | Arguments as an array; keys as bytes. | Holds: arrays are refused for all events. Read. |
| `outcome_unknown` | The node reuses the name that it has told, and acknowledges the call. | Holds: a name is given back only after an outcome. Read. |
| Calls in a rollout | The only new node is down, which is how a context comes to an old one. | Holds, since a later build counts while its node is down. Read. |
| Closed forks | A crash between the proof and the removal of the mark; a fork of a fork. | Holds. Read. A node of an earlier release that has joined a torn fork empty still opens it. |

**A good call gets `handler_failed` after half a retry window** in a rollout, or while it waits for a name. That answer is true: it commits as a rejection, so no copy is ever applied.
A call that stayed retryable would end as `expired`, which says nothing, and so would its session's later calls. It stays. The advice for the alert no longer blames the handler.

## Tests that nobody had seen fail
One build had a switch for each fix.

| fix undone | what failed |
| --- | --- |
| Old work at an address with several contexts | two of the three `old_work_*`; the third is the control |
| The kind of a page, and the recount | `no_cell_of_a_page_…`, both `dead_letter_counts`, and on real nodes `a_move_after_a_restore_…` |
| A follow-up by name counts once | `a_follow_up_by_name_counts_as_one_call_…` |
| A fast clock at the sender | both `a_fast_clock_*` |

## The arguments for limits

| limit | verdict | test |
| --- | --- | --- |
| An address that changes hands across shards | Stands, but the product was worse than the limit: see above. The limit now says that a jump between the two steps counts as a difference. | `only_within_the_difference_of_two_clocks_…` |
| A timer is early by a packet's travel time | Stands. A node with a wrong clock has the time only from packets. The bold sentence of the guarantees and P36 had said "no timer early", and now name the bound. | `a_wrong_clock_makes_a_timer_early_by_no_more_…` |
| A record of 0.1.0 answers a reused id | Stands. It has no digest, and a true retry must be answered. | `reused_ids` |
| A good handler is poisoned | No wrong answer: the rejection commits, and nothing is applied. It is a fault of availability, and stays a known issue. | `a_handler_that_is_using_up_the_memory_…`, `a_modest_handler_is_not_blamed_…` |
| The count of contexts | No wrong answer. It is a gauge, and is exact again 3 s after a move. | `the_count_of_contexts_is_off_only_briefly_…` |
| An id that is reused at another home | No wrong answer: two calls, each applied once. | `shown_id_reused_at_another_home` |
| Stamps against real time | No wrong answer, but P19 had promised that the order of stamps agrees with real time. It now says what the protocol does. | `only_events_that_do_not_conflict_…` |
| A retried query | No wrong answer. `read_only` is the other choice. | `a_retry_of_a_query_sees_…` |

## Changed tests

| test | verdict | why |
| --- | --- | --- |
| api `namesakes`, two tests | Stricter | A plain retry must be refused in both cases. With the flag, the namesake of a forgotten receiver now gets the letter, which is what the flag says. |
| Two unit tests of old letters | As strict | They pinned deleted behaviour. Their successors decode the same cells. |
| sim `namesakes`, the expected failure | A limit, and no renamed bug | It keeps its skews, and adds the other direction. |
| The simulator's operator takes one more refusal | As strict, with a new floor | Refused retries could have emptied the case unseen. The caravan's 100 seeds still send 4,729 letters again, and must now send 1,000. |
| Checks that only got `--to-occupant` or `--to` | As strict | The same letters are sent, and the assertions are unchanged. |
| The checker of late timers | Weaker, within the guarantees | It excuses a timer if any machine was misled, and not only the one that set it. An excused timer may also be lost unseen. Runs now count them, but how many there are was not measured. |
| The realm's checker | Stricter for "taken", but it had let any `handler_failed` pass for a deleted name | It now takes only the one of a call that has waited for the directory. |
| `names`, `owners_of_names`, `late_changes` | Stricter | A free name may wait, and may no longer be called taken. |
| api `values`, `nesting`; `awkward.rs`, `wire_world`, `types_raw_result`, `forms_rule_sees_another_value`, `forms_deep_tags_…` | As strict for what can still be built | Their types are refused now, which `client_types` tests. The two `wire_none_as_a_key_*` no longer have a key `None`, and prove little. |
| `forms_retry_in_the_other_encoding` | Replaced | Its old types are refused. It lost a list and a null only because the check's encoder has neither. |
| `client_forms`, the enum that is not Loom's | **Weaker: a fault has lost its test** | "Refused or right" passes if all is refused. A good key is still refused there. That is loud, and belongs in the known issues. |
| `zero.py`, `usage.ts`, `realm.test.ts` | Stricter, and as strict | TypeScript is no longer left out, and the types are compared exactly. |
| The two `shown_retry_*`, `shown_id_reused_…` | Limits | They demand exact counts, and their controls the opposite. |
| `unknown_outcome_has_its_own_code`, `record_judge.py`, three soaks | As strict | One code stands for another, and `expired` now fails. |
| `seeds.rs` | Stricter | All seeds and floors are kept, and one expected failure now passes. |
| `guests.rs` | The fault is narrower, and still open | The 1,000 seeds at 70% became 48 at 76%. That 70% is fixed rests on 80 seeds and a count of slow runs, though the fault had shown in one seed of 200. |
| `pipelines.rs` | New | It stages one cause of the long wait, with a control. The variant amid moves has no test. |
| `lab.pump`, guards with a printed seed | As strict | A change of window is no reply. A seed that varies can only find more. |

The inn's checker is stricter than the guarantees: it excuses 10 ms between a sending and a change, while the faults skew clocks by 300 ms. A seed can fail there without a bug.
