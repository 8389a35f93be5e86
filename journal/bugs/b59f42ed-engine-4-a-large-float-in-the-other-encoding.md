# engine-4: a retry with a large float got `expired` in the other encoding

2027-01-10 · retries · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A call had the float 1e20 in MessagePack. Its retry in JSON had a 1 and 20 zeros, as JavaScript writes that, and was taken for another call.

**Cause.** The digest knows no types. It hashed the digits as an integer, and the float by its bits.

**Fix.** A float beyond 2 to the 53rd counts as the integer of its shortest digits. If a record with the call's `at` does not match, the call is also hashed as b59f42ed did, so the records of that release need no mark.

**An option that lost.** To round every large integer to a float would have given two ids of 64 bits one digest, and so one call another's result.

**Tests.** `a_large_float_is_the_integer_that_javascript_writes_for_it`, `records_of_earlier_formats_answer_their_retries_and_no_other_call` and `retry_of_a_large_float_in_the_other_encoding`.

**Cost.** A call with such a float is hashed twice. A retry that writes the float's exact digits as an integer, where those are not its shortest, gets `expired`. Below 2 to the 64th it did not before.
