# mark-5: Adding a member to such a struct failed calls during the rollout

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** Once a new node had written a struct with `deny_unknown_fields`, an old node rejected `bag.coins += 1` for good.

**Cause.** Serde's reader failed at the member, before Loom could ask whether any build had declared it.

**Fix.** That of [mark-4](b59f42ed-mark-4-a-strict-struct-cannot-retire.md). The old node now keeps the member, or waits.

**Tests.** `let_in_builds::such_a_struct_keeps_what_a_later_build_has_added_and_still_denies_a_client` in the `api` tests, and the check `struct_that_denies_unknown_members_can_gain_one`.

**Cost.** None.
