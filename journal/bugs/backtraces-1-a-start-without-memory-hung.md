# backtraces-1: a node that was short of memory hung in place of ending

2027-01-02 · nodes, moves and balancing · current

## How it showed
`a_start_without_threads_loses_nothing` never ended, once the program had grown a little. With `RUST_BACKTRACE=1`, a sweep of `ulimit -v` in steps of 8 MiB found 14 limits at which a start hung.

## Cause
The log's library panics when it can't start its threads. The standard library then looks up the backtrace's symbols under a lock, which takes tens of MB. If an allocation fails there, its
handler waits for that same lock. So the node neither served nor ended, and nothing restarted it.

## Fix
Under a limit on address space or data, a panic is logged with its message and place, and no backtrace. Without such a limit, Linux by default kills a process sooner than fail so small an allocation.

## Test
`a_start_without_memory_ends_though_backtraces_are_asked_for` makes that sweep. The older test is unchanged.

## Cost
No backtraces under `ulimit -v` or `ulimit -d`. A machine with `vm.overcommit_memory` 2 can still meet the hang, if `RUST_BACKTRACE` is set.

## A second opinion
This was only read. A handler's panic takes no backtrace, and the errors that end a node are printed without theirs, so no symbols are looked up. With `RUST_BACKTRACE`, each error still notes its frames under the same lock, but that takes only a few KB.
