# X36: a context that was attached elsewhere than `detach` was told got lost

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** Follow-ups were rejected, visits ended, and clients were sent to the wrong address. Putting a parcel back where it came from was such a case.

**Cause.** The former address, its subscribers and the directory of names are all told when the context leaves.

**Fix.** The parcel knows where it is bound for. An event that ends with some attached elsewhere starts over, and knows their true addresses as it knows its time. Correcting each listener afterwards would have needed a call back and a rule for each. Rejecting the event would have broken programs that fall back to another owner.

**Tests.** `all_goes_after_a_context_that_is_attached_elsewhere_than_detach_was_told`.

**Cost.** Such an event runs twice. A parcel has a path more, and a call between shards and its answer a byte each.
