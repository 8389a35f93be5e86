# gateway-1: a subscriber got an output under another's number

2027-01-02 · outputs and mirrors · current

## How it showed
A subscriber that came back 4 to 5 s after the last one had left a busy context was given output 28 as output 26. No fault was needed.

| reproduction | before | after |
| --- | --- | --- |
| `gateway_output_misnumbered` | after 6 s, output 16 of /hall:h659 came with the data of output 21 | 1014939 outputs in 60 s were all right |

## Cause
The outputs of the open batch are numbered by their place in a list, and were added to it only while some gateway had a lease. If the last lease lapsed and
a new one began within one batch, the outputs in between were left out, and the later ones took their numbers.

## Fix
Once the list has been begun, every output of the batch is added. `Outputs::publish` asserts that it has no hole.

## Test
`outputs_keep_their_numbers_when_a_lease_lapses_and_another_begins_within_one_batch`, in the engine. Before, output 2 came with the data of 3.

## Cost
None.

## A second opinion

The reproduction passes, with 830,046 right outputs. By reading, nothing trips the new assertion: the end of an incarnation empties the list, and a move or the end of a watch drops it.
