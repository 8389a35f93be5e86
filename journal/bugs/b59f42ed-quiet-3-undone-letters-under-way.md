# quiet-3: a restore in place delivered follow-ups whose sending it had undone

2027-01-10 · backups · current

**Who found it.** A model that tested sparse worlds at b59f42ed.

**How it showed.** A context that was created after the backup took 20,000 coins, and sent them to a neighbour one by one. The region was deleted and restored while most were under way. The payer had its coins back, and the neighbour got thousands too.

**Cause.** The restore asked only the addresses in its file whether they had follow-ups to deliver. It visited others only if they had dead letters at that moment.

**Fix.** `loom.restore.sweep` visits every page that a shard has beneath a path, a stretch at a time, and names the subtrees that live elsewhere. Each question is about a path and not about a shard, so a move between two of them hides nothing. A subtree's restore sweeps once before it changes anything, and is `unsettled` while any address there has a follow-up to deliver. In place it sweeps again to mark what is left. That looks and marks in one event, so an operator's retry can't slip between the two. It replaces the listing of dead letters.

Its first form also waited for the carriers of facts, which a busy neighbour on the same shard never leaves empty. The check `backup_restore_beside_a_feed` caught that.

The index of senders would have been shorter to read, but it has only follow-ups, and each further kind of leftover would have needed an index of its own. The sweep found the next kind at once: [tasks of deleted contexts](b59f42ed-steward-9-restored-orphans.md).

**Tests.** `leftovers::a_follow_up_from_an_address_that_the_backup_lacks_holds_the_restore_up` and `leftovers::addresses_on_other_shards_and_beyond_one_event_are_marked` among the command's tests, and the check `restore_in_place_delivers_letters_that_it_has_undone`.

**Cost.** One event for each 128 pages that the deletion has left, and twice that in place. A restore now also waits for follow-ups of contexts that its backup lacks.
