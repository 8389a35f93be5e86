# K112: a large page put its shard's renewal off

2027-01-09 · security · current

## How it showed
A model found it by reading. In a test of the store, a renewal never ended while one page was larger than a checkpoint's room.

## Cause
A renewal dropped a segment only after writing every page whole that needed it.

## Fix
It [carries forward](../decisions/thinning-large-pages.md) only the cells that this segment makes, and no new image is too long for a full disk to clean.

## Test
`a_renewal_erases_from_a_page_that_is_too_large_to_fold`, which failed before.

## Cost
Each such step reads the page's later images.
