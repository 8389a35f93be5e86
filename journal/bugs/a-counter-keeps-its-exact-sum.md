# A counter keeps its exact sum

2027-01-08 · authoring · current

`i64::MAX` plus 1 read as `i64::MIN`, though every other overflow fails its event. `counters::a_sum_beyond_i64_fails_its_readers_until_it_is_brought_back` showed that against 0.1.0.

| option | why not |
| --- | --- |
| fail the addition | It would have to read the sum, and additions would no longer commute. |
| saturate | The result would depend on the order of additions, and be wrong in silence. |
| nine bytes, which still fit a short cell | 256 additions of `i64::MAX` would pass that too. |
| **128 bits** | Chosen. It takes 2^64 additions to reach an end. |

A sum within `i64` has the same bytes as before, and takes the same short path. One beyond is stored as an `i128` is, in 18 bytes.
`get` and `take` then fail the event as a panic does, so a timer does not wait for another build. A mirror that shows it is `unavailable`, and `add` brings it back.

An early release stored a sum just beyond `i64::MAX` as a `u64`. That is its exact value, and is now read so. A sum that 0.1.0 has wrapped can't be told from a true one.
