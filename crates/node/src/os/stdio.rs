//! Stands between the process and the readers of its standard output and error, so that no thread ever waits for those.
//!
//! Each of the two descriptors is replaced by a pipe. One thread empties the pipe into a bounded queue, and drops the
//! lines that don't fit. Another writes the queue to the real descriptor, and is the only one that can be stuck there.
//! Since this happens below all libraries, it also covers panics, handlers' prints and an application's own logger.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::stdio::{dup2_stderr, dup2_stdout};

/// How much may wait for each reader: some 20,000 lines.
const QUEUE_BYTES: usize = 4 << 20;
/// How long a process that ends waits for its last words to be read.
const FLUSH_LIMIT: Duration = Duration::from_secs(1);
const STACK_BYTES: usize = 256 << 10;

pub(crate) static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

/// Standard output's, and standard error's.
static RELAYS: OnceLock<[&Relay; 2]> = OnceLock::new();

struct Relay {
    pipe: PipeReader,
    real: File,
    queue: Mutex<Queue>,
    filled: Condvar,
    /// Whether bytes may be on their way from the pipe to the queue.
    is_reading: AtomicBool,
    /// The bytes in the queue, and those that are being written.
    unwritten: AtomicUsize,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    /// What is being done with the line whose end has not come.
    line: Line,
    /// The lines that the log has not been told of.
    dropped: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Line {
    #[default]
    Ended,
    Kept,
    Dropped,
}

/// Lasts until the process ends.
pub(crate) fn start() -> io::Result<()> {
    extern "C" fn at_exit() {
        flush();
    }
    if RELAYS.get().is_some() {
        return Ok(());
    }
    let ((output, to_output), (error, to_error)) = (io::pipe()?, io::pipe()?);
    let relays = [Relay::start(output, io::stdout().as_fd())?, Relay::start(error, io::stderr().as_fd())?];
    RELAYS.get_or_init(|| relays);
    // SAFETY: the function is valid for as long as the process, and does not unwind.
    #[expect(unsafe_code, reason = "the standard library has no hook for the end of the process")]
    unsafe {
        libc::atexit(at_exit)
    };
    dup2_stdout(to_output)?;
    Ok(dup2_stderr(to_error)?)
}

/// Waits until all that has been printed is out, or its reader seems stuck. It takes no lock, so a signal's handler may call it.
pub(crate) fn flush() {
    let began = Instant::now();
    while RELAYS.get().into_iter().flatten().any(|relay| !relay.is_empty()) && began.elapsed() < FLUSH_LIMIT {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Puts the real descriptors back, for a program that is about to replace this one.
pub(crate) fn stop() -> io::Result<()> {
    flush();
    let Some([output, error]) = RELAYS.get() else { return Ok(()) };
    dup2_stdout(&output.real)?;
    Ok(dup2_stderr(&error.real)?)
}

impl Relay {
    fn start(pipe: PipeReader, real: BorrowedFd<'_>) -> io::Result<&'static Self> {
        let (queue, filled, is_reading, unwritten) = Default::default();
        let real = real.try_clone_to_owned()?.into();
        let relay: &Self = Box::leak(Box::new(Self { pipe, real, queue, filled, is_reading, unwritten }));
        let thread = |name: &str| thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
        thread("log-reader").spawn(|| relay.read())?;
        thread("log-writer").spawn(|| relay.write())?;
        Ok(relay)
    }

    /// The places are looked at in the order in which bytes pass them, so none slips by.
    fn is_empty(&self) -> bool {
        rustix::io::ioctl_fionread(&self.pipe) == Ok(0)
            && !self.is_reading.load(SeqCst)
            && self.unwritten.load(SeqCst) == 0
    }

    fn read(&self) {
        let mut chunk = vec![0; 64 << 10];
        loop {
            self.is_reading.store(false, SeqCst);
            if poll(&mut [PollFd::new(&self.pipe, PollFlags::IN)], None).is_err() {
                continue;
            }
            self.is_reading.store(true, SeqCst);
            match (&self.pipe).read(&mut chunk) {
                Ok(0) => return self.is_reading.store(false, SeqCst),
                Ok(length) => {
                    let mut queue = self.queue.lock();
                    let space = QUEUE_BYTES.saturating_sub(self.unwritten.load(SeqCst));
                    self.unwritten.fetch_add(queue.add(&chunk[..length], space), SeqCst);
                    self.filled.notify_one();
                }
                Err(_interrupted) => {}
            }
        }
    }

    fn write(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.filled.wait_while(&mut queue, |queue| queue.bytes.is_empty());
            let bytes = std::mem::take(&mut queue.bytes);
            drop(queue);
            // One write for each line keeps it whole where several processes share a pipe.
            let mut failed = 0;
            for line in bytes.split_inclusive(|&byte| byte == b'\n') {
                failed += u64::from(self.write_line(line).is_err());
                self.unwritten.fetch_sub(line.len(), SeqCst);
            }
            DROPPED_LINES.fetch_add(failed, Relaxed);
            let mut queue = self.queue.lock();
            queue.dropped += failed;
            // A complaint while writes fail would fail too, and call for the next.
            if failed == 0 && queue.dropped > 0 {
                let lines = std::mem::take(&mut queue.dropped);
                drop(queue);
                tracing::warn!(lines, "dropped lines of output, since their reader did not take them");
            }
        }
    }

    /// The descriptor may be one that does not block, as some supervisors make it.
    fn write_line(&self, mut line: &[u8]) -> io::Result<()> {
        while !line.is_empty() {
            match (&self.real).write(line) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(length) => line = &line[length..],
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    let _tried_again = poll(&mut [PollFd::new(&self.real, PollFlags::OUT)], None);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Queue {
    /// Keeps the lines that fit in `space`, and returns how many bytes that added. A line that stops fitting is cut off.
    fn add(&mut self, chunk: &[u8], space: usize) -> usize {
        let before = self.bytes.len();
        for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
            if self.line != Line::Dropped && self.bytes.len() - before + piece.len() <= space {
                self.bytes.extend_from_slice(piece);
                self.line = Line::Kept;
            } else if self.line != Line::Dropped {
                self.bytes.extend((self.line == Line::Kept).then_some(b'\n'));
                self.line = Line::Dropped;
                self.dropped += 1;
                DROPPED_LINES.fetch_add(1, Relaxed);
            }
            if piece.ends_with(b"\n") {
                self.line = Line::Ended;
            }
        }
        self.bytes.len() - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_dropped_whole_or_cut_off_and_never_joined() {
        let mut queue = Queue::default();
        assert_eq!(queue.add(b"one\ntoo long\ntw", 6), 6);
        assert_eq!(queue.add(b"o\nthr", 0), 1);
        assert_eq!(queue.add(b"ee\nfour\n", 100), 5);
        assert_eq!((&queue.bytes[..], queue.dropped), (&b"one\ntw\nfour\n"[..], 3));
    }
}
