# A profile-guided build, by one command

2027-01-01 · testing and measuring · current

**The problem.** A process writes its profile when it exits, and the runner and the tests kill their nodes.

**Options.** Stopping nodes gently works only for training that Loom controls. Having a node write its profile on a timer needs `unsafe`, and
a call that exists only in one kind of build. Chosen: LLVM's continuous mode, in which the counters live in a mapped file. Its price is that
indirect calls are not profiled, which was not measured.

**What failed.**

- Every file was "truncated", because continuous mode leaves out the records of indirect calls that its header promises. `-disable-vp` mends that.
- The counting build took 78 to 118 µs an event, and the trade benchmark collapsed. Threads share the counters, so training now uses few
  of them, and bounds the open calls.
- Rust 1.95 crashed in its thin link-time optimization, on a dangling global, each time with that profile. Turning off several
  optimizations did not help, and the cause was not found. Fat optimization worked, in 354 s, and so did leaving the thin one to `lld`, in 77 s,
  but `lld` then crashed on the next profile. So the command used fat optimization, until the cause was found.

**Measured**, once each, for 8 s on a virtual machine of 8 cores. Five nodes at 200,000 trades/s, with the check passing, took 19.5 µs an
event without the profile and 18.9 with it. That is far from full, where the prototype gained 11 to 16%; the gain when full is not measured.

## The crash's cause, 2027-01-08

**The problem.** With fat optimization the command had never finished on Emberfall: one link took over ten minutes. The 3% above came from a profile that matched no function.
With thin optimization each build takes under two minutes, and the second crashed as before.

**Wrong guesses.** The crash was in the printing of machine code, so the suspects were code that is optimized for size, and relative lookup tables. `-pgso=false` changed nothing.
Each unit whose object file was unfinished compiled alone without a fault, even under Valgrind. The guilty unit was not among them, because the compiler had crashed while saving it.

**The cause.** `-Zverify-llvm-ir` showed a call, with the arguments 488 and 4, of a function that was no longer in its module. That unit had imported the body of `__rust_alloc_zeroed`, and only declared `__rust_alloc`.
The likely order, which was not traced in LLVM, is this: the inliner inlines the body everywhere and marks it for deletion, and then the elimination of dead stores merges an allocation and a `memset` into a new call of it.

| option | result |
| --- | --- |
| fat optimization | over ten minutes for a link. What it gains over thin was not measured |
| no optimization across crates | not tried: it would give up what the ordinary release build has |
| **forbid inlining `__rust_alloc_zeroed`** | the profile that had crashed four links of four now builds |

The function's full name depends on the compiler, so the command reads it from the profile. Both builds now use the project's own release profile.

**The check of the profile.** With `-pgo-warn-missing-function`, the matching build warned of no function, and one with another mangling of 1,696. The command does not use those warnings, since a second program that the training never ran would raise them too.
It still looks for the busiest functions' names, but now leaves out the allocator's, which are the same in every build.

**Measured** once, side by side, with five nodes on two cores that were offered too many trades: 186,000/s at 10.7 µs with neither a profile nor link-time optimization, and 233,000/s at 8.6 µs with both.
