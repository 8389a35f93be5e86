# Queries

2027-01-08 · authoring · current

## The problem

A read-only event promises that a retry gets its first answer, so its result goes into a retry record. A search that returns 15 KB was thus written to five disks, and counted against its player's bound.

## Options

| option | for | against |
| --- | --- | --- |
| A message of its own, with no `client` and no `seq` | The wire would show that it has no id. | A second table of open requests in the gateway, with its own routing, windows and retries, and the same in four clients. A player's search could pass the same player's purchase. |
| **An ordinary call that leaves no record** | No change to the protocol, the gateway or any client. A session reads its own writes. An event can become a query without a new release of the game. | `client` and `seq` are still sent, though only to order the call and to match its reply. |
| Answering under a lease, without a commit | It saves a flush. | Strict serializability would rest on clocks. |

Only the second was built.

A call starts when its client's previous call has a record. Behind a query it would always be turned back, and be sent again after the query's reply, so a session would get one query through for each commit.
The leader therefore remembers each client's latest query, in memory. That is safe because the query itself started only after its own predecessor was in this leader's log.

The engine learns that a method is a query when its run begins. It does not ask the application beforehand, which would cost every event a look-up. So a subject that is at its bound on records is refused queries too, until it acknowledges.

## Figures

A page of 500 lines, about 14 KB, was asked for by 32 sessions, with five nodes and the client on four cores and the disks in memory. Three runs gave 2,700, 2,350 and 2,040 queries a second, and 2,400, 1,900 and 1,800 read-only events.
One alone took 1.5 to 3.4 ms either way. Building and decoding the page is most of the work there. Real disks were not tried.

## Checks

A planted bug answers queries without a commit. Only one of 320 seeds caught it, since a leader must lose a write that a query has just read. A script stages exactly that instead.
