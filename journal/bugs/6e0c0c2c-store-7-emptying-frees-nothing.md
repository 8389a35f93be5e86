# store-7: on full disks, emptying half of each context freed nothing

2027-01-09 · disks · current

## How it showed
A model that tested real nodes found it. Contexts of 12 MB filled disks of 128 MiB. After 728 entries were emptied, none could be added (`store_large_halved`).

## Cause
Room came back only by a whole image, and on a full disk half of such a page does not fit.

## Fix
[Large pages are thinned](../decisions/thinning-large-pages.md). On a full disk that begins at a 32nd of waste.

## Test
`emptying_half_of_a_page_that_is_too_large_to_fold_frees_room_on_a_full_disk`, which failed before.

## Cost
None beyond the surveys.
