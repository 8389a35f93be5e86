# A dashboard for a sick cluster

2027-01-08 · authors and clients · current

**The problem.** Tried in Chromium as an operator would, the page was right only while the cluster was well. Full disks were "Healthy".
With three of five nodes paused, the last load and "5 / 5" stayed, and a region without a quorum was drawn as idle. After a restart the
history was too low. A page on a node that was cut off recorded that all the others went down.

These are one fault: the page took the lack of an answer for an answer. It kept the last value, or summed the parts that it had.

## Options

| option | verdict |
| --- | --- |
| Dim the whole page when `status` fails, as before | It misses every panel whose own request fails, hangs or is partial. |
| Blank a panel when its request fails | Not built. The last figures before an outage are what an operator wants to read. |
| Give each answer a source and an age, and show it in one frame | Chosen. `usePoll` marks an answer as old when the next fails or is 2.5 s overdue, and `Panel` says so, or names who is missing. The headline figures are read at a glance, so they are blanked. |

**History.** The page used to add up the histories of 16 nodes at most. It can't know which nodes were up before it was opened, so it
could not tell a lower load from a missing part. A node now gathers the history, and says which seconds are not whole. The page keeps
the seconds that it once knew. The price is one more question to all nodes: every second for five, and every 6 s for 800.

**A cut.** A node that is not ready gets a second opinion from one of those that it calls down, and the page turns to whichever hears
more. The first version did so only for a node that hears nobody, which left a page on the smaller side of a partition there.

**Changes.** Ids make a retry of a dead letter safe to repeat, but not a double click: the row goes, and the next slides under the
pointer. So a dialog fixes the ids when it opens. The demo's Kill names its node, and stays with it while it is dead.

**The demo's gold.** `fund` mints, and the world counts what it minted, so the check reads that before and after each audit. `spawn`
and `open_region` leave no such count. After them the check begins anew, and says so in amber.

## Figures

With made-up answers of 800 nodes and 60,000 rooms, in headless Chromium without a GPU on four cores of a busy machine, the page's
thread was busy for 5.6% of 40 s, and its longest task took 137 ms. Eight tasks took over 50 ms, in four refreshes of the map.
The map is asked for only while its tab is open. What the page costs 800 real nodes is not measured.

## What went wrong

- The check of the layout, which runs at 1280 and at 390 px in most tests, failed on the sign-in page: its heading did not wrap.
- Once gaps were no longer bridged, a known second between two gaps vanished, which a screenshot showed. It is now a dot.
- A node that came back from a cut could be "down" for a moment, since it heard the others before they heard it. It now stays "cut off" until both hold.
