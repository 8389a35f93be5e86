# Three leads: a caller's audience, a mirror beyond the limit, and late timers in the checker

2027-01-10 · clients · current

**Who found them.** Models that read the code. [They were leads](../runs/2027-01-09-leads-that-nobody-has-followed.md) without a check. Each now has one that failed before its fix.

## A mirror resumed across roles

**Cause.** A client told callers apart by a token's issuer, subject and role. A node may take the role from the audience. With a token for another audience, a client kept fields that it might no longer see, and repeated calls as another caller.

**Fix.** All four clients also compare `aud`, `azp` and `client_id`. They can't know an `audience-claim` with another name, so a node refuses entries of one issuer that would give such tokens different subjects or roles.

**Tests.** The three scripts "… which may have another role", which failed in all four clients.

## A mirror that followed its context got `forbidden`

**Cause.** [Resumed mirrors may pass a connection's limit](6e0c0c2c-wire-2-subscriptions-meet.md), but a node knew them only by `from`. A mirror that follows `moved_to` has no stamp for its new path.

**Fix.** The node takes `identity` as the same sign. The first guess was that clients should count their mirrors for each connection. That needs four changes, and fails a client that keeps one connection.

**Tests.** `a_mirror_that_goes_on_without_a_stamp_may_pass_the_limit_too`.

## The simulator's checker allowed no late timer

**Cause.** The guarantees let a timer be late if most of the clocks that its node heard were ahead. The faults can bring that about, and [a seed once failed so](6e0c0c2c-k10-comparing-images.md).

**Fix.** The simulator notes, from the packets that it delivers and the true clocks, when two or more clocks that were over 10 s ahead were a majority of those that some machine had heard in the last 10 s. Only a grove's timers that are set or repeated then, or within 5 s, need not fire.
Excusing every timer while two clocks are wrong would have been shorter, but would hide a node that believes two clocks of five.

**Tests.** `the_checker_excuses_a_late_timer_only_if_fast_clocks_outvoted_the_others`, which also shows that a late timer still fails beside two fast clocks of five.
