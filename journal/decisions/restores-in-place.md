# Restores in place: run again within, hold at the border

2027-01-09 · backups · current

## The problem
A subtree that is restored into the world it was deleted from goes back in time, and that world does not. Its timers [paid outsiders again](../bugs/6e0c0c2c-restore-4-timers-act-outside-again.md),
[dead letters paid twice](../bugs/6e0c0c2c-restore-3-K22-dead-letters-pay-twice.md), and [contexts were doubled](../bugs/6e0c0c2c-restore-5-context-exists-twice.md).

## The options for timers
| | why not, or why |
| --- | --- |
| Name the overdue timers, and ask | Nearly every subtree has some, so the answer would always be yes. |
| Turn them all into dead letters | Most act only within the subtree, where their first run is undone. The operator could not tell those from the others. |
| Hold all that the subtree sends for a while | It would also hold new payments of clients, and a chain of timers outlasts any while. |
| **Mark the work, and pass the mark on to what it causes** | The subtree mends itself, and just what would cross its border waits for the operator. Chosen. |

The mark says how much of the undone time was left when the work first ran. A timer that it sets inherits the rest, so one that is due after the undone time is new work.
That time ends at the restore. A timer is spared if it was due after its deletion, and the address still knows when that was. So more may be held than had really run, but nothing is dropped.

A restore is in place if the file is of this cluster, or if the root's list of sources overlaps the subtree. A fork is known by its shards.

## One rule for every restore
The marks were first given case by case, and testers found tasks, upgrades, facts and calls to other shards without them. The rule now has three parts, each with one place in the code.

- **Every restore has a border.** In place it is the subtree's. Otherwise it is the world's, which only tasks cross.
- **All that is pending gets a mark.** Every restored cell passes `Run::marked`, and a due upgrade gets a cell of its own.
- **A marked run marks all that it leaves pending,** Loom's own follow-ups too, and what would cross the border waits for `--even-if-applied`.

Outside a restore in place, a chain of timers at first kept its mark for an hour at most, so that a ticking timer in a year-old backup would not park its tasks for a year. [That bound has gone](a-restore-assumes-the-worst.md).

## What can't be done
Clients' events since the backup are on no disk, so what they paid across the border can't be listed or undone. The manual says so.
