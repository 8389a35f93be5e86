# time-1: a festival whose calls create contexts did not spread

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model that tested the promises about time found it on real nodes. Calls waited 25 s beside six idle nodes.

## Cause
A shard that gains a context with a quarter of its events is taken to be loading data, and shed nothing for a minute.

## Fix
An overloaded lane sheds whatever its shards are doing, by [the rule](../decisions/the-balancers-rule.md). The exception still keeps a lane that has time to spare from chasing a load of data.

## Test
`a_festival_whose_calls_create_contexts_spreads`, which failed first. The check is `time_festival_with_new_contexts`.

## Cost
Such a festival spreads 2 s after its lane is full, and not before. A load of data that fills a lane is spread too, and folds back later.
