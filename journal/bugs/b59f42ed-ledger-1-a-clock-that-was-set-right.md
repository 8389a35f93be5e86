# ledger-1: a follow-up paid a namesake after its sender's clock was set right

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A second after a clock had been stepped back, an event sent 1,500 coins to `x`. 200 ms after its reply a namesake came, and got about 1,400.

**The cause.** A sending was dated by an upper bound of the time, and the change by the likeliest time.

**The fix.** The id is known before the reply leaves. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `ledger_namesake_after_a_clock_is_set_right`.
