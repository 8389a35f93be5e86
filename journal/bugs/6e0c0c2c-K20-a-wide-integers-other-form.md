# K20: a retry with a 128-bit integer in its other form got `expired`

2027-01-09 · retries · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** A call gave 7 as a number, and its retry as sixteen bytes.

**Cause.** The digest took the bytes for a list.

**Fix.** A call that has a list of sixteen items, a long integer or such a key is hashed a second time, with one hash for each form of an integer. The difference is stored as the call's form, which counts as a `null` does. One pass would have changed the short digest, which older records hold.

**Tests.** `an_integer_of_128_bits_is_the_same_in_each_of_its_forms`; `record_known_wide_number` on real nodes.

**Cost.** A second pass over such arguments, and eight more bytes in their record.
