# A second reading of digests, clients and schemas

2027-01-10 · testing · current

A model that wrote none of them read the existing tests that the fixes of digests, charges, issuers, clients and the deploy check have changed. It then tried to break the first three, and the fix of access-4.
It compiled nothing. The verdicts on tests are by reading, and the runs used the programs of 81b308bf and b59f42ed, on one node.

## Changed tests

| test | verdict |
| --- | --- |
| `any_bytes_get_the_hash_that_serdes_reader_gives_them` | Wider, but weaker in two ways. It asserts nothing for an input with a string that is not UTF-8, if neither Serde nor JSON reads it, where it demanded no hash. And each input gets one of two readings, so the written one has half as many. Its new way by JSON gets only the bytes that the code under test has consumed, so it can hardly notice an unusual key that is wrongly refused. |
| The other tests of `digest.rs` | Moved, and unchanged. |
| `records_of_earlier_formats_answer_their_retries_and_no_other_call`, `old_data/attic.rs` | Stricter. |
| `the_snapshot_after_a_handover_is_charged` | It still demands a charge to that connection. The accessor now sums all kinds of charge, so one for the copy would do too. |
| The other tests of mirrors | As strict. They pass one more argument. |
| "A zero keeps its sign" | As strict: `0` fails in both directions. The drivers' reports are read in the new way too. |
| `scripted.py`, `names.py`, `RoundTrip.cs`, `awkward.rs` | As strict. `failing` does what it did, and no script of b59f42ed has changed. |
| "After a long outage a client finds a serving node…" | This new script's balancer got six nodes for three in a later commit. Its demand is the same. |
| `csharp_argument_changes_its_place` | As strict about the wrong answer: `Reward(100)` must give gold whenever it compiles. It no longer demands that this compiles, and takes any failure to compile for the intended one. The named call must have compiled just before. |
| `RealmTour.cs` | As strict. It had to name an argument, as users' programs will. |
| `an_unchanged_application_takes_over_what_release_0_1_0_recorded_of_it` | As strict. It clears only what 0.1.0 could not record, and only after it has compared the ids. |
| The checks of digests, charges, issuers, clients and deploys that lost their marks | Unchanged otherwise, but for the one of C# above. |

## What broke

The fix of lead-3 brought in two bugs: [toll-1](../bugs/b59f42ed-toll-1-one-subject-with-two-sets-of-records.md) and [toll-2](../bugs/b59f42ed-toll-2-two-players-share-their-ids.md).

## What held

- **Late bodies (access-4).** Five requests got 401, whose token expired, whose subject was banned or whose login secret was replaced between head and body. They went to `/v1/call`, `/v1/bans` and `/v1/issuers`. b59f42ed answered four of them with 200. Two controls got 200. Each ran once.
- **Digests, and the gateway's comparison of open calls.** No fault was found by reading. Nothing was run for them.

## Leads, only read

- `has_followed` and `check_predecessor` look for a call's predecessor only under the first subject. Its record can be under a later one after an upgrade or a restore, if the prefix had changed before. The successor may then be held back.
- `subjects_of` also finds no history for a token whose `iss` the old entry lacked. That is another trigger of toll-1.
- `TokenChecker::review` keeps a grant's caller if its subject and role are the same. So an open connection keeps the retry subjects that it began with, also when a restore adds the backup's.

The charges for mirrors, old outputs and abandoned results were not tried.
