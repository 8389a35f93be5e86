# user-2: an `#[on_rejected]` method with `_bidder` never ran

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `user_refund_never_comes`: the refund waited for ever.

**Cause.** That of [user-1](6e0c0c2c-user-1-a-returned-letter-was-empty.md). The underscore was part of the name.

**Fix.** A leading underscore is passed over, on either side, since the compiler asks for it. Refunds that wait already then run.

**Tests.** `returned::an_underscore_on_either_side_is_no_part_of_a_name`, which failed before.

**Cost.** None.
