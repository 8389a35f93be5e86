# Large pages are cleaned a segment at a time

2027-01-09 · disks · current

## The problem
Only a whole image gave back the room of a page's old writes, and it needs three times its size free. Three budgets could each refuse that for good. So 28 MiB took 1,268 MiB (store-1), emptying half of a context freed nothing (store-7), and a large page put erasure off (K112).

## Options
Only the last was built, so the others have no numbers.

- **Keep room to fold the largest page.** A disk would hold less by three times that page, for each replica. And a disk that is full already has no such room.
- **Split a context into pages by key.** That also bounds the memory of a load, but changes the engine's locks, moves and backups.
- **Clean by the write, and not by the image.** It needs no new format, and room for only one segment.

## What was built
- A *survey* reads a chain one image at a time, and notes which writes make a live cell or remove one. The page is the same without any of the others.
- A page that is mostly waste is folded if that fits. Otherwise cleaning *thins* its images in place, the emptiest segments first.
- The engine asks for a survey with a write that changes nothing, once a page's images may have three times its size. Only it knows when a small delta has emptied a large page. A new leader surveys the pages that are spread over many segments.
- An image of over a 16th of the disk's reserve goes on as deltas in further segments. A first version cut at the size of a segment, which left needlessly many on large disks.
- A renewal carries forward only the cells that the stale segments make. Thinning in place would not do, since the stale segments must remain the oldest.
- A chain of over 4 MiB is read into cells one image at a time.

## What is left
One value is never split, and neither is a whole image that an earlier release wrote. Such a segment is cleaned only with six times its live size free.
