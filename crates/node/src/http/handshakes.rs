//! Lets a crowd's TLS handshakes begin one after another, and spends nothing on those whose clients have given up.
//!
//! If all began as they came, each would wait behind all others at every one of its steps. Their clients would give up and dial
//! again, and the node would go on signing for sockets that nobody holds.
//!
//! An address that has asked for a health check has a queue of its own. So a crowd or a flood delays its next check by a few
//! handshakes, and does not get the node taken out of service. The proxies that share their connections have one together.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::logging::Throttle;
use crate::proxies::{Origin, preamble};

/// A handshake that has not begun by then would hardly end within the 5 s that Loom's clients allow a dial.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// So many addresses have their own queues. The first to ask keep them, since a flood's addresses could ask too.
const MAX_CHECKERS: usize = 64;
/// An address loses its queue to another once it has asked for no check for so long.
const CHECKER_LAPSES: Duration = Duration::from_secs(300);

pub(super) struct Handshakes {
    /// One for each thread. A turn never waits for its client, so a slow one keeps nobody out.
    turns: Arc<Semaphore>,
    /// As many, since all their clients come that way.
    proxies_turns: Arc<Semaphore>,
    /// Each with the time of its last health check.
    checkers: Mutex<HashMap<IpAddr, (Arc<Semaphore>, Instant)>>,
}

impl Handshakes {
    /// For the runtime on which it is called.
    pub(super) fn new() -> Self {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let turns = || Arc::new(Semaphore::new(threads));
        Self { turns: turns(), proxies_turns: turns(), checkers: Mutex::default() }
    }

    pub(super) fn note_health_check(&self, Origin { address: from, is_shared }: Origin) {
        if is_shared {
            return;
        }
        let (mut checkers, now) = (self.checkers.lock(), Instant::now());
        if let Some((_, asked_at)) = checkers.get_mut(&from) {
            *asked_at = now;
            return;
        }
        checkers.retain(|_, (_, asked_at)| now - *asked_at < CHECKER_LAPSES);
        if checkers.len() < MAX_CHECKERS {
            checkers.insert(from, (Arc::new(Semaphore::new(1)), now));
        }
    }

    /// Runs `handshake` once its client has spoken and its turn has come. None if it is stale by then.
    pub(super) async fn run<F: Future>(
        &self,
        socket: TcpStream,
        Origin { address: from, is_shared }: Origin,
        handshake: impl FnOnce(TcpStream) -> F,
    ) -> Option<F::Output> {
        // `readable` may return although nothing has come.
        let mut first = [0; preamble::SIGNATURE_BYTES];
        let length = socket.peek(&mut first).await.ok()?;
        if preamble::begins(&first[..length]) {
            log_unexpected_preamble(from);
            return None;
        }
        let common = if is_shared { &self.proxies_turns } else { &self.turns };
        let turns = self.checkers.lock().get(&from).filter(|_| !is_shared).map_or(common, |(own, _)| own).clone();
        let mut turn = Some(timeout(MAX_WAIT, turns.acquire()).await.ok()?);
        // The handshakes that are under way go first.
        tokio::task::yield_now().await;
        if has_hung_up(&socket) {
            return None;
        }
        // The first step has the key exchange and the signature.
        let mut handshake = pin!(handshake(socket));
        let step = |cx: &mut std::task::Context<'_>| {
            let _until_it_waits = turn.take();
            handshake.as_mut().poll(cx)
        };
        Some(poll_fn(step).await)
    }
}

fn log_unexpected_preamble(from: IpAddr) {
    static LINES: Throttle = Throttle::new();
    if let Some(skipped) = LINES.pass() {
        tracing::warn!(%from, skipped, "refused a PROXY preamble. If this is your proxy, set --proxies and --proxy-protocol");
    }
}

fn has_hung_up(socket: &TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    const HUNG_UP: PollFlags = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    const HUNG_UP: PollFlags = PollFlags::HUP;
    rustix::event::poll(&mut [PollFd::new(socket, HUNG_UP)], Some(&Timespec::default())) == Ok(1)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, Interest};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn clients_that_have_left_get_no_handshake_and_slow_ones_keep_nobody_out() {
        let (handshakes, listener) = (Handshakes::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let dial = async |hello: &[u8]| {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.write_all(hello).await.unwrap();
            (client, listener.accept().await.unwrap().0)
        };
        let (client, left) = dial(b"hello").await;
        drop(client);
        // The end can come late, as when another test's new process shares the socket for a moment.
        while !left.ready(Interest::READABLE).await.unwrap().is_read_closed() {
            tokio::task::yield_now().await;
        }
        assert_eq!(handshakes.run(left, address(1), async |_| ()).await, None);

        let ((_a, silent), (_b, slow), (_c, prompt)) = (dial(b"").await, dial(b"he").await, dial(b"hello").await);
        tokio::select! {
            biased;
            _ = handshakes.run(silent, address(1), async |_| ()) => panic!("it has said nothing"),
            _ = handshakes.run(slow, address(1), |_| std::future::pending::<()>()) => panic!("it never ends"),
            ran = handshakes.run(prompt, address(1), async |_| ()) => assert_eq!(ran, Some(())),
        }
    }

    fn address(number: u8) -> Origin {
        Origin { address: [127, 0, 0, number].into(), is_shared: false }
    }

    #[tokio::test]
    async fn the_first_addresses_to_check_health_pass_the_queue_of_all_others() {
        let (listener, handshakes) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Handshakes::new());
        (0..=u8::MAX).for_each(|number| handshakes.note_health_check(address(number)));
        let _taken_by_a_flood = handshakes.turns.acquire().await;
        for (number, expected) in [(0, Some(())), (u8::MAX, None)] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.write_all(b"hello").await.unwrap();
            let (socket, _) = listener.accept().await.unwrap();
            assert_eq!(handshakes.run(socket, address(number), async |_| ()).await, expected);
        }
    }
}
