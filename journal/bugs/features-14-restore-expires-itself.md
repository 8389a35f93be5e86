# features-14: a restore expired its own calls

2027-01-02 · backup and restore · current

## How it showed

A cluster whose clock was ahead was backed up, and restored at a time whose calls it had forgotten.

| reproduction | before | after |
| --- | --- | --- |
| `features_restore_expires_itself` | fails: error: the restore stopped halfway, so start it again in a new cluster: refused (expired): the event was first sent longer ago than the retry window; its timer sleeps | fails: Restored / with 2 contexts, as of 2027-01-02T04:38:28Z.; its timer sleeps |

The restore now ends, and the check still fails, because it waits only 10 s for the timer. That timer was set by the clock that was 25 s ahead, and is not due
until then. With a wait of 40 s the check passes, after 22.7 s. Firing it sooner would break the promise that no timer is early.

## Cause

The first `IMPORT` adds the backup's expired dates to the shard's. They covered the present, and so the restore's later calls.

## Fix

An operator's `loom.restore.*` and `loom.enlist` are not held to the expired dates. They still expire by their age, so a duplicate can't outlive its record unless this cluster's clocks go back by the time that
it is late, which is a whole window. Other calls with those dates are still refused, which is the rest of features-14.

## Test

`a_restore_goes_on_when_its_backup_expires_the_present` in `crates/engine/src/retry_records/tests.rs`. It fails without the fix.

## Cost

None.

## A second opinion

The check was wrong: it asked for a timer up to 15 s before it was due. It now waits until the old cluster's clock would have reached the time of the backup, and the same 10 s from then.
Its control is unchanged. It passes with the fix, and at f884216 it still fails, with "the restore stopped halfway … refused (expired) …; its timer sleeps".

## Why the rest has no fix
`features_wrong_clock_later` still fails: when the true time reaches dates whose calls a shard has forgotten, new calls with those dates are `expired`.
No change to the nodes can end that in bounded space, with the calls that the protocol has.

1. Take a cluster whose clocks all agree. It applies calls with any set of ids, and a window later it may forget them. It can't tell whether its clocks are
   right or ahead, nor by how much, so it must act the same in both cases.
2. Now its clocks are set back, and the true time reaches those dates. A call comes with one of them. If its id is in the set, it is a late retry and must not be applied. If it is not,
   it is a new call from a client with a right clock, and must be. Nothing else in the two calls differs.
3. So the shard's state must tell the set from every other, which takes some bits for each client that it has ever had. By the first step it must keep
   those while its clocks are right too, and for ever, since the error may have any size. Its disk would then grow without bound under a steady load.

One of three promises has to give: that no event is applied twice, that space is bounded, or that a wrong clock does no later harm. Loom gives up the last, and
refuses with a clear error and no effect.

These would narrow it, and were reasoned but not built:

| option | what it leaves |
| --- | --- |
| A Bloom filter of the forgotten clients. | It fills in any busy cluster, and then refuses as now. It also refuses every client that has lived through the correction. Every cluster would pay for it in each sweep, move and backup. |
| Keep records for longer. | That is a longer retry window, which an operator can set. A clock that is wrong for that long does the same harm. |
| `hello` never goes back. | Clients would judge their tokens by a time that stays wrong, and one that uses its own right clock is still refused. |
| A call names the cluster's count of corrections. | It is a new protocol that every record and client must carry, and it helps no client that is written against this one. |

The argument was checked by a second model, and holds. It rests on two things that the protocol allows: an answered call may be sent again at any time, and a client may keep a right clock
that an earlier `hello` gave it. The second is why no choice of times in `hello` can steer every client past the forgotten dates.
