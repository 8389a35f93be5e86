# A `home` is a plain argument

2027-01-08 · retries · current

## The problem

A call's retry record lies at its home. Any expression could name that, so only the code of a build that had the event could work it
out. A build that lacked the event, or could not read its arguments, had to guess where to look before it said `unknown_event` or
`bad_request`, which both promise that no copy was applied. `engine/src/builds/homes.rs` did that in 297 lines, by following the
expression's text through the schema. Four tests were expected to fail: two retries were denied though applied, one could be, and one
call got `unavailable` until it expired. [The earlier entry](../bugs/gateway-6-retry-at-another-build.md) shows that no guess can be complete.

## Options

| option | result |
| --- | --- |
| Guess better | Five attempts had each left a case. A function can compute any address. |
| Put the home in the call's envelope | Every caller would have to send it, and one that did not would silently run at the root. |
| Allow only an `Address` argument, or such a member of the `#[args]` struct | Chosen. Every `home` in Emberfall and the examples was one already. The scan takes 80 lines. |

The schema already had what is needed, so the ids of those applications stay the same.

## Records that an earlier release has left

They may lie anywhere beneath their target. `expired` is final and says nothing about an earlier copy, so it is true where a denial
may not be, and it holds up no session. It replaces the denial of an event that had another sort of `home`, and of any event of a
kind that only the first release has described.

- **For ever, by the event's name,** needs no clock. But it would turn each mistyped event of a first-release kind into `expired` for good.
- **Up to a date** was chosen. The root shard logs the latest date that a call may have, when it first meets such a kind.

My first version had only that one date. A backup that is restored later, from an old cluster that still runs, brings later calls. I
then renewed the date when a restore asked `/` for its progress, and took the root shard to own `/`. It need not. Now each shard that
runs an event of a restore logs a date of its own. If the target moves away within the retry window, the root shard's date counts again.

## Arguments by position

MessagePack may give an argument by its number, which no schema has. Refusing that would have broken such clients for no gain. A
build that has the event reads it as before, and any other answers `expired`.

## Tests

`a_retry_expires_if_only_the_first_release_may_have_had_its_event`, `a_call_whose_home_an_earlier_release_worked_out_expires…` and the
retry of `deposit` in the files of format 5 all got `unknown_event` with the rule switched off.

## An attempt to break it

A second model reviewed this.

- **A move after a restore** turned `expired` into `unknown_event`, as feared above. A move's chunks now carry the date.
- **The first release recorded no homes,** so a build could keep an event's name, give it another home, and apply a retry again. Its
  data comes only by a backup. The restore now expires every call that is dated before that backup and has no record where this build looks.
- **A `deserialize_with` that made one address of another** leaves no trace in a schema. To expire the older calls of every event with a
  home in its `#[args]` would fail all that are under way during any upgrade. The option no longer compiles, and the error now says to
  rename such an event.
- Arguments that are no map are refused by all three earlier releases too, so the scan is right to find no home in them.
