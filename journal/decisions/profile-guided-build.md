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
  but `lld` then crashed on the next profile. So the command uses fat optimization.

**Measured**, once each, for 8 s on a virtual machine of 8 cores. Five nodes at 200,000 trades/s, with the check passing, took 19.5 µs an
event without the profile and 18.9 with it. That is far from full, where the prototype gained 11 to 16%; the gain when full is not measured.
