# Are the tests and the promises as strict as at d23c3c46?

2027-01-10 · testing · current

A model that wrote none of these changes compared e50d84f8 with d23c3c46, by reading. It also ran the three checks that are marked † on the programs of d23c3c46, where each failed for the reason that it names.

## Changed tests

| Test | Verdict | Why |
|---|---|---|
| `vanishing.rs` | Same assertions, one order of events fewer | A removal is repeated only while the directory is not empty, and other errors are no longer hidden. The wait for the first purge keeps out a file that is taken while the log is opened anew. No test has that case now. |
| `inheritance.rs` | As strict | It has the same writes and assertion. Its storage has the default interval of the watcher. |
| `a_players_open_calls…`, now two tests | Stricter on connections, narrower on memory | A stuck lane keeps abandoned calls open, where chance did. The node must also stop retrying them. But the calls that use up the memory now have ids, so it no longer shows that bodies without an id count. |
| `the_context_with_a_few_slow…` | As strict | Every assertion stays. The slow call goes over HTTP, and the ranking is awaited before it is asserted. |
| `a_rule_outlasts_a_loss_of_power…` | As strict on loss, weaker on availability | It demands the same list, but only after `lost`. Before, the list came without an operator. That is the cost of [tally-7](../bugs/6e0c0c2c-tally-7-a-wiped-keeper.md), and is now among the limits. |
| `shown_call_without_an_id` † | Weaker | Flushes were slow until the answer came, and now only those that begin within 10 s are. The old case still fails, for another reason. It is listed as [flush-1](../bugs/d23c3c46-flush-1-retries-starve.md), whose check uses a call with an id. This one runs only at night. |
| `a_call_without_an_id_is_told_to_retry…` | Stricter, but one assertion has no heir | It demands the result, and a count that shows one application. Its repeats after a 503 hide nothing, since a false 503 would raise that count. But no test in CI asserts any longer that a node which gives up says 410 with `retry` false. |
| `shown_late_lift_without_a_version` † | As strict | The late request and the verdict are the same. Only the first lift is made by the command. |
| pipe-3's test in the Rust client | Stricter | It was expected to fail. It now demands the whole message, which is `withdraw`. |
| The tests of bans, in the simulator, on nodes and in `guard_doors.py` | As strict | They give a version that replaces any, as a missing one did, or the current one. Otherwise a 409 would have passed them for the wrong reason. The lift without a version is a further case, and a further test. |
| `rescue_known_old_nodes_go_on` † | Wider, with a slightly weaker verdict | It covers rescues too, and accepts only the one refusal. It would pass if a restore succeeded and the new cluster did not answer for 3 s while the old one did. The case that stays open is `rescue_known_old_nodes_out_of_reach`. |
| `quorum_fork_loses_a_context` | As strict | `--even-if-torn` gives the former behaviour, and the verdict is the same. `quorum_fork_serves_only_if_whole` demands more of the default. |

The checks and the command's tests now set `LOOM_RESTORE_AS_COPY`. So only those that unset it show that the guard against old nodes refuses no good restore.

## The withdrawal of order-1

[The argument](../bugs/d23c3c46-order-1-a-newcomers-follow-ups.md) holds. `queue_key` has only the receiver, and the cell is at the sender's address. `superseded_marker` drops only a marker that ends its queue, for another of the same context.
The test asserts both orders that are promised, that of one address and that of one context. The guarantees' sentence on order is unchanged.
A newcomer can still pass what the earlier context sends from its new address, which no promise forbids.

## Promises that became narrower

| Page | Change | Where it is listed |
|---|---|---|
| Guarantees | A follow-up that an outage holds back may be rejected by the first context at an unused address. Before, it could reach a namesake. | It was not listed, and is now an open bug. It has no test. |
| Guarantees | A node that hears nobody takes no token for 2 s. | It was not listed, and is now a limit. |
| Protocol, P42 | Only a call with an id is answered within 5 s. | It was not listed as such, and is now a limit. |
| Operators' API | Without a `version`, 409 is promised only against a change that was answered. | The ban and lift that both get 200 are now an open bug. |
| Security | Bans beyond a cut and in a subtree's backup, floods, updates of large views, one event's share, a guard's `unavailable`, a rule's functions, handlers that are not blamed, and tasks that block. | Each was an open bug already. |
| Security | A known edge no longer counts as a vulnerability to report. | That changes what is reported. The edges stay among the open bugs. |
