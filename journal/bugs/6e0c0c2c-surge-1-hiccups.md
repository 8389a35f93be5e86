# surge-1: a lane with short stalls took a festival for catching up

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model that tested surges found it on real nodes. Calls waited 15 to 25 s beside idle nodes.

## Cause
Each stall books arrears, and a shard with arrears counts only its usual work. A stall in every second renewed them for good.

## Fix
By [the rule](../decisions/the-balancers-rule.md), catching up only slows the clock of an overload, and not at all from the third stall on.

## Test
`a_festival_on_a_machine_with_hiccups_spreads`, which failed first. The check is `surge_festival_on_a_node_with_hiccups`.

## Cost
A lane that takes over 7 s to get over one stall now sheds, if a cool lane exists.
