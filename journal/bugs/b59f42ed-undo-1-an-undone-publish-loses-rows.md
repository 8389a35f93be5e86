# undo-1: after an undone `publish`, an event overwrote a table's latest rows

2027-01-10 · shared tables · current

**Who found it.** A model that read [the fix of studio-2](b59f42ed-studio-2-own-call-not-undone.md), and looked for what a run remembers outside its write set.

**How it showed.** Five events in a row each read a price list, and published it with one more item. Each had first called a method of the root that published, failed and was undone. All five were confirmed, and the table ended with only the last item.

**The promise.** An event of the root that reads a table and then stages or publishes it waits until the table's last publishing has taken effect, so that it does not undo that.

**Cause.** A run that has published a table need not wait again, and it kept that note when the publishing was undone. Nothing of the root could be undone in part before, since it has no owner, so no release has this bug.
An upgrade's note that it has dropped the older draft stayed in the same way. The old rows came back, and the upgrade failed for having left them.

**Fix.** Each note has the write set's mark, and `undo_on_error` drops those from its own mark on. What the run has read stays noted, since an error can carry it out.

**Cost.** One test of an option when a method is undone.

**Tests.** `table_keeps_its_rows_after_an_undone_publish` on real nodes, and `an_upgrade_drops_an_interrupted_upload_though_its_first_use_of_the_draft_is_undone` in the `api` tests.
