# types-2: fast publishing kept all tables from arriving

2027-01-09 · authors and clients · current

## How it showed
A model that tested types found it on real nodes. With a price published each second beside 10 MB of monsters, no new price took effect, and a new node's readers hung.

## Cause
A revision was all tables together, and a later one threw the fetch away.

## Fix
Shards fetch only the tables that differ, and the root hands one revision out to its end before the next. See [the design](../decisions/editions-of-tables.md).

## Test
`a_small_table_arrives_without_the_large_one_beside_it` and `a_table_arrives_though_it_is_published_faster_than_it_is_fetched`. The checks are `types_tables_stale` and `types_tables_join`.

## Cost
While it publishes faster than the shards fetch, the root copies each changed table in memory, within one turn, once a round.
