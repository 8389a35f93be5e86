# link-9: a large result never crossed a slow link

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** In Python and C#, a result of 700 KB at 50 KB/s had not come after 150 s and up to 30 connections.

**Cause.** A call whose answer was still crossing counted as lost after 6 s. Its node was suspected, a spare connection settled, and that reset the count of stalls by which a slow link is given longer.

**Fix.** These clients take no call for lost while its connection is silent, or, in C#, within a frame.

**Tests.** "a call is not taken for lost while its connection is silent, and may be bringing a large answer" in the clients' common suite; `link_result_never_crosses_a_slow_link` on real nodes.

**Cost.** None.
