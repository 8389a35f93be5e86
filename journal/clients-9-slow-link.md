# clients-9: on a slow link, a large call was sent again for ever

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

Behind a load balancer every connection has the same address, so five nodes that failed in a row still got 16 s. The last section is about that.

## A second opinion on that
The rule was compared in all four clients by reading, and the whole of `testing.clients` passes. Nothing broke.

## The node says whether its frames are small
A browser sees the same events when a node fails as when a large reply is on its way, so no rule in the client alone can tell them apart. Loom's clients now open `/v1/ws?sizes`. The node then says `small_frames` after its `hello`, and `large_frames`
once, ahead of its first frame of over 16 KiB. A connection that has the first word and not the second, and has sent no such frame itself, gets no grace of more than 8 s. Nor does its stall double a later grace.
A client counts its own frames, since a proxy may keep a frame from the node until it is whole. With a node of an earlier release, which says neither, the rule is as before.

`a_fifth_connection_in_a_row_to_one_address_that_falls_silent_is_left_within_ten_seconds` was an expected failure. Its node now says `small_frames`, as a real one does, and the demand holds for twenty connections.
The script "connections to one address that fail one after another" holds all four clients to it, and two more scripts demand the long grace for a large frame in either direction.
`a_client_that_asks_is_warned_once_ahead_of_the_first_large_frame` checks a real node. The reproduction `clients_slow_link` was not run again.

It costs two messages in the clients' protocol, which only a client that asks is sent. A link on which 16 KiB take more than 8 s, which is under 16 kbit/s, no longer gets a longer grace for frames of that size.

What remains is a connection that has carried a large frame and then fails, as the fifth in a row. It still gets 16 s. While that frame is crossing, a browser can't tell the two apart. Once it has crossed, it could, but that was not built.
