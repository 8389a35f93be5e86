# A busy node was taken for a silent one

2027-01-08 · failover · current

## The symptom
In an evening on twelve machines, nodes that were behind lost their clients' sockets all at once: one went from 447 to 167. The runner sent the open calls again through other nodes, which took a third of its CPU.

## The causes
These three were found by reading. Which of them mattered is not known.
- A connection that had passed its window was not read, so its pings went unanswered while its replies waited for the log. It is now told its window every 75 ms, which every client takes as a sign of life.
- The runner dropped all of a node's links when one lane's pong was 250 ms late. It now pings the others, and waits up to 4 s while they answer.
- It also dropped them all when a new link to a lane failed before its `hello`. Only that link is given up now.

Each has a unit test. The fix was not measured on a cluster when this was written.

## What is left
A lane answers pings only between turns, so one long turn is still silence. The four clients are unchanged: each leaves in haste once in ten seconds at most.
