# A segment was closed between its write and its flush

2027-01-02 · disks · current

**How it showed.** By reading. It was not reproduced, since that needs a real device that fails a write in the background.

**Cause.** `Stores::write` opened a segment again to flush it. Linux may forget that a file's pages could not be written once nobody has it open, so the flush would succeed, the manifest be saved, and the
log be trimmed.

**Fix.** A segment stays open from its first unflushed write until its flush. A store flushes them early rather than keep more than four.

**Test.** `a_segment_stays_open_from_its_write_until_its_flush`, which fails without the fix. `disk_errors_in_pages` still passes.

**Cost.** Up to four more descriptors for each replica that is writing a checkpoint.

**A second opinion.** The change was read and its test was run, and nothing was found. No other experiment was aimed at it.
