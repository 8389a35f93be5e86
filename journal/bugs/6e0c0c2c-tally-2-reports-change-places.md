# tally-2: two rejections reached their sender in the wrong order

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With no fault, a context sent a follow-up, changed owner three times, and sent another to the same receiver. Both were rejected, and `#[on_rejected]` ran for the second first. In one run, a later follow-up was also applied before an earlier one's report, with no change of owner.

**Cause.** By reading, a marker is answered once the old address has queued `loom.returned`, which has yet to find the sender.

**Fix.** Not fixed yet.

**Tests.** `tally_reports_change_places`, expected to fail.

**Cost.** None yet.
