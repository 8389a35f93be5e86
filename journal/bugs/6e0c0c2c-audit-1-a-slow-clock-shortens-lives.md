# audit-1: a slow clock ends records, tasks and bans early

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that tested wrong clocks on real nodes, and had written none of the code.

**How it showed.** Of three nodes one was down, and another restarted with a clock that was behind. Seconds later the third returned, and the clock was set right.
With an error of four days, a feed that keeps three lost its first 20 records, all confirmed. With two hours, a task whose deadline is an hour was parked, and an answered ban of an hour held at no node. That breaks P35, P147 and P154.

**Cause.** A node that has never seen most clocks agree takes the earlier of two. A timer's wait allows for the later clock. A feed's segments, a task's start and a ban's end are dated by the earlier one alone, so they are overdue once the time comes right.

**Options.** Dating everything by the later clock moves the harm to a fast one: a clock a year ahead would keep a feed's records for a year, and have a task tried long after the outside has forgotten its key.
Pulling dates in the future back to the present would mend that, but then a lone node that starts in 1970 would shorten every lifetime. Neither was built.

**Fix.** A lifetime keeps both dates while the clocks disagree, and ends once it has passed by both (`engine/src/lifetime.rs`). The later date is ignored while no clock has reached it. Timers already worked so.

| Lifetime | Now |
|---|---|
| a feed's segment, a task's deadline | Both dates. One wrong clock never shortens them, and at most doubles them. |
| a visit's grace, the reason of a dismissal | They are timers `after` a delay. They were set `at` a date. |
| a ban | Its record has one date. While the node only guesses the time, that is by the later clock. Once it knows, it shortens a ban that is too long, with the very next version. |
| forwarding addresses, a follow-up's chase | One date, by the later clock while the node guesses. |
| all that the sweep forgets: retry records, forwarding addresses, successions, ends of incarnations | The cutoff is the lowest reading of the last window of leadership. It was the oldest reading, which lay above what a slow clock had dated since. |
| outputs | They age by the shard's own clock, and needed nothing. |
| tokens | An expired token was accepted, as the tester suspected. Between two clocks that have never agreed, a token must be good by both. Otherwise it gets `unavailable`, since another node may know better. |

**Tests.** `chime_slow_clock_*` and `chime_fast_clock_lengthens_no_ban` on real nodes. Unit tests in `lifetime.rs`, `sweep.rs`, `ban_ends.rs` and `clocks.rs`. Visits and the chase have no test of their own.

**Cost.**
- **Availability.** A node can't tell which of two clocks is wrong. So one that has heard only one other since its start also turns good tokens away, if either clock is ahead by more than their remaining life. That lasts until a third is heard or the clock is set right. Before, those calls were served.
- **Format.** A task and a segment have an optional second date, within format 9. It is written only while clocks differ by over 2 s.
- A fast clock can keep a forwarding address longer by its error. So it can a ban, if its node stops before it learns the time. The list of bans shows that end, and the ban can be lifted.

A node that hears nobody still believes its own clock, as the guarantees say.
