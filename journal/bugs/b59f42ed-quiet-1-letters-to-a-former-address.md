# quiet-1: follow-ups to a former address paid a namesake once the forwarding address had expired

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `x` changed owner, and an event then sent 1,000 coins to its old address. The forwarding address expired while they were under way, and a namesake got about 800.

**The cause.** The succession was dated by the departure, though the address had stood for `x` until the forwarding address was dropped.

**The fix.** The coins are bound to the id in the forwarding address when they are sent. Those that find no way come back. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `late_letters_to_a_former_address_pay_a_namesake`.
