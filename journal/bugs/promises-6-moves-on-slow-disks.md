# A move on slow disks pauses its context for over 300 ms (promises-6)

2027-01-02 · nodes, moves and balancing · current

This bug is open. `a_move_on_slow_disks_pauses_its_room_for_under_300_ms`, in the simulator's `open_bugs.rs`, shows it.

**Cause.** The pause is three commits in a row: the last chunk at the target, the decision at the source, and the takeover. With flushes of about 80 ms, a room that is not moved at all goes without a reply for 220 ms.

**An attempt that failed.** The source froze a subtree only when two of its last trips to the target's log, and its own usual commit, came to under 200 ms. The script was run with six different starts of the move.

| flushes of about | longest gap in ms, as it is | with the attempt |
| --- | --- | --- |
| 20 ms | 80 to 170 | the same |
| 40 ms | 120 to 280 | 120 to 350 |
| 80 ms | 330 to 410, and two moves had no answer after 7 s | no move had an answer after 7 s |

One flush says little about the next, so the test does not even keep the pause short. And slow nodes could no longer be relieved or drained, which is worse. It was not kept.

**A commit fewer** [was built](../decisions/moves-in-one-commit.md), and the gap is now one commit of the target, which still takes over 300 ms now and then. The script's five moves all passed on one build's schedule, so it now tries more. The script's flushes take 40 to 320 ms, and a commit waits for two. Its client's next call can leave for the target only with the source's last reply, so no protocol of moves can shorten that gap without changing how a gateway keeps that order.
