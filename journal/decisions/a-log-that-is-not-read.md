# A log that is not read

2027-01-08 · operations · current

## The problem

The log was written on the thread that had something to say. With the collector's pipe full, one follower's death made the four other
nodes log `a link broke`, and all four froze until the pipe was read again, 30 s later.

## Options

| option | verdict |
| --- | --- |
| A bounded queue behind the logger | It misses a panic's report, a handler's `println!`, the last error, and an application's own logger. Not built. |
| Making the descriptors non-blocking | The flag is shared with the supervisor, `println!` panics on it, and it does nothing for a file on a stuck disk. Not built. |
| Replacing both descriptors by pipes that a thread always empties | Chosen: `crates/node/src/os/stdio.rs`. In the same accident the next call took under 0.1 s. |

The price is that output leaves a moment later, so each way of ending must wait for it: `exit`, an abort, and the watchdog's `exec`.
Each waits at most a second. A SIGKILL loses what is still queued.

## Tests

Both tests of `testing/system/tests/node/stalled_log.rs` fail when the relay is not started.

## An attempt to break it

A model that wrote none of this looked for lost last words on a loaded machine. The error of 40 failed starts, a handler's panic, and the reports of a stack overflow
and of a failed allocation all reached the log. A handler that hangs while it holds the lock of standard error still keeps the watchdog's line out.
