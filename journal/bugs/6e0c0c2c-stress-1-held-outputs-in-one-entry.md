# stress-1: outputs that had piled up made an entry that no link carried

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested real nodes found it. A room emitted 280 MiB while an event of its owner held its outputs back. When that ended, the shard served nothing, even after restarts (`stress_held_outputs_stop_shard`, `stress_held_outputs_after_outage`).

## Cause
A resolution published all delayed outputs in its own batch. The leader logged that entry, and its link dropped every packet over 256 MiB in silence.

## Fix
A release ends with a full batch. The rest is a logged *backlog*, and the log counts as full until it is gone. So all that already waits for a full batch waits for it, and sees what one batch would have shown. A decided event that deletes the context is put off until the outputs before it are out. The sweep and the chunks of a move now wait for a full batch too.

A link carries packets of over 2 GiB, which is more than a log takes in one entry. They went in pieces already. So no writer can log what can't be sent, and an entry that an earlier release has logged gets through.

Two other ways were rejected. Splitting any batch into entries that take effect together would leave memory and disk unbounded. Cutting the long entry from the log at a start would need a proof that no group of one had committed it.

## Test
`outputs_that_have_piled_up_are_released_in_order_in_entries_of_bounded_size` in the engine, and `an_entry_that_is_longer_than_any_frame_arrives` in the node. Both checks pass. Three nodes of 6e0c0c2c whose shard had hung, also after a restart, served 3 s after their upgrade.

## Cost
The shard runs no event while a backlog is released. Delayed outputs still have no bound while they wait, and take memory. The shard has a new table, `!releases`.
