# disk-2: After a restart, an idle shard's replicas were stale

2027-01-02 · disks · current

## How it showed

One shard idled while another on the same nodes wrote a lot. After a clean stop and start of the cluster, the idle shard waited for `loom salvage`.

## Cause

A purge copies a quiet shard's entries to the engine's rewrite queue. A later trim is recorded only in the append queue, and is forgotten once that file has been purged.
So the next start found the trimmed entries again, even ones that had been overwritten. `Replica::recover` took a log that ends before its checkpoint, or disagrees with it, for a
log that had been rewound.

## Fix

- **The log no longer brings them back.** A trim stores its index beside the state, and a start hides the entries up to it. A trim that leaves nothing is written as the engine's
  `Clean`, which it never forgets. That matters because overwritten entries can reach beyond the trim.
- **A replica tolerates them,** since logs of format 4 have them already, and an upgrade is a restart. It is stale only if its state's last index disagrees with what it
  has, or if its entries are useless and the manifest is from a later term than the state. A wrong entry at the checkpoint's index is passed over if the state had it
  committed, or if the next entry is of the checkpoint's term. `LogJob::Trim` says what a disk may do.

Clearing all entries whenever they disagree with the checkpoint, as was proposed, would also drop the good entries that follow an overwritten one, and the replica would be stale.

## Test

These were seen to fail without the fix: `entries_that_were_copied_and_then_trimmed_do_not_come_back` on real files, and the group tests
`trimmed_entries_that_come_back_make_no_replica_stale` and `overwritten_entries_that_come_back_make_no_replica_stale`. `a_log_from_before_its_checkpoint_is_stale_even_after_a_reboot` guards
what must still be noticed. The simulator's disk brings entries back with `Harm::TrimmedEntriesReturn`, which one script uses and no seed draws.

`disk_restart_idle_shard` served 0 of 4 shelves for the checking model, with 20 of 25 replicas stale. Now it serves 4 of 4, and none is stale.

## Cost

A trim writes about 30 bytes more. One case is left in a log of format 4, and errs towards stale: the entry at the checkpoint's index came back in an overwritten version, the next is of
a later term, and the last state was written before that index was known to be committed.

## A second opinion

`disk_restart_idle_shard` passes. Trims that empty a log held against racing purges and restarts ([disk-1](disk-1-no-space-then-kill.md#a-second-opinion)).

One thing broke. A salvage gives up committed entries, so "the state had it committed" does not prove that an entry was the checkpoint's. A log from before a salvage, put back beside a later page store
after a reboot, came up unverified and not stale, with the entries that had been given up. Now the next entry's term must not be earlier than the checkpoint's.
`a_log_whose_committed_entries_a_salvage_has_given_up_is_stale` failed before.

The case that is left in format 4 was not tried. It needs overwritten entries and costs only the rebuilding of that replica, and nothing on its disk tells it from a log that was rewound.
