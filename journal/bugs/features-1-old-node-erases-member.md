# features-1: an old node erased a new member

2027-01-02 · deploys and values · replaced in part by [A closed set of types](../decisions/closed-set-of-types.md)

## How it showed
A build added `#[serde(default)] gems` to a stored struct, as the guide says to. A new node confirmed 500 gems. While it restarted, an old node added a coin.
After the rollout `features_new_member` found `{'coins': 2, 'gems': 0}`. It now finds `{'coins': 2, 'gems': 500}`, and the old node's event is still `ok`.

## Cause
Serde passes over a member that a type lacks, and `update` wrote the value back without it. The same went for `set`, `insert`, `take` and `remove`, for the arguments of timers
and follow-ups, for tasks, and for values that pass between shards. An `f64` was rounded by a build that still had an `f32`.

## Fix
Each lane works out, from the kinds that the cluster remembers, in which fields and methods another build has something that its own lacks (`engine/src/builds`). A shard's
leader knows every build that has written there ([features-15](features-15-contradictory-builds.md)). For the latest build nothing is lacking, and nothing below runs.

A value is *whole* if no member's name is more often in its bytes than in what the build makes of them by decoding and encoding. That also covers flattened and tagged types, which
never tell the decoder what they skip. The stored schema now has each member's default, and a member that is at it does not count. So a value on which the new feature is unused is whole.

| a value that is not whole | what happens |
| --- | --- |
| is a struct that `update` changes | The unknown members are put back. |
| has parts that a write leaves unchanged | They keep their stored bytes. An item of a list is found again wherever it has gone. |
| is changed in any other way, taken or removed, or crosses shards in an event that may write | `handler_failed`, naming the member. Nothing is changed. |
| is in a timer, a follow-up or a task | That is postponed until a node knows the member. |

The last section narrows the first two rows.

## Attempts that were given up
- **Always putting unknown members back.** After `weapon.set(other)` or a swap, the enchantment would be on the wrong sword. Bytes can't tell that from `set(changed)`.
- **Answering `unavailable` in place of the rejection.** The client's whole session would wait for the rest of the rollout, and after a rollback until its call expires.

## Test
`runtime/tests/api/rollouts.rs` has five tests, for members, parts, refusals, timers and tasks. The simulator's `rollouts::a_new_member_is_not_dropped_on_its_way_to_or_from_an_old_node`
has two builds side by side. All fail on the earlier code.

## Cost
Each write looks at one list, which is empty for the latest build. An old node decodes and encodes a value of an affected field once more, and scans it. The third row above is a failed event
during a rollout, where there used to be a loss. It takes a member that is not at its default, and an old node that comes to hold such a value.

## A second opinion
`features_new_member` still passes. Three more ways to lose or change a value were found and mended. Each has a test in `runtime/tests/api/rollouts.rs` that failed before.

- **An old node read a value out of a child, deleted the child and stored the value elsewhere.** The member was gone, and the event was `ok`. A run now notes each context in which it has read a value that is not whole, also in
  its calls to other shards, and deleting such a context is rejected. That costs each read a look at the list that is empty for the latest build, and the answer to a call between shards has one more member.
- **A member was taken to have its namesake's default,** if the schema lacks its own, as with `skip_serializing_if`. A default that is not known now agrees with no other.
- **An item of a set was taken for another** that the old build sorts into its place, and was stored with that one's members. A write must now keep exactly what is unknown, and no more.

## Copies, assignments, arguments, and calls that outrun the gossip
Each of these had a test that was expected to fail, and now passes.

- **A copy lacked the member.** A run now notes each member that it has read a value without, and in which cell. It is rejected if it then stores, sends or passes on a struct that a later build would give that member, and that was
  not there before. Such a struct is known by its required members. In the cell that the member came from, only an unchanged copy is refused, since a list must be able to gain items. The test is `no_copy_lacks_the_new_members_of_its_original`.
- **An assignment within `update` inherited the member.** `#[loom::events]` finds `*value = ..`, `mem::replace`, `swap`, `take` and `clone_from` in such a closure (`macros/src/assignments.rs`), and the write then counts as a `set`.
- **A call's new argument was ignored,** so that an owner could debit gems which its child never credited. A client's or an owner's call is now rejected unless the argument is at its default. What no build knows is still ignored.
- **A call between shards outran the gossip about its build.** Calls, their answers and follow-ups now name their sender's build, and the later kinds whose follow-ups it may be passing on. A lane that has not heard of all of those drops the
  message, which is sent again. The script used to withhold the gossip for good, and now does so for 3 s, since the call waits for it.

This costs about 10 bytes in each such message, which changes peer protocol 7 before its release. The first calls of a new build wait for its gossip. More events are rejected during a rollout: also those that read a value whose new member is in use
and then make a fresh struct of its type.

## What then remained, and why
An old build's `|purse| purse.coins = 0` and `|purse| *purse = Purse::default()` can compile to the same code, and the new build's differ. So nothing at run time can be right for both, short of refusing both, which would fail the commonest event
of a rollout. Only the source tells, and a macro does not see that of other functions, such as `Purse::reset`. That case had a test that was expected to fail. A changed copy within one value can't be told from a new item in the same way.

That had such a test too. The last section closes both.

## A second opinion on the copies
**The rejections broke the promise of a rollout with no failed event,** and the checks for copies had made them more frequent. The second attempt above is now made, with an answer to each of its faults. The call gets `unavailable` only
while a node is up whose build is ahead of the one that refuses, so not after a rollback. And it is rejected as before once it is half a retry window old, so that it gets an outcome and does not expire.

The scripts are `no_event_fails_in_a_rollout_because_the_new_build_has_added_a_member`, which failed before, and `a_call_does_not_wait_for_the_new_build_until_it_expires_nor_once_that_has_been_turned_back`.
`a_new_member_is_not_dropped_on_its_way_to_or_from_an_old_node` now expects the retryable error where it expected the rejection.

It costs availability: the session's later calls wait behind that one, until the rollout reaches the shard's leader. Each retry, two a second, takes a run and an empty entry. To hand the shard to a replica with the new build
would shorten the wait, and was not tried. No format has changed.

A struct is recognised only in a place for which a later build has that member, and only by an event that has read the member in use. So a rollout that adds no member meets no refusal.

**The script that withheld the gossip for good had been relaxed** to 3 s, after which an old node that had taken the call was no longer tested by the call back. It now runs both ways.

**The change to `a_new_member_is_not_dropped_on_its_way_to_or_from_an_old_node` was checked by another model.** It was a little less strict: a rejection says that nothing has changed, and a retryable error does not.
The script now ends by fetching the purse back, and finds all its gems.

**A second opinion on that wait,** by reading only, found no fault. The refusal is sent only after a commit and leaves no record, and a timer, a task or a follow-up is postponed as before.

## Only what the source shows to be safe is kept
The macro looked for assignments, and took all else for a change in place. That is now the other way round (`macros/src/members.rs`). If a closure of `self.field.update` mentions its parameter only as `value.member`, and calls no method on it,
it can neither replace nor copy the struct, nor see its other members. The macro passes on the names, and the write keeps all that is unknown outside of those members. Every other write over a value that is not whole waits for the new build.
So does one that names a member without an entry of its own, such as a flattened one.

That closes `update(Purse::reset)` and the changed copy within a value, whose tests were expected to fail. `whatever_the_old_build_confirms_is_what_the_new_one_would_have_done` runs 14 events on both builds from the same states, and found more.
Each came from taking bytes that look unchanged for a value that is:

- `set(Purse::default())` on a purse with gems and no coins left the gems, and so did an assignment to a part or to an item of a list. A swap of two purses with the same coins did not swap their gems.
- A copy over a purse with the same coins lacked the gems. So did one that was read with `get` and stored in the same cell.
- An assignment to a flattened member kept that member's gems.

So nothing is compared to find an item again, or to tell a copy from what was there before, and that code is gone. An event that has read a member in use may store no struct of that sort, except by changing the members of one.

**It costs availability,** and only for values whose new member is in use. `purse.add(1)`, an `update` outside the `#[loom::events]` block, a member that `#[serde(rename)]` gives quite another name, and a push onto a list that has such an item
all used to run on an old node, and now wait. They are rejected if no node of the new build is up, which is the one test that is still expected to fail. An old build can't run those events rightly, so it can only refuse them, or let them wait for good.
The answer to a call between shards no longer has hashes of cells, which changes the unreleased peer protocol 7.

**One test was changed.** `an_old_build_keeps_the_new_members_of_the_parts_that_it_leaves_unchanged` had the old build reverse a list and add an item, which can't be told from adding a changed copy. It now expects that to be refused with no effect, and the new build to do it.
The purses of these tests also have the same default in both builds now.

The names were still matched as text, which [lost data](#renamed-members).

## A second opinion on what is kept
**The change is kept.** Reading found no further way to lose a member, short of a macro of the author's that turns `value.member` into something else. A field of which no remembered build stores more takes the same path as before.
So does one whose member was removed with a new `version`. `docs/limits.md` still named the two closed cases, and no longer does.

The cost outlasts a rollout that is turned back, or a member's removal by `--force-schema`: a value whose member is in use then rejects `purse.add(1)` as it already rejected `set`, until a build has the member or a new `version`.
And an `update` that an author's own trait gives to another sort of field, such as a `Counter`, no longer compiles with a closure of this form. No application here has one.

**The changed test is as strict as the old one.** It ends in the same state, after the same changes, and now also checks the state between them and that the refused event had no effect. The old one required the old build
to confirm a write that it can't tell from `no_changed_copy_within_the_same_value_lacks_the_new_members_of_its_original`, so both could not pass. That the old build no longer does it is the cost that is recorded above.

## Renamed members
Names misled the check in three ways, and each lost a confirmed member. `runtime/tests/api/renamed_members.rs` has the tests, which failed before.

- **A member's name in the source was taken for the key of its entry.** With two names swapped by `rename`, or a flattened or transparent member that is named like one of its own, an old node stored a copy without its gems.
  `#[loom::data]` now lists the key of each member that has an entry of its own (`macros/src/members.rs`), and keys are compared exactly.
- **Only names in the schema were counted,** and that has the name by which a member is read. One with `rename(serialize = "jewels"), alias = "jewels"` was erased by any write. In stored values and arguments a key that no
  schema has now counts too. One that an earlier build had does not, so that a former name or a removed member holds nothing up.
- **Namesakes cancelled each other.** If the old build wrote a pet's `lives`, which the new one leaves out, it missed the loss of the hero's `lives`. Entries are now counted by the keys that lead to them.

**It costs availability for a struct that is not `#[loom::data]`,** since nothing tells its keys. If its new member is in use, an old node's `update` now waits for the new build, as a `set` does. A `#[loom::data]` member with quite another name
no longer waits. An old node's scan of an affected value now keeps an entry for each key. No format has changed.

**What remains.** A schema has no aliases, so an old node can't tell a client's alias for a new member from a name of no build, which it must ignore. That has a test that is expected to fail. And a member that is written under
its alias alone is still missed by the check of a deploy, in what a child returns, and when a copy is recognised by its required members. Both need a stored schema with more names.

The refusal when no new node is up was looked at again, and stays. The old build can't know what the new one would have done, so any outcome but a refusal may be wrong.

## A second opinion on renamed members
**The change is kept, with two corrections.**
- **It had opened a new way to lose a member.** In a client's call, a known member that the old build leaves out with `skip_serializing_if`, or that the client spells by an alias which some schema has as a name, was taken for one that had been given up.
  All within it was then passed over, and the call was confirmed without its new member. Nothing in a client's call counts as given up any more.
  `a_clients_new_member_is_not_hidden_within_one_that_the_old_build_leaves_out_or_renames` failed before.
- **`#[loom::data]` had come to refuse `rename(serialize = …)` with an `alias`,** which earlier releases let through on purpose. An unchanged application could not have been built for its own data, so that compiles again.
  `a_deploy_is_refused_if_it_drops_the_alias_under_which_a_member_was_written` shows what remains, and is expected to fail. Having the macro put the written name in the schema would make the check refuse such an application's own data.

A client's alias for a new member stays open. Counting every unknown key would also hold up calls that use an alias of the old build's own, and fail them for good after a deploy that was turned back.

Counting by keys has one more cost. If a client spells a known member by an alias, and that holds a namesake of a new member or a struct that two arguments share, an old node leaves the call to the new build, with no effect.

By reading, no stored schema has changed, and a field or method of which no remembered build has more takes the same path as before.

## A schema with more names
`#[loom::data]` now marks each member that has an `alias` or a `rename` of its own, and the stored schema has its `OtherNames`: its aliases, the name under which it is written if that is another, and its name in the source.
The name by which it is read is still its key, so no record of an earlier release is contradicted. A member with neither attribute is recorded as before, and an application without any keeps its id.

- **A client's alias for a new member** counts as that member, with its default.
- **A new alias for an old member** counts too, but only while a node that is up has it. Nothing tells an alias that was added from one that was given up, and the latter must cost nothing once its deploy is over.
- **A build that does not read the name under which a member was written** is refused. By the same comparison an old node now knows that a later build writes such a name, and does not write over it.
- **That name is also counted in what a child returns,** and is not taken for one that was given up. A copy is no longer recognised by a member that has an alias.

An unchanged application with such a member gets a new id. After a deploy that was turned back, only its id lets it in, so its id without the names counts as well (`Build::ids`), for nodes, `check-build` and restores.

The two tests in `renamed_members.rs` that were expected to fail pass, and four there are new. The simulator's `rollouts` has `an_old_node_does_not_ignore_an_alias_that_a_running_build_has_given_to_one_of_its_members` and
`a_build_that_has_only_gained_names_is_let_in_though_a_deploy_was_turned_back`.

**Cost.** A member's record has one more optional entry, in JSON. A call that uses an alias which its leader lacks waits for the build that has it. Nothing is added for a cluster that runs only its latest build.

**What remains.** No macro of Loom's sees a struct that is derived by hand, and `schemars` drops aliases: `the_aliases_of_a_struct_that_is_derived_by_hand_count_too` is expected to fail. Variants are not marked.
An earlier release recorded the same for a member that it wrote under an alias as for a plain one. So a build that drops the alias at once can't be told from an unchanged one, and one that begins to write under an alias can't be refused
for the sake of old nodes, which read the member as missing.

### A review of the names
Keep the change, with one mend. A member with `rename(deserialize = "in"), rename(serialize = "out")`, in two options, was recorded as written under its name in the source, since only the first option was read.
The check of a later deploy would then have asked for the wrong alias. `each_member_has_its_own_names_wherever_it_is_and_no_client_sees_them` fails without the mend.
It also shows that the names reach the right members in generic structs, in variants, behind `flatten` and `with`, and beside a member that `cfg` leaves out, and that the public schema has no mark.

The rest is by reading. A record without names never makes `Member::misses` complain, so the names alone can't get an unchanged application refused or make its events wait. No fixture of an earlier release has a renamed member, though.
The marks are made only when a schema is, and no event of a cluster with one build takes another path.

The new id has two more costs. Such an application's first start on this release counts as a deploy, and so waits for the root shard. And in a cluster that remembers a deploy which was turned back or forced, a build that changes
nothing but an alias or a member's name in the source is now another build, and needs `--force-schema` like any other. `Build::ids` leaves out only the names, so the same holds once for an application whose
[integer keys](narrowed-integer-keys.md) have given it a new id.

## Asking the decoders
Serde tells a deserializer the names of a struct's members and of an enum's variants, with all their aliases. So when a node describes its application, it leads each field's and each method's own decoder to every struct and enum in it, and ends
it there with an error that holds those names (`runtime/src/probe.rs`). Two names mean the same if the decoder makes the same identifier of them. A second description, of what the types write, says under which of them each is stored
(`runtime/src/stored/survey.rs`). That needs no macro, so it covers structs that are derived by hand, variants, and `cfg_attr`. `#[loom::data]` also marks a member's aliases within `cfg_attr`, under the same condition.

Serde decodes an untagged, internally tagged or flattened type from a buffer of its own, where no deserializer of Loom's is asked. There a variant is paired with its written name by its position. The members that are only read are paired with
the names that are only written, if there are as many, and each is taken to read them all. So the alias under which something was written can't be dropped there either.

**An old node no longer takes a member to be missing that a later build writes under an alias.** If the value that an event reads, or gets from another shard, has such a name, the event waits for the new build, as a write would.
A view takes a value with such a key to be unreadable, so its mirror gets `unavailable` at that node.

**Tests.** `the_aliases_of_a_struct_that_is_derived_by_hand_count_too` was expected to fail, and passes. New in `renamed_members.rs` are `the_alias_under_which_a_variant_or_a_member_of_any_struct_was_written_may_not_be_dropped`, the two
`nor_may_…` after it, and `an_old_build_does_not_take_a_member_to_be_missing_that_the_new_one_writes_under_an_alias`. So are `an_old_builds_view_does_not_take_a_member_to_be_missing_that_is_written_under_an_alias`, and the simulator's `an_old_nodes_mirror_does_not_show_a_member_as_missing_that_is_written_under_an_alias`.
All were seen to fail with the fix switched off.

**Cost.** A node describes its application a third time when it starts. An application with such names gets a new schema id. A variant without contents that has other names is a new sort of type in the record, which an earlier checkout
can't read or let in, so the peer protocol is now 11. Earlier records are read as before. Within a buffered type, a build that keeps an unmarked alias and no longer writes under it is refused, though it is harmless, and needs a new `version`. So can be a change to a struct there that skips one member
when writing and another when reading. In a rollout that begins to write under an alias, events that only read now wait too, and an old node's mirrors begin again once.

### An unchanged application is not refused
After a deploy that was turned back or forced, a build is let in only because a node runs its schema, so each gain of the schema needed `--force-schema` once. `Build::ids` now looks among the remembered kinds for those that have this build's
form, apart from names, ranges of keys, and what the first release did not record (`protocol/src/schema/equivalence.rs`). A build that is made of those counts as this one, if this one can take it over, and drops no alias under which any
remembered build may have stored something. The tests are `an_application_follows_itself_though_an_earlier_checkout_recorded_less_of_it` and the one after it in `stored_schema.rs`, and the simulator's `a_build_that_has_only_changed_an_alias_is_let_in_though_a_deploy_was_turned_back`. All three fail with the former ids.

### What no decoder tells
Each of these has a test in `renamed_members.rs` that is expected to fail.

- **An alias that is only read, in a struct that is derived by hand and is buffered or has a flattened member.** Serde's code for it compares each key with its names, and lists them to nobody but its own buffer. To find one would be to guess it.
  To count every unknown key of a call would refuse calls that the protocol says are taken.
- **An alias that is dropped by the first build that records names.** The earlier record is the same, byte for byte, as that of an application which never had it, so a refusal would hit every application.

## A second opinion on asking the decoders
Keep it, with one mend. A name counted as respelled if any member of that name lacked it. So where `Pet::lives` was written as `souls` in both builds, a plain `Hero::lives` made an old node's view `unavailable` as soon as a later build
added any member, and for good if that deploy was turned back. If this build reads the name in some struct, a namesake now counts only if the other build's struct has all the members of its own.
The test is `a_name_that_the_old_build_reads_holds_up_no_view_though_its_member_has_a_namesake`. It fails without the mend.

**What was run.** Three nodes of f931de4a wrote directories and backups, for Emberfall, `archive`, `guild`, and an application with aliases, integer keys and a member for a `home`, whose schema id changes. The last two were also tried after a deploy that was
turned back. Each directory opened twice and each backup was restored, with no `--force-schema`, and a retry got its first stamp. `features_new_member` passes, with programs that were not built for release.
`awkward_decoders.rs` describes recursive, panicking and forgiving types. `an_event_that_only_reads_does_not_get_an_aliased_member_as_missing_from_another_shard` covers results and arguments, and was not run with the check switched off.

**By reading.** The questioning of a decoder ends, since each step is used up and wrappers are counted. A decoder that panics is survived, but its message is printed when the node starts. One with side effects has them then too.

A further reading of the last two mends, of a client's call and of a name in two options, found no fault. The first only makes an old node leave more calls to the new build. The second takes the first option that names a way of writing, and serde allows only one.

The mend for namesakes was read once more. It would miss a respelled member if this build's struct had a member that the respelling build's lacks. But a new build is compared with every earlier record, so one that does not read
the respelled name gets in only by force. The tests in `renamed_members.rs` pass, and nothing new was run against it.
