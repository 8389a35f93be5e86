# K32: a viewer seemed to keep a mirror after it had lost access

2027-01-09 · security · current

**Who found it.** The simulator, among fresh seeds.

**How it showed.** Seed 6709100488 failed `live`: the viewer's last copy was a view, and not `forbidden`.

**Cause.** The simulated viewer. In the trace of 6e0c0c2c, its last update came at 15.2 s. It then went to a node that knew of no cluster, and whose three seeds were declared lost. It had no mirror from then on,
and asked that node 169 times, each time in vain. Loom's clients go to another node after `unavailable`.

**Fix.** Once the faults have ended, a viewer without a mirror leaves a node that has joined no cluster. The check is unchanged. With only that change on 6e0c0c2c, the trace of calls is the same until the faults end, and the seed passes.

**Tests.** None of its own. The seed's test is gone, since any change of a packet's length gives the seed another course.

**Cost.** None.
