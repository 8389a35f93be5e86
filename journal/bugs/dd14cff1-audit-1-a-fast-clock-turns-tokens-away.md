# A fast clock got good tokens turned away

2027-01-09 · access · current

**Who found it.** The model that fixed [audit-1](6e0c0c2c-audit-1-a-slow-clock-shortens-lives.md), as the cost of that fix.

**How it showed.** Of three nodes one was down, and another restarted with its clock a day ahead. It answered `unavailable` to every token with less than a day to live, an operator's too.

**Cause.** A node that hears one other can't tell its own fast clock from the other's slow one, so it wants a token to be good by both. The other knew better, since it had seen the clocks agree and had counted on since. It had no way to say so.

**Fix.** A node whose time is confirmed tells it, once a second, to each peer whose clock is 2 s or more ahead. That peer then disputes only the tokens that have expired by this time. A node that has followed a step of its own clock while it was alone tells nobody.
A flag in every packet's header would have done too, at a cost to every packet. It was not built.

**What stays.** If both nodes have restarted, neither knows. Clocks that show noon and one o'clock look the same whichever is right, and a token that ends between them is good in one case only. To take it would bring audit-1 back.

**Tests.** `chime_fast_clock_turns_good_tokens_away` on real nodes, and two in `clocks.rs`. `chime_two_new_nodes_turn_good_tokens_away` is expected to fail.
`chime_slow_clock_admits_an_expired_token` waited for a call to get 503, which a change of leader also gives. Its verdict could then come before the node had compared clocks. It now waits on a request that needs no shard.

**Cost.** A new message between nodes, which is not sent while clocks agree. Good tokens can still be put off for about a second after the restart.
