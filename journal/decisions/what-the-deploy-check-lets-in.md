# What the deploy check lets in

2027-01-10 · deploys · current

**The problem.** Models that wrote none of the code found twelve ways in which a build that the check passed, or a retry or a restore, misread or dropped what was stored.
The rule is now: whatever it passes reads every stored value as it was written, or has named that value. A cluster remembers its builds for ever, so
a stricter check also judges every pair that an earlier release let in. That shaped most of the choices. Nothing here was chosen by measurement.

## Missing members
A member can be missing because its writer left it out, because its writer lacked it, or because the struct stands for a map. Earlier records show the first only as
"optional, with no default", just as they show a key of a map and a default that JSON can't say. New records have `absence`. For an old one the check assumes an omission,
unless the new member is a key or has no known default either.

An omission whose value would change is always refused, also in a cluster that has already run such a build. Those values are still stored, and can still be read rightly.

The other changes can't be judged by one pair. A default may change freely if every build has written the member, and not if one lacked it. So the comparison
gives `Reading`s, and the check holds them against those of the other builds. A reading that a remembered build shares passes. Otherwise a cluster that had once
changed a default, or wrapped an `Option` as the manual allowed, would be refused at each later deploy. The price is that a forced build is a precedent too.

A member that an earlier build lacked may still become an `Option`, though it then reads as `None` and no longer as its default. The manual has always allowed that, and the value was never stored.

## Names in `retired`
| option | why not |
| --- | --- |
| Demand the sort before every name | It breaks every application that has retired anything. |
| Resolve a plain name by an order of sorts | The slip that was found would then be refused, but one name for a field and a kind would still give up both, or silently neither. |
| Refuse any name that two things have | A field and a method often share a name, and only one of them has changed. |

So a plain name is refused if it is needed for two sorts, and no remembered build has needed it for both.

A name also went on excusing its argument whenever the version rose. The check now wants a name that the earlier build lacks. Running nodes still go by the old rule, since they
would otherwise hold up old clients' calls in a cluster whose build an earlier release has let in.

## `deny_unknown_fields`
Refusing to retire from such a struct would have mended only one of the two bugs. Taking the option from Serde's derive, and checking clients' arguments apart, would have
put work on the path of every call. Filtering keys in the decoder misses what Serde buffers for a tagged enum. So only a failed read does more: the census
finds the unknown members, they are cut out, and the value is decoded again. Keys of a map are never cut out, since a map without one is a wrong answer.

An old node still answers `bad_request` to a client that sends a new member in such a struct, as its author has asked.

## Dead letters and restores
Storing the writer's build with each timer and follow-up would tell exactly what has been retired since. It would cost bytes on the path of every follow-up, and help no letter that exists.
Refusing every value of an argument that was ever retired would teach operators to add `--drop-retired` to each retry. So the value decides: it is held against
the present type. That can't see a change of meaning in the same form. A restore still refuses that if the backup's cluster has never seen the name.

## A key that has lost a member since 0.1.0
This was listed as a limit, with a fix left to try. A test with a record in the form of that release shows that the event already fails and the key stays whole:
the census looks into keys, and no build has declared the member there. The deploy check itself can't see the change, since both programs have the same record.

## The property test
It compared bytes, which can't show that a missing member has become another value. In `data/tests/changes.rs` each type lists what its members hold. Fourteen structs, with every
option that the manual allows between them and their holders, meet each other in five kinds of place, with random names in `retired`, in both directions of a rollout, and as a conversion.
It found one further bug at once, which is under [mark-10](../bugs/b59f42ed-mark-10-a-unit-becomes-none.md).
