# features-5: a deploy changed or stranded the arguments of pending timers and follow-ups

2027-01-02 · deploys and values · current

## How it showed
`features_renamed_argument`: "the build was let in; a pending timer paid 0 of 70 coins, and is spent". `features_retyped_argument`: the timer waited for good. Both builds are now refused.

## Cause
The stored schema described only fields. Unknown arguments are ignored, and missing optional ones are filled in.

## Fix
A kind now has the arguments of each event, internal and `#[on_rejected]` method, and each task's input and result (`protocol/src/schema/methods.rs`). They are compared as fields are, but a
`version` excuses no retyping or renaming, since no upgrade converts them. `retired = ["pay.coins"]` gives one up.

A required argument may still just be removed, unless its method gains another, which is what a renaming looks like. An optional one needs `retired` or a higher `version`: the remembered kinds have no order, so without
it a build that has removed the argument could not be told from an old one that must [wait for a node that knows it](features-1-old-node-erases-member.md).

A method may still be removed. Its pending work then waits, shows in `loom waits`, and loses nothing.

## Test
`stored_schema::arguments_that_may_be_stored_change_only_as_fields_may`, in `runtime/tests/api`, fails on the earlier code. `a_kind_that_was_recorded_before_methods_were_is_read_and_taken_over` pins an old record.

## Cost
Any method may be sent as a follow-up, so one that never is is held to the same rules. Every schema has a new id, and the id now changes with a method's signature. Records of earlier releases have no methods, so the first
deploy on this release is not checked for them. A node that ran a build which was being turned back needs `--force-schema` once, since its id is not the one that it last had.

## A second opinion
Both reproductions still pass. The guide used to ask nothing for the removal of an argument, and now asks for `retired` in two cases. Both are needed. A removal together with an addition is how the renaming of this bug looks. And since the remembered kinds
have no order, a build without an optional argument is either taken for an old one, whose timers then wait for good, or for a later one, and old nodes then drop new arguments. The refusal comes before any event, and names the line to add.
To lift the second case, the root shard's log would have to record and gossip the order of builds.

## Arguments without a schema
Those could not be compared, and so could be retyped under pending work. Now nothing can store one: a follow-up, a timer or a task with such a type does not compile, and a deploy that takes an argument's schema away is refused. An owner's
call still needs none, so a `Parcel` passes as before. The cost is a `derive` in applications that sent such types.

The test that was expected to fail retyped an argument that nothing could now have stored. It is replaced by the `compile_fail` example of `Carries` in `runtime/src/cx/post.rs`, and by `an_argument_that_may_be_stored_may_not_lose_its_schema`.
[The integer keys in an argument](narrowed-integer-keys.md) are compared too. What earlier checkouts did not record, no check can compare.

The replacement was checked by another model, and is as strict: the old test's two builds can no longer store the argument at all. The changelog and the guide name the new bound, and the template of `loom new` stores no argument that lacks a schema.
