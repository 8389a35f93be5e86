# restore-1, restore-2, restore-3: restores that have not ended

## How it showed
Each had a test in `crates/runtime/tests/api/restores.rs` that was expected to fail. A subtree's restore that was interrupted left contexts that no owner listed, and a second run was `not_empty` (restore-1).
A mirror showed a subtree while it was being loaded (restore-2). A retry record that had been garbled by hand passed the vetting, and stopped the import halfway (restore-3).

## Cause
Nothing recorded which restore had loaded what. Views and clients' calls did not look at the mark of a closed context. Only the import parsed retry records.

## Fix
- A restore of less than the whole world notes its id, its backup's stamp and its stage at its root. `--resume` goes on from the start of that stage, with the same id. To import a part twice changes nothing, once the vetting has
  dropped the start of a long value. No part is imported once anything may have been woken.
- A call to a closed context gets `unavailable`, since the second import would overwrite its effect. Views take a closed context for missing, and a subtree's root is woken last.
- The vetting parses each retry record that it has whole. It tells the command which parts end within a value, so that it does not take the rest of one for a whole record.

## Test
The tests of restore-2 and restore-3 now pass. The first marks its parts as the command does, which it did not before. That of restore-1 asked for a second `CHECK` to pass. It is replaced by
`a_restore_in_place_that_was_interrupted_after_any_part_can_be_resumed`, and by `one_whose_restore_was_interrupted_is_resumed` for the command.

## Cost
Five more events for a subtree's restore, and one more look for a cell in each call. A client that calls into an unfinished restore waits until an operator resumes it. There is one more cell of an address, which no backup has.

## What remains
Nothing stops `--resume` while the first command still runs, which is why it must be asked for. An owner's event is still not held back. A garbled record that is split between parts, so of over 64 KiB, is still found only by the import.
