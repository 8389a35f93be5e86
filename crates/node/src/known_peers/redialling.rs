//! Lets one new link bring all the others back.
//!
//! During a cut, each dial waits for the kernel to repeat its first packet, which it does only after a second. The links would so
//! return one by one, and meanwhile a node would take calls that it can't pass on. A new link shows that the network has changed,
//! so every dial that has met only silence starts afresh. But where links come up all the time, as on a full network, one more
//! shows nothing, and fresh starts would only double the dials.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// No try is given up sooner, so links that keep breaking can't cause a storm of dials.
const MIN_TRY: Duration = Duration::from_millis(50);
/// After so many fresh starts a dial is left to end. Each try is given twice as long as the last, for a distant peer.
const MAX_RESTARTS: u32 = 3;
/// A link is news if none has come up for this long.
const QUIET: Duration = Duration::from_secs(1);

/// Tells a node's dials of its new links.
#[derive(Default)]
pub(crate) struct Redialling {
    news: Notify,
    last_link: Mutex<Option<Instant>>,
}

/// How far one try has come.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<AtomicBool>);

impl Progress {
    /// The peer has taken the connection, so the try is not given up.
    pub(crate) fn note_connection(&self) {
        self.0.store(true, Relaxed);
    }
}

impl Redialling {
    pub(crate) fn note_link(&self) {
        if self.last_link.lock().replace(Instant::now()).is_none_or(|last| last.elapsed() >= QUIET) {
            self.news.notify_waiters();
        }
    }

    /// Makes a try after `wait`, and starts afresh if a link comes up while that is unanswered.
    pub(crate) async fn dial<Try: Future>(
        &self,
        mut wait: Duration,
        make_try: impl Fn(Progress) -> Try,
    ) -> Try::Output {
        for restarts in 0..MAX_RESTARTS {
            let (progress, new_link) = (Progress::default(), self.news.notified());
            let tried = async {
                if !wait.is_zero() {
                    sleep(wait).await;
                }
                make_try(progress.clone()).await
            };
            let is_stale = async {
                sleep(MIN_TRY * (1 << restarts)).await;
                new_link.await;
                !progress.0.load(Relaxed)
            };
            tokio::select! {
                outcome = tried => return outcome,
                true = is_stale => wait = Duration::ZERO,
            }
        }
        make_try(Progress::default()).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many tries of half a second a dial makes, while so many links come up.
    async fn tries(links: u32, is_answered: bool) -> u32 {
        let (redialling, tries) = (Redialling::default(), Cell::new(0));
        let dial = redialling.dial(Duration::ZERO, |progress| {
            tries.set(tries.get() + 1);
            if is_answered {
                progress.note_connection();
            }
            sleep(Duration::from_millis(500))
        });
        let link = async {
            for _ in 0..links {
                sleep(Duration::from_millis(10)).await;
                redialling.note_link();
            }
        };
        tokio::join!(dial, link);
        tries.get()
    }

    #[tokio::test]
    async fn a_new_link_restarts_only_the_dials_that_are_unanswered_and_not_for_ever() {
        let (quiet, once, answered, often) =
            tokio::join!(tries(0, false), tries(1, false), tries(1, true), tries(150, false));
        assert_eq!((quiet, once, answered, often), (1, 2, 1, 2));
    }
}
