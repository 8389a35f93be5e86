# outside-3: one connection fell silent for over three seconds

2027-01-02 · flow control · current

This bug is open, and it is not known whether it is Loom's.

## How it showed
In [the outside check](../runs/2027-01-02-promises.md) of b92a17b9, `one-cell` broke P42. Six nodes served 3,000 ordinary events a second, and a backlog of events that all want one cell on another shard. There was no fault.
35 calls had no answer from the root's node within 5.5 s. The three that the report shows were sent at 19.9 s and answered there at 25.6 s. Their clients had left at 25.4 s, and got their outcomes elsewhere at once.
Nothing was lost, doubled or wrong. The run had held in the six checks before.

## What the record says
- About 170 ordinary events a second stood still too, from 22.2 s on, and ended together at 25.6 s. The longest waited for 3,391 ms. In those six runs none had waited for more than 25 ms.
- That is an eighteenth of the ordinary events, and the judge had eighteen connections for calls, three to each node. So it seems that one connection delivered nothing for 3.4 s.
- The calls of 19.9 s were 2.3 s old when that began. A gateway answers a call after 4 s at the latest, so it seems to be the replies that were held up, and not only the calls.
- The node was not stalled as a whole, since the cell went on serving 350 to 540 events a second. No node logged anything after its start, and no lead changed. The judge sent no event more than 12 ms late.

## Cause
Not established. The report does not say which connection an event took, and the sockets' state was not recorded.

3.4 s is about what Linux takes for five tries at a segment, or at a closed window, since it begins at 0.2 s and doubles. The connections were on loopback, but the machine was very busy with other work.
The node's side was only read in part, and nothing was found: each reply queues its connection for a flush, and a blocked socket is tried again once a second.
The code of clients' connections has changed since f931de4a, though not since d4520ec1, where the run held.

## Attempts to show it again
The scenario was played six more times to look for the cause, while the sockets were watched for a timer that backs off. The silence did not recur, and no such timer was seen.
Those runs shared their cores with other work, so their backlog was longer, and they don't lift the verdict.

In the outside check of fb0bbe97 the run held, and `ss -tinmo` was sampled once a second throughout. In 68 samples no timer had backed off, none probed a closed window, and no socket's queue held over 31 KB.
The kernel did count up to three dropped packets on each of 32 sockets, though they were on loopback. Since the silence did not recur, that neither clears the node nor convicts it.

## Fix and test
There is neither, since no way to provoke it is known. Next time, record each socket's queues and timers with `ss -tinmo` throughout the run. Bytes that wait in the kernel would clear the node, and empty queues would convict it.
