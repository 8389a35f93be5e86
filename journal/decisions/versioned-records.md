# Versioned records, and one place for old forms

2027-01-10 · formats · current

## The problem
Records grew by tails, which readers told apart by whether decoding failed. A task had three shapes, and a follow-up five. About 45 reads took a cell that they could not decode for an absent one:
a timer was dropped from the index, and a succession that could not be read let a follow-up through to a namesake. Five lists in five files said what each kind of cell needs.

## The design
- **A record** is one struct behind a version byte, with nothing after it. [`Records`](../../crates/layout/src/records.rs) is how the engine reads a page, and it can't return "absent" for a bad cell without noting the damage. The engine then seals nothing more.
- **One table** has a row for each kind of cell: its key, its value, and whether it is backed up, derived, indexed, swept or put to sleep by a restore.
- **Cells are checked at the two doors** through which foreign bytes come, a backup and a parcel. So no caller can stop a shard with a bad cell.
- **A shard names its form.** If that is missing, its leader runs [`Upgrade`](../../crates/upgrade/src/shard.rs) in place of an engine, and proposes its batches like any others. Each has the cursor, which may lie within a page.
  Intents and the remainders of moves hold writes, so their cells are converted too. The sums that count bytes are added up anew, and a pristine root's digest is kept true.
- **Backups and stopped disks** pass through the same function, in the command.

## Options
| option | verdict |
| --- | --- |
| Convert a page when it is first loaded | No wait at the upgrade. But an old cell does not show that it is old, so each page would need a mark, and moves, exports and the engine would know two forms for ever. |
| Convert each disk by itself | Replicas would differ, and a snapshot could mix the forms. |
| Convert backups at the nodes | The command reads cells too, to judge a restore before it begins. It would have needed the same code. |
| Return an error from each read | Tried on paper. Some 60 functions would pass it on, within handlers too, only to set one flag. |
| Check a whole page when it is loaded | One place, but a failover would decode every timer and follow-up before it serves. |
| Stop the upgrade at any cell that can't be read | Earlier releases took such timers, tasks and follow-ups from a forged backup or parcel, and promised that they harm only themselves. So those are kept: as a timer that never fires, a parked task or a dead letter. Any other stops the upgrade. |

## What it gains, and costs
The engine has about 940 lines fewer. `layout` has 1,150 more, most of them moved, and `upgrade` has 700 besides its tests. So the whole grew. A record is one to four bytes longer, and a task up to eight.

Three nodes of 7a0581c4 stored 10,000 each of follow-ups, dead letters and tasks, and 20,000 timers, on one shard. They were upgraded with `--pending-mib 1`, and a leader was killed within 80 ms of beginning to convert, eight times.
Every follow-up, task and due timer then ran exactly once, and all letters were there. That was one run, with a debug build. 200 fresh seeds with `--backups` passed, in which 1,371 backups were restored and judged.

## Wrong guesses
- Pages that a standby has built ahead seemed to need dropping after an upgrade. The replica already withdraws each page that its term writes.
- A conversion seemed to map one cell to one. An old list of forwarding addresses becomes several cells with later keys, which a cursor would meet again. So that kind is never divided between batches.

## Left
- The shard's small tables, such as its totals, map and intents, have no version of their own. The shard's form stands for them, and they were never read as absent.
- An upgrade can't invent what was never stored. So the engine still has values for "not known": a sender, a date of sending, a journey, and a visit's ticket that names no context.
- The root shard takes over bans from its members' directories in the lane, since that needs the network.
- Timers, follow-ups, tasks and dead letters still each store their caller and a restore's mark in their own way, and an address still has three histories. Both changes are now a new version of some records and a conversion.
- The simulator has no writer of old pages. The cursor is tested on a store in memory, with a failure after every batch.
