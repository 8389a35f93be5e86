# Moving a room of 50 MB

2027-01-01 · events · current

**The problem.** `big-room-move.toml` reported pauses of 107 ms at the median, against 13 ms for a small room, though the
design has two commits whatever the size.

**How we looked.** A throwaway patch logged each step of a move and each turn over 8 ms, and `perf` samples were sorted
into those turns. One machine, load average 105 to 250, raised priority, data in memory.

| cause | stall | what we did |
| --- | --- | --- |
| The destination loaded the room's own page at its first event: 50,000 listings and as many retry records. | 57 to 78 ms, inside the pause | That page is built as its chunks come. |
| The source copied that page in one turn, past its window of chunks. | about 45 ms at the destination | It is copied from a cursor, a chunk in a turn. |
| A destination that once had the room skipped its 50,000 erased pages in one listing. | 293 and 343 ms | Listings include them, so that each is bounded. |
| Every copy squashes the page's buffer of several megabytes, all at about the same time. | 40 to 75 ms | **Nothing yet.** |

| | reported pause, median and longest | clients' longest wait, median and longest |
| --- | --- | --- |
| before, 4 moves | 107 and 155 ms | 139 and 175 ms |
| after, 10 moves | 26 and 41 ms | 52 and 186 ms |

So the pause itself is under 50 ms, and what clients see during such a move is not.

**A wrong guess.** Two thirds of the long turns was the kernel clearing fresh pages, so we blamed the allocator for giving
memory back. Turning that off changed nothing (897 long turns against 940), since the memory is new. Without huge pages
there were 521, with about the same worst waits; we left both settings alone.
