# disk-4: A log that had lost a file, or a recent page, was served as if it were whole

2027-01-02 · disks · current

## How it showed

With one file gone from the middle of the log, the only replica answered with an older value. With one page zeroed after a power cut, it answered that 99 of 200 writes had been made.

## Cause

The engine ignores every file before a gap in the numbers, since its own purges leave gaps. And `FLUSHED`, which tells a torn write from damage, was never flushed itself, so after a power cut
recovery could cut off half a minute of good batches.

## Fix

`storage/src/log/extent.rs` keeps how far the log reaches.

- `FLUSHED` has the first live file of each queue, and is flushed before purged files are removed. Any missing file from there on is damage.
- It is also flushed with the first batch of each new file, so a missing last file is noticed too.
- Each batch has a copy of the flushed positions, behind a random tag that only `FLUSHED` knows. A start searches the end of the log for that tag. So any later batch that
  survives proves the damage.

The finding proposed to search for a later batch with a good checksum. But a client can put such a batch into a value, for any file number, and files are used again. An ordinary
kill would then have set the log aside on every node. A client can't know the tag.

Removing `FLUSHED` still lets an operator cut a log short, as `operations.md` describes, since the tag goes with it.

## Test

`a_log_that_has_lost_any_file_is_set_aside` and `a_bad_page_is_no_torn_write_even_if_the_power_loss_took_the_record_of_its_flush` fail without the fix.
`a_torn_write_whose_entry_looks_like_later_batches_is_no_damage` guards against the forgery.

| check | before | after |
| --- | --- | --- |
| `disk_log_file_is_missing` | 2 committed writes read: 1 | no answer |
| `disk_power_and_a_bad_page` | 200 committed writes read: 99 | no answer, and the log is set aside |

## Cost

About 60 bytes in each batch, one more flush for each new file and for each purge, and [format 5](../decisions/data-directory-format-5.md).

## The very last batch

Damage to the very last batch before a power loss, or damage that spares nothing after it, leaves the same bytes as a torn write. Replicas come back unverified from a power loss, so where others have the
batch too, that loses nothing. But an only replica answered with older values. So an append now says whether it is the only copy of its entries, and if so `FLUSHED` is flushed before the append is reported done.
A failure of that flush stalls the append, like any other.

`damage_to_the_very_last_batch_of_an_only_replica_is_noticed_after_a_power_loss` was an expected failure until then. The cost is a second flush for each commit of a shard with one voter, that is with
`tolerate` 0, which about doubles its wait for the disk. Other clusters pay nothing.

## A second opinion

It held. Both reproductions pass, and none of the power cuts and full disks that [disk-1](disk-1-no-space-then-kill.md#a-second-opinion) lists had a sound log taken for damaged.
`nothing_is_cut_off_after_a_failed_read` asserts what it did before.

A file that was lost before the conversion has no fix, since format 4 leaves the same gaps by itself. `a_file_that_was_lost_before_the_conversion_is_missed` shows that, and is expected to fail.

The second flush held too. `only_an_only_replica_has_its_disk_vouch_for_each_entry` checks what a replica asks for, and
`an_only_copy_is_not_reported_done_until_damage_to_it_would_be_noticed_whichever_call_fails` takes that through the log's thread, while each call fails in turn, or finds the disk full.
