//! Keeps the application's code from aborting the process before the watchdog has named it.
//!
//! A stack overflow, a failed allocation and a panic that can't unwind all end in `abort`, which raises SIGABRT on the
//! thread that is at fault. If that thread is in a handler, a try of a task or other [`Code`], the signal's handler notes this and
//! sleeps. The watchdog then poisons the culprit and restarts the node. Nothing is inferred from the end of a process, so
//! a kill or a loss of power blames no call. Nor does a SIGABRT from outside.
//!
//! A [`CodeProbe`] also shows the watchdog such code while it runs, in case it never returns.

#![expect(unsafe_code, reason = "no library lets a signal's handler have a stack of its own and hold its thread")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::num::NonZeroU64;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use loom_engine::HandlerProbe;
use parking_lot::Mutex;

/// For each thread that runs the application's code. Handlers call each other down the tree, and a task must be able to decode
/// whatever a handler could. Only what is touched takes memory.
pub(crate) const STACK_BYTES: usize = 64 << 20;
/// After an overflow, `abort` is called by the standard library's handler of SIGSEGV, whose own stack holds only one signal.
const SIGNAL_STACK_BYTES: usize = 256 << 10;
/// The thread may hold a lock that the watchdog needs, so after this long the abort takes its course.
const MAX_HOLD: Duration = Duration::from_secs(10);

/// The fingerprint of a task whose try has aborted, or zero.
static ABORTED_TASK: AtomicU64 = AtomicU64::new(0);

static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);

static ABORTED_CODE: OnceLock<FaultyCode> = OnceLock::new();

/// A run of an access rule, or of a view's code for one cell.
pub(crate) struct Code<'a> {
    pub(crate) is_view: bool,
    /// What the rule is for, or the cell's field.
    pub(crate) name: &'a str,
    pub(crate) input: [&'a [u8]; 4],
    /// The subject for which a rule is asked, if that is a player.
    pub(crate) player: Option<&'a [u8]>,
}

impl Code<'_> {
    pub(crate) fn fingerprint(&self) -> u64 {
        loom_engine::fingerprint_of([&[self.is_view.into()], self.name.as_bytes()].into_iter().chain(self.input))
    }
}

/// What has been noted of a [`Code`] that has aborted, or does not return.
pub(crate) struct FaultyCode {
    pub(crate) fingerprint: u64,
    pub(crate) player: Option<u64>,
    pub(crate) is_view: bool,
    /// Cut off, or filled up with spaces.
    name: [u8; 64],
}

impl FaultyCode {
    fn of(code: &Code<'_>) -> Self {
        let name = std::array::from_fn(|at| code.name.as_bytes().get(at).copied().unwrap_or(b' '));
        Self {
            fingerprint: code.fingerprint(),
            player: code.player.map(loom_engine::fingerprint_of_player),
            is_view: code.is_view,
            name,
        }
    }

    pub(crate) fn name(&self) -> String {
        String::from_utf8_lossy(self.name.trim_ascii_end()).into()
    }
}

/// Shows another thread which [`Code`] a lane is in.
#[derive(Default)]
pub(crate) struct CodeProbe(Mutex<ShownCode>);

#[derive(Default)]
struct ShownCode {
    run: u64,
    code: Option<*const Code<'static>>,
}

// SAFETY: a `Code` is `Sync`, and the pointer is only read through.
unsafe impl Send for ShownCode {}

impl CodeProbe {
    /// The run that is under way, if any: a number that differs from one to the next, and the size of its input.
    pub(crate) fn look(&self) -> Option<(u64, usize)> {
        self.read(|run, code| (run, code.input.iter().map(|part| part.len()).sum()))
    }

    /// The code of this run, unless the run has ended.
    pub(crate) fn culprit(&self, run: u64) -> Option<FaultyCode> {
        self.read(|its, code| (its == run).then(|| FaultyCode::of(code)))?
    }

    fn read<R>(&self, read: impl FnOnce(u64, &Code<'_>) -> R) -> Option<R> {
        let shown = self.0.lock();
        // SAFETY: `watch_code` borrows it until it has taken the pointer away, for which it needs this lock.
        shown.code.map(|code| read(shown.run, unsafe { &*code }))
    }

    #[inline]
    fn show(&self, code: Option<*const Code<'static>>) {
        let mut shown = self.0.lock();
        *shown = ShownCode { run: shown.run + 1, code };
    }
}

/// What a thread runs of the application's code.
#[derive(Clone, Copy)]
enum Work {
    Nothing,
    Handlers(&'static HandlerProbe),
    Task(u64),
    /// It is not copied, since hardly any is ever asked for.
    Code(*const Code<'static>),
}

thread_local! {
    // It has no destructor, so a signal's handler can read it.
    static WORK: Cell<Work> = const { Cell::new(Work::Nothing) };
    static CODE_PROBE: Cell<Option<&'static CodeProbe>> = const { Cell::new(None) };
    static SIGNAL_STACK: SignalStack = SignalStack::install();
}

/// Installs the signal's handler.
pub(crate) fn catch() {
    // SAFETY: all zeroes are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = hold as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        assert_eq!(libc::sigaction(libc::SIGABRT, &action, null_mut()), 0, "SIGABRT can be handled");
    }
}

/// Says that the calling thread runs handlers for as long as the process lasts, and where to see whether it is in one.
pub(crate) fn watch_handlers(probe: Arc<HandlerProbe>, code_probe: Arc<CodeProbe>) {
    SIGNAL_STACK.with(|_| ());
    let code_probe: &'static Arc<CodeProbe> = Box::leak(Box::new(code_probe));
    CODE_PROBE.set(Some(code_probe));
    let probe: &'static Arc<HandlerProbe> = Box::leak(Box::new(probe));
    WORK.set(Work::Handlers(probe));
}

/// Runs a part of a try of the task with this fingerprint.
pub(crate) fn watch_task<R>(fingerprint: u64, part: impl FnOnce() -> R) -> R {
    SIGNAL_STACK.with(|_| ());
    watch(Work::Task(fingerprint), part)
}

/// Runs `code` on a thread that [runs handlers](watch_handlers).
#[inline]
pub(crate) fn watch_code<R>(code: &Code<'_>, run: impl FnOnce() -> R) -> R {
    struct Hide(&'static CodeProbe);

    impl Drop for Hide {
        fn drop(&mut self) {
            self.0.show(None);
        }
    }

    let code = std::ptr::from_ref(code).cast();
    let _shown = CODE_PROBE.get().inspect(|probe| probe.show(Some(code))).map(Hide);
    watch(Work::Code(code), run)
}

#[inline]
fn watch<R>(work: Work, part: impl FnOnce() -> R) -> R {
    struct Restore(Work);

    impl Drop for Restore {
        fn drop(&mut self) {
            WORK.set(self.0);
        }
    }

    let _earlier = Restore(WORK.replace(work));
    part()
}

pub(crate) fn aborted_code() -> Option<&'static FaultyCode> {
    ABORTED_CODE.get()
}

/// The fingerprint of a task whose try has aborted, if any has.
pub(crate) fn aborted_task() -> Option<u64> {
    NonZeroU64::new(ABORTED_TASK.load(Relaxed)).map(NonZeroU64::get)
}

/// Whether a thread has aborted at a stack overflow.
pub(crate) fn has_overflowed() -> bool {
    HAS_OVERFLOWED.load(SeqCst)
}

/// That is where the standard library aborts after an overflow. A signal is blocked while it is being handled.
fn is_handling_sigsegv() -> bool {
    // SAFETY: all zeroes are a valid `sigset_t`, the mask is only read, and both calls are allowed in a signal's handler.
    unsafe {
        let mut blocked = std::mem::zeroed();
        libc::pthread_sigmask(libc::SIG_BLOCK, std::ptr::null(), &mut blocked);
        libc::sigismember(&blocked, libc::SIGSEGV) == 1
    }
}

/// It allocates nothing, and waits without a limit for no thread but one that is in this handler too.
extern "C" fn hold(_signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and that of a signal which a process has sent names that process.
    let is_own = unsafe { (*info).si_pid() == libc::getpid() };
    HAS_OVERFLOWED.fetch_or(is_handling_sigsegv(), SeqCst);
    let has_culprit = match WORK.get() {
        Work::Handlers(probe) if is_own => probe.note_abort(),
        Work::Task(fingerprint) if is_own => {
            ABORTED_TASK.store(fingerprint, Relaxed);
            true
        }
        Work::Code(code) if is_own => {
            // SAFETY: `watch_code` borrows it for as long as the pointer is there, further down this thread's stack.
            ABORTED_CODE.get_or_init(|| FaultyCode::of(unsafe { &*code }));
            true
        }
        _ => false,
    };
    if has_culprit {
        std::thread::sleep(MAX_HOLD);
    }
    crate::os::stdio::flush();
    // SAFETY: both calls are allowed in a signal's handler. The new signal ends the process when this one returns.
    unsafe {
        libc::signal(libc::SIGABRT, libc::SIG_DFL);
        libc::raise(libc::SIGABRT);
    }
}

/// The calling thread's stack for signals. Only what is touched takes memory.
struct SignalStack(Vec<u8>);

impl SignalStack {
    fn install() -> Self {
        let mut stack = Self(Vec::with_capacity(SIGNAL_STACK_BYTES));
        stack.register(0);
        stack
    }

    fn register(&mut self, flags: c_int) {
        let stack = libc::stack_t { ss_sp: self.0.as_mut_ptr().cast(), ss_size: SIGNAL_STACK_BYTES, ss_flags: flags };
        // SAFETY: nothing else uses this memory, and the thread gives it up before it is freed.
        let _keeps_the_small_one = unsafe { libc::sigaltstack(&stack, null_mut()) };
    }
}

impl Drop for SignalStack {
    fn drop(&mut self) {
        self.register(libc::SS_DISABLE);
    }
}
