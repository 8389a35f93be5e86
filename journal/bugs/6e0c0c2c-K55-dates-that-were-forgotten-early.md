# K55: good calls expire after most clocks were ahead

2027-01-09 · retries · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** All clocks were 30 s ahead for four retry windows. When the true time reached those dates, new calls got `expired`.

**Cause.** The shard had applied and forgotten calls with those dates.

**Fix.** None is possible with bounded records. While most clocks are ahead alike, a shard sees just what it sees when they are right, so it must forget ids as usual. Later, a call with such a date and no record is either new or a retry of a forgotten one. Its bytes are the same in both cases, and so is the shard's state. Running it would apply some event twice.

| way | verdict |
| --- | --- |
| Keep a filter of forgotten ids. | It would have to hold every id for good, since nothing tells which dates will come again. |
| Have `hello` skip the forgotten dates. | The cluster's time would then stay wrong, and clients that date by their own clocks would gain nothing. |

**Tests.** `record_known_clocks_were_ahead` and `features_wrong_clock_later`, both expected to fail.

**Cost.** None.
