# features-8 (a): an old node moved a context of a new unique kind, and did not tell the directory

2027-01-02 · deploys and values · current

## How it showed
`features_new_unique_kind`: "the pet is at /room:b/…, and listed at ['/room:a/…']; the follow-up did not arrive". Now it is listed where it is, and the follow-up arrives.

## Cause
`findable_within` went by the build's own types, which had no pets. The test found a second cause: an old node refused to point an alias of an unknown kind if that was on another shard than its bucket, so the change became a dead letter.

## Fix
The stored schema says which kinds are findable. If the remembered kinds lead to findable contexts that a build's own types don't, it lists children by those kinds when it detaches or deletes a context. So the event
neither fails nor forgets a name. The names of a kind that was retired are now freed with their owners too. An alias is pointed whatever its kind.

## Test
`rollouts::an_old_build_tells_the_directory_of_findable_contexts_whose_kind_it_does_not_know`, in `runtime/tests/api`. It fails on the earlier code.

## Cost
None for a build that has all findable kinds. Any other visits the contexts that may own such children, as the build that has them does.

## A second opinion
`features_new_unique_kind` still passes. By reading, no client can send the two built-in methods that now run at unknown kinds. Nothing was changed.
