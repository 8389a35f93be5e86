# gateway-6: a retry at a node of another build was applied twice, or told that it never happened

2027-01-02 · deploys and values · replaced by [A `home` is a plain argument](../decisions/a-home-is-a-plain-argument.md)

## How it showed
| reproduction | before | after |
| --- | --- | --- |
| `gateway_retry_at_old_node` | the call got 100, and its retry `unknown_event` | both got 100 |
| `gateway_retry_at_new_home` | the call got 1, its retry 2, and the purse has 2 coins | both got 1, and it has 1 |

## Cause
The gateway decided by its own build whether an event exists, whether its arguments decode, and where its record is, before any record was looked for.

## Fix
The stored schema has each event and its `home` (`engine/src/builds/events.rs`).

- If a remembered build has an event that this one lacks, or takes arguments that this one can't read, the gateway sends the call on *unadmitted*, to the home that that build names. The leader looks for the record.
  If there is none, it asks its own build's access rule, and runs or refuses the call. This also answers the retry of an event that a finished deploy has removed, which `unavailable` would not.
- A build that changes or removes a home is refused. One that adds a home to an existing event is let in, but the event goes on running at its target, which gives the same results. `loom check-build` says so.
- A leader's own `unknown_event` or `bad_request` now waits for a commit, so that a deposed leader can't give it.

## Test
The simulator's `rollouts::a_retry_gets_its_first_result_at_a_node_of_any_build`, and `stored_schema::an_event_keeps_its_home` in `runtime/tests/api`. Both fail on the earlier code.

## Cost
Those two errors take a commit when a leader gives them, as they now are for an event that any earlier build had. Requests between nodes have a new purpose.

## What is left
Records of earlier releases have no events, so the first deploy on this release is not covered.

## A second opinion
Both reproductions still pass. On three processes, a player sent a servers' new event to the old node, for contexts that exist, that don't, and in the directory of names, also with a server's client and `seq`. Each was refused, nothing ran, and he got nobody's record.
The refusal does show which node leads the path's shard, by its `via`, and takes a commit there.

## The gateway that has not heard of the new build
It knew of other builds only by gossip, so one that had been cut off since before the deploy still answered `unknown_event`. Now no gateway gives that answer, or `bad_request` for arguments, by itself: it sends every such call on
unadmitted. A leader that would look for the record at another home than the gateway named answers `unavailable`. `a_gateway_that_has_not_heard_of_the_new_build_does_not_deny_its_events` was expected to fail, and passes.

Each such refusal now takes a commit at the target's shard, also for a player who may call nothing there, and waits while that shard is down. One gap is left: if the event has a home on another shard, and the target's leader
can commit but has not heard of the build either, nobody looks there.

## A second opinion on that
Two things had become open to any player, since no access rule is asked about an unknown event. Each has a script in `rollouts` that failed before.

- **The refusal named the node that leads the target,** by `via`. No error of an unadmitted call has `via` or `lane` any more: `the_refusal_of_an_unknown_event_does_not_tell_where_its_target_is`.
- **A path of any length reached a shard,** which made a page for it. Nothing can have been applied at a path of over `PATH_BYTES`, so the gateway refuses that by itself: `an_unknown_event_with_a_huge_path_is_refused_by_its_gateway`.

The commit stays. It stores nothing for the caller, and is shared with the shard's other calls. `SECURITY.md` names it.

The gap then had a test that was expected to fail, `a_leader_that_has_not_heard_of_the_new_build_does_not_deny_an_event_whose_home_is_elsewhere`. Only the root shard's log knows every build, so a denial would have to be confirmed there.
That would bring every malformed call to one shard, and was not built at first.

Those two changes were read once more, and not run. No fault was found.

## The root shard confirms each denial
That gap is closed. A gateway that gets `unknown_event` or `bad_request` for an unadmitted call sends it on to the root shard, as `Purpose::Denied`, unless it came from there. No build serves before that shard's leader has told of it,
and a later leader reads it in the log. So that leader can work out where any build would have kept the record. If that is where the gateway has looked, it repeats the denial, and otherwise it answers `unavailable`, until
the gateway has heard of the build. The answer waits for a commit, so that a deposed leader can't give it. It needs no context, since `/` may have moved to another shard. A player could already have any shard commit, so this opens nothing new.

**A second way to the same denial** needed no lost gossip. A build that lacks an event can find its home only if that is an argument or a member of one, and for `home = bells[0]` it looked at the target. It now answers `unavailable`.

The scripts are `a_leader_that_has_not_heard_of_the_new_build_does_not_deny_an_event_whose_home_is_elsewhere` and `nor_does_one_that_cannot_work_out_its_home`. Both fail without the change. Both also check that an event of no build is still denied.

It costs a second round trip and commit for each such error, which now waits while the root shard is down. If no running build has an event that once had a home, a call in which that home can't be found gets `unavailable`
until it expires, and its session's later calls wait behind it. Requests between nodes have one more purpose, in the unreleased peer protocol 7. A build that `--force-schema` lets in does not ask the root shard, which knows it only by gossip.

## A second opinion on the root shard's word
**The change is kept.** In a cluster that has only ever had one build, every node gives the same verdict, and the root shard repeats it. A denied call starts no job there and leaves no record. It can't let a later call pass it,
since that needs its predecessor's record. A player can make the root shard decode his call and commit, as he could with a call to `/`.

**One fault was mended.** Once a build with a `home` had been replaced or turned back, a call that lacked that argument, or had no address in it, got `unavailable` until it expired, though no build can have applied it. If the stored schema
shows that the home is a required address, such a call is now denied again. `a_call_that_lacks_its_home_is_denied_though_a_former_build_had_its_event` fails without that.

The wait remains for a home such as `bells[0]`, and for arguments that are not a map. A denial might be wrong there, and nothing records when a build last ran. A wait of one retry window is less harmful than the denial of an applied call.
`so_is_one_whose_home_only_a_former_build_could_work_out` shows it, and is expected to fail.

## A third opinion
Keep b521172b. This is by reading only. `Address` and the search for a home both decode a `Path`, so a map in which the search finds no address is one that no build could admit.
A home that is optional, renamed or nested, and arguments that are too deep or not a map with text for keys, all still get `unavailable`, which is the safe side.

## Homes that are parts of arguments
That test now passes. Such a retry also never got its first result, and the same held for every member of an `#[args]` parameter, whose own name is in no call.

A build now follows another's expression through the call, guided by that build's types (`engine/src/builds/homes.rs`): through members, also under `rename_all`, items of lists, and parts of tuples. It looks for the record there.
It denies a call without a home only if the schema of each build that had the event shows that it would have refused that call. Wherever there is a doubt, the answer is still `unavailable`. A denial applies nothing, and no event
runs anywhere else than before, so no call can be applied twice.

No build can follow a call of a function, so the wait remains for such a `home`. No format has changed.

The scripts are `so_is_one_whose_home_only_a_former_build_could_work_out` and `the_retry_of_such_a_call_gets_its_first_result`.

Three other ways were thought through, and not built.
- **Running such an event at its target** would apply a retry twice if an earlier checkout has its record at the home.
- **Denying calls that are later than the build's last run** rests on gossip and clocks, and gives no retry its result.
- **Looking at every address in the call** would let one call of a player's take a commit on many shards.

The wait remains where the schema does not show the way, as the README lists. `a_call_whose_home_is_a_renamed_member_is_denied_once_no_node_has_its_event` is expected to fail. A schema has only stored names, so if two members have swapped
theirs, a build without the event looks at the wrong address, as it did before. `a_retry_is_not_denied_though_another_member_is_stored_under_the_name_of_its_home` shows that, and is expected to fail too.

## A second opinion on homes that are parts of arguments
**The change is kept, but for one part.** It had `#[loom::events]` refuse a `home` that calls a function. No document showed one and no application in the project has one, but it compiled and worked. Since a deploy may not change
a `home`, an application with one could no longer have been built for its own data without renaming the event and changing all of its clients. That is worse than a wait, so it compiles again.
`a_call_whose_home_a_function_works_out_is_denied_once_no_node_has_its_event` shows the wait, and is expected to fail.

The start of an expression must therefore be checked too. With an `#[args]` parameter it was passed over, so `backwards(&tune).all_bells[0]` would have been followed as `tune.all_bells[0]`, and an applied retry denied.
`the_retry_of_such_a_call_gets_its_first_result` now has that case.

Reading found no way to apply a retry twice, since what a build does not admit it never runs, and nothing new on the path of an event that all builds share. Swapped names stay open. The stored schema can't tell them from
plain ones, so only a wait for every `home` in a struct with two addresses, or a schema that has the source's names, would mend that.

## Members' names in the source
The stored schema now has the source's name of each `#[loom::data]` member with a `rename` of its own ([features-1](features-1-old-node-erases-member.md#a-schema-with-more-names)), and a `home` is followed by that.
Where the schema does not show the member, its name is tried as a key only if no member was renamed to it or from it. If two builds lead to different addresses, as an earlier release's record of the same event may, the answer is `unavailable`.

`a_retry_is_not_denied_though_another_member_is_stored_under_the_name_of_its_home` was expected to fail, and now demands the first result. `a_call_whose_home_is_a_renamed_member_is_denied_once_no_node_has_its_event` passes too.

A struct that is derived by hand has no such names, and looks like a plain one: `nor_is_it_if_that_struct_is_derived_by_hand` is expected to fail. To mark the plain ones would change every application's schema id.
To wait wherever a struct has two addresses would hold up the sessions of ordinary applications for a retry window. Neither was built.

A review, by reading, keeps this. Without names in the source, `to_member` picks the same member as before. Two addresses now give `unavailable` where the first one won, and no call is run that was not before.
An earlier release's record of an event with swapped names still leads to the wrong address, and counts if the record with the names can't follow the call, as when that gives its `home` by an alias.

## No denial on a guess
The key of a `home`'s member was guessed from its name, which misled in a struct that is derived by hand, with a `rename` within `cfg_attr`, and with a namesake in a flattened or transparent member. Now `#[loom::events]` has the compiler
find the type at each step of the expression, and records the members' keys if `#[loom::data]` knows them all (`Method::home_keys`). Only a way that has just those keys is certain.

Any other is still followed, so that a retry gets its result if the guess is right. But if no record is there, the call is denied only if that argument has no other address, and otherwise it gets `unavailable`.

**One more way to a denial** was found by reading. A build that has the event, but lacks an alias of a variant or of a required member, can't read the call, and looked for its record at the target. It now looks at the home.

`nor_is_it_if_that_struct_is_derived_by_hand` was expected to fail, and passes. `nor_is_it_if_its_home_is_in_a_transparent_member_with_a_namesake` and `a_retry_is_not_denied_because_it_uses_an_alias_that_this_build_lacks` are new. All three fail without the fix, and
`a_call_with_several_addresses_is_denied_if_its_home_is_certain_and_so_is_any_with_one` guards against needless waits.

**Cost.** A method's record has one more optional entry, so an application with a member for a `home` gets a new schema id. The wait for an event that no node has any more now also comes with an uncertain way and several addresses.
That includes every such event that an earlier checkout has recorded, since a cluster forgets no record.

### What stays open
The first release recorded no events. If the next deploy removes one with a `home`, nothing in the cluster says that it ever existed, and its retry looks like any call of an unknown event. Not to deny those would hold up, for a retry window, every
session that makes such a call with an address, and for good, since nothing records when that release last ran. `a_retry_is_looked_for_at_its_home_though_only_the_first_release_had_its_event` is expected to fail.

The wait was looked at again, and stays. Where the way is unknown, only a search of every shard beneath the target could show that no record exists. The other ways out are the three that are rejected above.

## A second opinion, and builds of one schema
Keep the doubt about a guess. Both reproductions pass, with programs that were not built for release. A call of an event that no build ever had still gets `unknown_event`, also with several addresses, and in a directory of f931de4a.

A retry was still denied where two builds have one schema and only one can read the arguments, as with a stricter `try_from`: the other looked for its record at the target. A call whose arguments can't be read is now followed to its home by
this build's own record too. If no record is there it gets `bad_request` as before, and never waits on a doubt. `so_it_is_by_a_build_of_the_same_schema_that_cannot_read_its_arguments` was expected to fail, and passes.
`a_retry_is_not_denied_by_a_build_of_the_same_schema_that_is_stricter` shows it in a cluster, and that malformed calls are still denied.

**Cost.** A malformed call of an event with a `home` is decoded once more wherever it is judged, and its denial needs the shard of that home in place of the target's. Any client can now reach that decoder, so it is written by hand:
the untagged enum copied the arguments once for each level of their nesting. No format changed.

**What remains** is a home that the schema does not show, or shows wrongly. Not to deny those calls would make every malformed one wait for a retry window, also in a cluster that has only ever had one build.
`also_if_a_function_works_out_its_home` is expected to fail.

A further reading of the check of an expression's start found no fault. A call, a reference, a path or a constant there gives no way, so such a call waits and is never denied.

## One malformed call could take half a gigabyte
**How it showed.** By reading the fix above, and then by counting allocations. A player's `travel` of 1 MiB, whose `player` was a list of small maps within each other, took 513 MB while its home was looked for. A list of nulls took 101 MB.
Any player could send such calls, to every lane at once, and no budget counted that memory. No node was seen to die of it, since none was tried.

**Cause.** The decoder built a tree of all the arguments, and a map with one entry takes over 600 bytes there, for two in the call.

**Fix.** It now follows the way to the home while it reads, and keeps nothing that lies aside from that (`builds/homes.rs`). Where the way is a guess, it still lists the addresses that may be the home.

**Test.** `to_find_the_home_of_a_malformed_call_takes_no_more_memory_than_the_call`, in the simulator's `levels`. Without the fix it was run with its bound printed and not asserted, and each of its six calls took 33 MB or more, where 1 MiB is allowed.
The old and the new decoder were also given a million random calls and ways, in both encodings and some cut short, and found the same homes and candidates. Those had no repeated keys, and that comparison was not kept.

**Cost.** None is known. No format changed. Of a key that comes twice, the addresses in both values are now candidates.

The rest of that fix was only read, and no other fault was found.

## An attempt that was undone: no denial while the home is in doubt
It answered `unavailable` in place of the two denials that were left, and its tests passed.

- **Arguments that only another build of the same schema reads.** A node listed the places where such a build may have kept the record, which is anywhere if a function, a default or a type of the application's yields the home.
  It denied the call only if it had looked at all of them.
- **An event that only the first release had.** That release stopped before any present leader began. So an unknown event was denied only if it was dated more than a retry window after that beginning.

**Why it was undone.** Neither part could tell whether another build had really run. Under the first, a malformed call with such a home got `unavailable` until it expired, and held up its session, even in a cluster that had only ever had one build.
Under the second, so did a mistyped event after every change of leader, for good, in a cluster that had once run the first release. That turns common mistakes into stalls of ten minutes, where the protocol promises `bad_request` and `unknown_event`.
The denials need a deploy, a rare sort of `home` or of change, and a retry across it, and they apply nothing twice.

The doubt can't be confined by what a cluster knows now. It knows a build only by its schema, so two programs with one schema look like one, and it forgets no record and dates none. To doubt only while nodes of different schemas are up would
miss both cases. It would take a search of several homes for one call, or a record in the root shard's log of when each program last ran. Both need new messages between nodes, and neither has been tried.

**What is kept.** Where the schema does not show the home and the call has just one address, the record is looked for there, and no longer at the target. So the retry gets its first result, also from a build that lacks the event.
`also_if_a_function_works_out_its_home` was expected to fail, and passes. `a_retry_gets_its_first_result_if_a_function_finds_its_home_in_its_only_address` is new.
An address in a MessagePack map whose keys are numbers also counts among those that may be the home: `an_address_under_a_number_may_be_the_home_too`.

**Cost.** That is a guess. If the function or a default has put the home at the target after all, the record is now missed, where it used to be found by chance. The retry then waits if the build lacks the event, and is denied if it can't read the call.
Beside a node of the checkout before, a call whose home is guessed gets `unavailable` until the rollout has ended. No format has changed.

### What no node can tell
A decoder of the application's may turn the address at a `home` into another one. Its schema is that of a decoder which does not, and a build that can't read the call can't run it. Only to deny no call whose home passes through a type of the
application's would mend that, at the price for which the attempt above was undone.

Three tests show the denials that remain, and are expected to fail: `a_retry_is_not_denied_though_a_decoder_has_rewritten_its_home`, `a_call_that_a_build_of_the_same_schema_may_have_applied_elsewhere_is_not_denied`
and `a_retry_is_looked_for_at_its_home_though_only_the_first_release_had_its_event`. Two guard the clear errors: `a_malformed_call_is_denied_however_its_home_is_worked_out` and `so_is_an_unknown_event_in_a_cluster_that_has_run_the_first_release`.

## A second opinion on the search's memory and time
The decoder that follows the way while it reads is kept, and the search for a call's only address uses it too. Two costs were still open to any player.

- **Where the way is a guess, it listed every address in the call.** Two different ones decide every question that is asked of that list, so it keeps no more: `nor_does_it_if_the_home_is_a_guess_among_many_addresses`, in `levels`.
- **A call was read several times for each remembered build that had its event,** and a cluster forgets none. Builds with the same way now share it: `a_call_is_not_read_once_more_for_each_build_that_had_its_event`.

**What was run.** Both tests fail with the code before: one call took 11 MB, and ten builds cost ten times the allocations of one. So do `also_if_a_function_works_out_its_home` and `an_address_under_a_number_may_be_the_home_too`.
The two guards of the clear errors fail with the attempt that was undone. The simulator's scripts, the engine's unit tests, both reproductions and the outside check of the protocol pass. The simulator's seeds were not run, nor was an older directory opened.
