# clients-9: on a slow link, a large call was sent again for ever

2027-01-02 · clients · current

## How it showed
`clients_slow_link`, 900 KB at 1 Mbit/s, had no outcome after 60 s. Now both calls are `ok` after three reconnects, in all four clients.

## Cause
The ping waits behind the large message, so the node counted as silent. Each try began at the first byte, with the same patience.

## Fix
A client counts *stalls*: connections in a row that fall silent within about ten seconds of opening. Those that fall silent together count
once. From the third on, no node counts as silent and no answer as overdue for 8 s, and for twice as long after each further stall. This is
kept by the pool, so it serves large results, outputs and views too.

## Test
The script "when one connection after another stalls", which fails without the fix.

## Cost
The first two failovers in a row are as fast as before. After three stalls, a node that really fails during the grace is left only when that
ends. Each large message may still cost a few tries.

## What was considered and not done
Allowing for the bytes that are owed would slow every failover with a large call open, and a client does not know the size of a reply. A
browser can't see part of a frame.

## A second opinion
**The fix brought a new bug.** One node that flaps, and that `via` keeps leading back to, counted as a stall each time. After three, the
client bore the silence of *any* node for eight times as long, so a failure of its sound primary held up all its calls. The script "a node
that flaps beside a sound home does not slow the next failover" failed in all four clients. Now only a connection that has been the primary
counts, since a large message always comes to that one next. The script passes, and `clients_slow_link` still needs three reconnects.

## Nodes that fail one after another
After four primaries in a row had fallen silent, each within ten seconds of opening, the fifth was borne for 16 s, even if all messages were small.

A node that has stalled and then opens a new connection is more likely slow to reach than failing. So only such a node now gets a grace of more
than 8 s, and beyond the fourth stall only its stalls double the grace. After three stalls the client first dials a node that has stalled, so a
large message needs no more tries in a large cluster. If that node is gone, this costs one wait between dials.

The tests are `a_fifth_primary_in_a_row_that_falls_silent_is_left_within_ten_seconds`, which fails without the fix, and
`a_large_message_soon_gets_a_long_grace_however_many_nodes_there_are`. The script "nodes that fail one after another" holds all four clients to it.

Still open: behind a load balancer every connection has the same address, so five nodes that fail in a row still get 16 s. So does a node that
falls silent, returns and falls silent again among such others. A browser sees the same events then as with a large reply, so no rule in the client can tell them
apart. Having the node announce its large frames [made things worse](#an-attempt-that-was-undone-the-node-says-whether-its-frames-are-small).
`a_fifth_connection_in_a_row_to_one_address_that_falls_silent_is_left_within_ten_seconds` shows it, and is expected to fail.

## A second opinion on that
The rule was compared in all four clients by reading, and the whole of `testing.clients` passes. Nothing broke.

## An attempt that was undone: the node says whether its frames are small
In 42465629 the clients opened `/v1/ws?sizes`, and the node then warned them ahead of its first frame of over 16 KiB. A connection that had carried no such frame, in either direction, got no grace of more than 8 s.
That mended the expected failure, once its node said so, but not a connection that had ever carried a large frame.

## A second opinion on that attempt
It brought back the first bug of this page, for a frame that is called small and still takes more than 8 s. All four clients were run against a real node, through the proxy of `clients_slow_link`:

| one call, and then another | without the attempt | with it |
| --- | --- | --- |
| 15,000 bytes at 12 kbit/s | both `ok` after 35 to 37 s | no outcome after 100 s and 12 or 13 connections, in all four |
| 15,000 Chinese characters at 32 kbit/s | both `ok` after 33 s | the same hang in TypeScript and Python, which counted characters |

The first column is of the same clients with a node of f931de4a, which gives no warning. `clients_slow_link`, `clients_large_result` and `clients_reconnect_with_backlog` passed with both nodes.

Counting bytes would mend only the second row. Whatever size is called small, some link takes longer than a fixed grace to carry it. And a size so low that any link which can open a connection carries it in time is passed by nearly every connection.
A call that never ends, and holds up all of its client's later ones, is worse than one wait of 16 s after five failures in a row. So the attempt was undone, and the clients' protocol is as it was.
Both calls of the table and those three checks then passed again.
