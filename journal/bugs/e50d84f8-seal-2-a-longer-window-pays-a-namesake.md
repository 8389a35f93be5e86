# seal-2: A longer retry window lets a dead letter reach a namesake

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, by reading [the last fix of record-3](d23c3c46-record-3-an-address-that-has-forgotten.md), and then on a real node.

**How it showed.** With `--retry-window 2`, a follow-up of 7 coins became a dead letter, since its receiver was deleted before it came. Four minutes later the node restarted with the default window, and a new context got the name. A retry paid it the coins. With the window left alone it got nothing.

**Cause.** `Incarnations::begin` takes the window at the namesake's arrival for how long the address remembers. The address had forgotten by the earlier, shorter one.

**Fix.** Open, and not attempted. What would mend [seal-1](e50d84f8-seal-1-a-restored-letter-pays-a-namesake.md) should mend this too.

**Tests.** `seal_longer_window_pays_a_namesake`, expected to fail.

**Cost.** None yet.

**Since then.** What was left open here has ended with [a rule for all such letters](../decisions/letters-are-not-aimed-by-a-guess.md).
