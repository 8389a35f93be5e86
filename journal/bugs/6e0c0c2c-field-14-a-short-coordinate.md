# field-14: a key with a short coordinate checked no token

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A login service dropped a coordinate's leading zero. The key was taken without a word, and all its tokens were refused.

**Cause.** The library joins the two coordinates as they are.

**Fix.** Each coordinate is brought to its curve's length. A key with one that does not fit is named as ignored.

**Tests.** `a_coordinate_without_its_leading_zero_is_read` in the keys, and `field_key_with_a_short_coordinate`.

**Cost.** None.
