# promises-8: a full lane overrates its contexts, so none fits anywhere

2027-01-10 · nodes, moves and balancing · current

**How it showed.** Five lanes are 70% busy, and one is killed. With about one seed in two hundred a call waited over 10 s. A passing test plays 48 seeds, so any change of timing failed it about one time in five.

**Cause.** In the trace of seed 206, the lane with the guest was full for 30 s, while the three others were 80% to 87% busy. It was asked for about 1.0 of a core, and so never caught up. But it believed that it needed up to 1.77.
A full lane can't see its demand. It assumes a quarter more than it serves, for each shard, and the estimate does not fall while the lane stays full. So a context that needed 0.05 was weighed at 0.11.
The others reported 0.83 to 0.91, since they count only four fifths of their idle time. Nothing fitted beneath the ceiling of 0.92.

**Options.** Each changes only the last resort of an overloaded lane with a guest, and only where the survivors can carry all the work. The figures are each run's longest wait, in the simulator.

| the ceiling | seeds | median | worst |
| --- | --- | --- | --- |
| 0.92, as before | 80 | 5.9 s | 8.4 s |
| 0.92, plus what a context is weighed at beyond what it is served | 16 | 4.5 s | 7.7 s |
| 0.96 | 80 | 3.5 s | 8.3 s |
| 0.96, plus that doubt, up to 1.0 | 80 | 3.4 s | 6.3 s |
| **0.98** | 80 | 3.4 s | 6.5 s |
| 1.0, plus that doubt, up to 1.1 | 16 | 3.0 s | 9.6 s |

A plain 0.98 is as good as the best, and is one number. Beyond 1.0 the worst wait grew again.

**Test.** The 48 seeds are unchanged, and the test now also counts the runs with a wait of over 5 s. Without the fix there are 29, and it allows 16.

**What remains.** The estimate is still wrong, and the ceiling only makes up for it. A wave of moves from a saturated lane also takes about 3 s with these 70 ms handlers. At 72% the worst of eight waits was 9.8 s, and at 76% seven of eight passed 10 s.
The latter is now the expected failure. It replaces a search of 1,000 seeds at 70%, which would have turned CI red whenever a change happened to make all of them pass.

**Cost.** A survivor can now be filled until its own clients wait. In one traced run, with the fourth row's ceiling, a destination was full for about 8 s. Real nodes were not measured.
