# second-2: a reused id got the outcome of another variant

2027-01-09 · retries · current

**Who found it.** A model that tested an earlier fix on real nodes, and had written none of the code.

**How it showed.** A call gave `{"Title":null}`. Another reused its id with `{"Guild":null}` and a new `at`. It got the first one's `ok`, and was not applied.

**Cause.** The digest's value leaves out members that are `null`, and [`Kind::ignores_form`](6e0c0c2c-K17-a-retry-without-its-null.md) looked only at optional ones. A variant's name is a required member.

**Fix.** A required member that may be `null` makes the form count.

**Tests.** `a_null_counts_if_it_is_all_that_a_variant_holds`, and the check `second_reused_id_with_another_variant`.

**Cost.** For such an event, a retry that is dated anew must keep all of its `null` members.
