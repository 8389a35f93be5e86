# access-2: the digest of a call with keys within keys took a shard 0.8 s

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Two calls of 1 MB a second, which is within a player's rate, filled the core of any shard.

**Cause.** A digest takes a key for the string that JSON has for it. At one key that was no string or integer, the whole call was written as JSON and parsed again. Each key around another doubles its quotes.

**Fix.** Only that key is written as JSON. All the keys within a call's keys share an allowance of 16 KiB and twice the call's size. A call that passes it is hashed by its bytes.

**A wrong guess.** The report advised refusing keys more than four deep. But a `Raw` reads those, and an unknown member may hold them, so such calls have been applied. And the dearest call was within that depth: one key of a million quotes, four deep, took 1.1 s.

| the digest of 1 MB, in the profile of the tests | before | after |
| --- | --- | --- |
| small integers | 4 ms | 4 ms |
| floats of 32 bits | 25 ms | 18 ms |
| such floats beyond 2 to the 53rd, which [are now hashed twice](b59f42ed-engine-4-a-large-float-in-the-other-encoding.md) | 25 ms | 65 ms |
| keys that are `nil` | 91 ms | 25 ms |
| keys four deep | 160 ms | 47 ms |
| keys eight deep | 888 ms | 26 ms |
| one key of quotes, four deep | 1,146 ms | 28 ms |
| the same, five deep | 2,319 ms | 28 ms |

The machine was crowded. The earlier figures are of one run, and the later ones the best of fifteen.

**Tests.** `rate_keys_within_keys` on real nodes, where another player now waits 0.04 s and not 2.7 s, and `keys_within_keys_are_spelt_out_only_within_a_bound`.
`unusual_binary_calls_have_the_values_of_data_format_10` has digests that the earlier code made, and `any_bytes_get_the_hash_that_serdes_reader_gives_them` now compares with the way through JSON too.

**Cost.** A call beyond the allowance must be retried with the same bytes. If b59f42ed applied it, its retry after the upgrade gets `expired`, since to recognize it is the very work that a player must not cause. No stored form changes.
