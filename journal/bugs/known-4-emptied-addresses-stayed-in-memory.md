# known-4: addresses that the sweep had emptied stayed in memory

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
Late in an hour of `peak-hour`, memory and disk were still growing by 4 to 5%. It was repeated at f931de4a for 35 minutes, on five nodes with a retry window of 30 s, at 15,000 events a second.
From the 7th minute to the 34th the nodes' memory rose in a straight line, from 580 to 764 MB. All of that was at the three leaders, whose `loom_resident_bytes` rose by about 2.2 MB a minute each,
or 400 bytes for each player who had changed rooms. The page stores stayed between 170 and 205 MB. The logs took 3.2 to 3.4 GB, under their bound of 768 MiB for each lane.

## Cause
A context that changes owner or is deleted leaves a page at its old address, with a forwarding address and retry records. The sweep loads that page to remove them once they are old, and then tries to evict it.
That fails, since the store does not have the removal yet. A page with cells gets another try at the next pass, but the store no longer lists an empty one. So it stayed until resident pages reached their bound,
which by default is most of the machine's memory.

## Fix
The sweep notes a page that it leaves empty as *vacated*, as a deletion does. Such pages are evicted after the next checkpoint.

## Test
`memory_levels_off_while_players_come_and_go`, in the simulator's `levels.rs`, has a new player and client every 100 ms, who plays, changes shards and is deleted. It weighs the lanes with an allocator that counts.
From 1,600 such visits to 3,200 their memory went from 2.30 to 3.42 MB without the fix, and from 1.95 to 1.89 MB with it. The test allows 10%, so it would miss a leak of under 120 bytes a visit.

The run on real nodes was repeated with the fix, at d4520ec1, for 30 minutes. From the 7th minute on the nodes took between 548 and 585 MB.

## What was tried first
Seven of the simulator's workloads ran for up to 800 s, and for four of them each block of memory was attributed to its type. That found only bounded histories, and buffers that follow the size of the state.
It could not find this leak, because the simulator's usual bound on resident pages is 16 KiB.

A draft of the test held the files to 10% too, and failed: they rose from 1.52 to 1.69 MB between those two points. A longer run showed that they level off later, at 1.82 to 1.90 MB from visit 6,400 to 12,000.
So the draft measured them while they were still warming up. `files_level_off_while_players_come_and_go` holds them to the same 10% from visit 6,400 to 12,800, as a second model proposed. It does not depend on the fix.

## Cost
One more entry in a queue for each such address. No format has changed.

## What remains
An address that is only looked at, and never written, has no stored page either. Its empty page is counted among the resident ones, and stays until those reach their bound. That is by reading.

## A second opinion
By reading, the page goes through the usual guard, which evicts none that is locked or not yet stored. An entry that is queued again waits for a later checkpoint, so none spins, and the queue gains at most one for each page swept.
A page that is locked at its turn stays, as before.
