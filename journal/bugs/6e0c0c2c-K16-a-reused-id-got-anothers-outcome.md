# K16: a reused id could get another call's outcome

2027-01-09 · retries · current

**Who found it.** It was a known issue, found by a model that read the code.

**How it showed.** Among some 100,000 calls that differ in one number, two have the same digest. A record of 0.1.0 answered any call with its id.

**Cause.** The digest had four bytes, of which only three counted under the same `at`. Records of 0.1.0 have none.

**Fix.** New records hold eight bytes, and eight more for a call with a `null` member or an integer in bytes. Flags tell which digest a record has, and the short one is still worked out for the records that hold it. A record without a digest answers only a call with its `at`. Any other gets `expired`, which is true of a retry too. A cryptographic hash was turned down: an id belongs to its subject, so a forged match deceives only its forger.

**Tests.** `calls_that_share_the_short_digest_are_told_apart`, `records_of_earlier_formats_answer_their_retries_and_no_other_call`.

**Cost.** Four more bytes in most records, and so in the log. What is stored has changed.
