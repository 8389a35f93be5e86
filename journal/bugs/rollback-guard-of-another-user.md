# Another local user could tamper with the rollback guard

2027-01-02 · security · current

**How it showed.** By reading. Anyone can make `/dev/shm/loom-witness-UID` first, and then remove or forge marks, or have the node write through a link.

**Cause.** The directory was used whoever owned it.

**Fix.** The node makes the directory as it starts, and refuses to start if it, or a link in its place, belongs to anyone but its user or root. Kubernetes' volumes are root's. The owner is checked again before a
file is opened or removed, since the directory can be cleaned away and made again.

**Test.** `a_rollback_guard_in_the_hands_of_another_user_is_not_used`. It needs root, to give a file away.

**Cost.** Such a user can now keep a node from starting, until `LOOM_WITNESS_DIR` is set. To go on without a guard would be the very tampering that this prevents.

## A second opinion

By reading, an upgrade in place keeps its marks. The directory, the files' names and their format are those of f884216, which made the directory as the node's own user. Another user's directory stops the start, so a mark is never silently passed over.

The lines that `SECURITY.md` has gained since f884216 take no promise back. The guard's directory was trusted whoever owned it, and now is only if the node's user or root does. Only an operator can restore a backup, and operators were trusted already.
`cx.random()` was [never for secrets](random-numbers-can-be-predicted.md).
