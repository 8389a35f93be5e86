# user-1: an `#[on_rejected]` method ran with `None`

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `user_returned_letter_is_empty`: the method had another name for an `Option` than the receiver, and a mailed sword was gone.

**Cause.** Its parameters are decoded by name from the follow-up's arguments, and nothing compared the two lists.

**Fix.** `application` holds each such method against its receiver, by the comparison of types that the deploy check uses. A parameter that the receiver lacks, or a narrower type, stops the start, a `Sandbox`'s too. An optional one that the receiver has retired may stay, for older follow-ups.
A check at compile time could compare names, but neither types nor the members of an `#[args]` struct.

**Tests.** `returned::an_option_under_another_name_is_refused` and the two after it, which failed before. They replace the check, whose application no longer starts.

**Cost.** Such an application must be corrected before it runs on this version.
