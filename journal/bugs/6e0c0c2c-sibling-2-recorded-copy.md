# sibling-2: an old node recorded a fact without its new member

2027-01-09 · authors and clients · current

## How it showed
A model found it by reading the code for the siblings of known faults. A value that an old node had read in part went into a feed as it was. So it did into an output.

## Cause
Facts and outputs have no stored schema, which the check of copies needed.

## Fix
See [one check of copies](../decisions/one-check-of-copies.md).

## Test
`gold_arrives_or_its_event_waits_wherever_the_contexts_are` reads the feed and the outputs.

## Cost
Each fact, output, stored value and result tests whether a map is empty.
