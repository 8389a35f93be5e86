//! Marks the part of a benchmark that `cargo xtask instructions` counts.

const START_INSTRUMENTATION: u64 = 0x4354_0004;
const STOP_INSTRUMENTATION: u64 = 0x4354_0005;

/// Has Callgrind count `work`, which returns how many events it has run. A program may do this once.
pub(crate) fn count(work: impl FnOnce() -> u64) -> u64 {
    ask_valgrind(START_INSTRUMENTATION);
    let events = work();
    ask_valgrind(STOP_INSTRUMENTATION);
    println!("counted {events} events");
    events
}

/// Outside Valgrind it does nothing.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "Valgrind listens for this sequence of instructions")]
fn ask_valgrind(request: u64) {
    let words = [request, 0, 0, 0, 0, 0];
    // SAFETY: the rotations add up to two whole turns, and the exchange is of a register with itself.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") words.as_ptr(), inout("rdx") 0_u64 => _, out("rdi") _,
        );
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn ask_valgrind(_request: u64) {}
