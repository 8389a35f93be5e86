# mark-4: A struct with `deny_unknown_fields` was unreadable once it had retired a member

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** The deploy check passed the build, and every event that read the struct was rejected.

**Cause.** Serde's reader failed at the member, before Loom could ask whether any build had declared it.

**Fix.** A stored value that fails to decode is read again without the members that its type lacks, and those then count as passed over. So is an `#[args]` struct that no client has sent. See [the decision](../decisions/what-the-deploy-check-lets-in.md).

**Tests.** `let_in_builds::a_struct_that_denies_unknown_members_can_retire_one` in the `api` tests, and the check `struct_that_denies_unknown_members_can_retire_one`.

**Cost.** Such a value is decoded twice, until it is written again.
