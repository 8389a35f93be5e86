# backup-3: `loom rescue | head` ended with 0

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `backup_rescue_read_by_head`: a rescue that had lost a shard ended as if nothing were lost.

**Cause.** A broken pipe was success for every command, whatever work or verdict it had cut off.

**Fix.** It is exit code 141 for every command, without a message, as for other programs.

**Tests.** That of [field-2](6e0c0c2c-field-2-a-feed-acknowledged-unread-records.md).

**Cost.** `loom watch | head` now fails under `pipefail`.
