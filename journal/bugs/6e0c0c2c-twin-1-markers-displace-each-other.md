# twin-1: a restless sender's follow-ups waited for timeouts

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
The fix for [record-11](6e0c0c2c-record-11-order-through-a-change-of-owner.md) caused it, so no release has it. The simulator's seed 7000000058 with `--backups` failed: "after a restore, /camp:1/wagon:0/rider:3 never gets done".
A model gave the restored world more time, in a debugger. Three builds that failed with 2 s and 3 s passed with 60 s, so the follow-ups were slow, and not stuck.

On real nodes, a follow-up that was sent after seven changes of owner came 530 to 590 ms after the one before it. After one change it took 23 to 42 ms (`twin_restless_sender`).

## Cause
A context leaves a marker at each address through which it passes, and all of those wait for the same follow-up. The old address remembered only one waiter for each follow-up.
The others got no answer until they asked again, after 0.5 s or more. What stood behind them waited too, so the delays added up.

## Fix
The address remembers every marker that waits, and answers them all.

## Test
`namesakes::a_restless_senders_follow_ups_wait_for_no_timeout`, among the API's tests. The seed is no test of it, since it takes another course whenever a packet changes.

## Cost
Some memory for each marker that waits.
