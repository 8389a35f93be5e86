# deploy-6: a copy that an old node had read in part was stored

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. An old child returned a sword without its runes, and a new owner stored that. An old node also stored a shared row without its armor.

## Cause
The child told its owner of the partial read, but the owner looked only if its own build was behind. Rows were not noted at all.

## Fix
The child does not return a copy, in a result or in a refusal. See [one check of copies](../decisions/one-check-of-copies.md).
`delete_self_if` after a partial read now waits, as an owner's deletion does.

## Test
`gold_arrives_or_its_event_waits_wherever_the_contexts_are`. The checks are `deploy_returned_copy` and `deploy_shared_row_copied`.

## Cost
While another build runs, a query that would give a client such a copy waits too.
