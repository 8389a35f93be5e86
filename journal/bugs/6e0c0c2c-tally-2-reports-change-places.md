# tally-2: two rejections reached their sender in the wrong order

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With no fault, a context sent a follow-up, changed owner three times, and sent another to the same receiver. Both were rejected, and `#[on_rejected]` ran for the second first. In one run, a later follow-up was also applied before an earlier one's report, with no change of owner.

**Cause.** By reading, a marker is answered once the old address has queued `loom.returned`, which has yet to find the sender.

**Fix.** The follow-up that takes a rejection to its sender takes the rejected one's own cell. So markers wait for it, and a later rejection goes the same way. It also needs no room under `PENDING_FOLLOW_UPS`. Having markers wait for returns in another queue was rejected: a return could stand behind the marker that waits for it.

**Tests.** `tally_reports_change_places`, and `namesakes::rejections_keep_their_order_when_their_sender_changes_owner`.

**Cost.** A queue stands still until a rejection has reached its sender, also if that has changed owner.
