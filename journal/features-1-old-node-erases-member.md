# features-1: an old node erased a new member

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

## Attempts that were given up
- **Always putting unknown members back.** After `weapon.set(other)` or a swap, the enchantment would be on the wrong sword. Bytes can't tell that from `set(changed)`.
- **Answering `unavailable` in place of the rejection.** The client's whole session would wait for the rest of the rollout, and after a rollback until its call expires.
- **Refusing a new argument in an owner's call.** Every rollout that adds one would then fail events. It is not stored, so it is ignored as a client's is.

## Test
`runtime/tests/api/rollouts.rs` has five tests, for members, parts, refusals, timers and tasks. The simulator's `rollouts::a_new_member_is_not_dropped_on_its_way_to_or_from_an_old_node`
has two builds side by side. All fail on the earlier code.

## Cost
Each write looks at one list, which is empty for the latest build. An old node decodes and encodes a value of an affected field once more, and scans it. The third row above is a failed event
during a rollout, where there used to be a loss. It takes a member that is not at its default, and an old node that comes to hold such a value.

## What is left
- `update(|value| *value = other)` on an old node leaves the old value's new members with `other`, since that can't be told from a change in place.
- A shard learns only by gossip of a build that has never written there. A follow-up or a call that outruns that gossip is not checked.

## A second opinion
`features_new_member` still passes. Three more ways to lose or change a value were found and mended. Each has a test in `runtime/tests/api/rollouts.rs` that failed before.

- **An old node read a value out of a child, deleted the child and stored the value elsewhere.** The member was gone, and the event was `ok`. A run now notes each context in which it has read a value that is not whole, also in
  its calls to other shards, and deleting such a context is rejected. That costs each read a look at the list that is empty for the latest build, and the answer to a call between shards has one more member.
- **A member was taken to have its namesake's default,** if the schema lacks its own, as with `skip_serializing_if`. A default that is not known now agrees with no other.
- **An item of a set was taken for another** that the old build sorts into its place, and was stored with that one's members. A write must now keep exactly what is unknown, and no more.

What is still open has tests that are expected to fail, there and in the simulator's `rollouts`: an assignment within `update`, a copy (which lacks the member, while the original keeps it), a call that outruns the gossip,
a call's new argument, and the rejection of `set`, `take` and `remove`. The last breaks the promise of a rollout with no failed event, but is better than the loss that it replaces.
