//! Races the addresses of a name, and says why none has answered.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Order, Resolver, Unresolved};

/// How long an address has to take a connection, before the next is dialled beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// The same for one that has taken it, and is shaking hands. Both addresses may lead to one node.
const HEAD_START_ONCE_CONNECTED: Duration = Duration::from_secs(1);

/// Why one address of a name has failed.
#[derive(Debug, thiserror::Error)]
pub enum Fault<E> {
    /// It took no connection.
    #[error("{0}")]
    Connect(io::Error),
    /// It took one, and then the handshake failed.
    #[error("{0}")]
    Handshake(E),
}

impl<E> Fault<E> {
    /// Whether a machine has answered that nothing listens there.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Connect(error) if error.kind() == ErrorKind::ConnectionRefused)
    }
}

/// Why a `host:port` can't be reached.
#[derive(Debug)]
pub struct Unreachable<E> {
    /// What is wrong with its name, if anything.
    pub name: Option<Unresolved>,
    /// What is wrong with each of its addresses.
    pub faults: Vec<(SocketAddr, Fault<E>)>,
    is_literal: bool,
    worked: Option<SocketAddr>,
}

impl<E> Unreachable<E> {
    /// Whether nothing listens at the address that last worked or, if none has, at one of them.
    pub fn is_refusal(&self) -> bool {
        self.faults.iter().any(|(at, fault)| fault.is_refusal() && self.worked.is_none_or(|worked| worked == *at))
    }
}

impl<E: fmt::Display> fmt::Display for Unreachable<E> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(at, fault): &(SocketAddr, Fault<E>)| {
            if self.is_literal { fault.to_string() } else { format!("at {at}: {fault}") }
        };
        let parts: Vec<_> = self.name.iter().map(ToString::to_string).chain(self.faults.iter().map(describe)).collect();
        f.write_str(&parts.join(", and "))
    }
}

impl<E: fmt::Debug + fmt::Display> std::error::Error for Unreachable<E> {}

impl Resolver {
    /// Connects to the addresses of a `host:port` in a race, and returns the result of the first handshake that succeeds.
    ///
    /// Each address has `connect_limit` to take a connection. The handshake must have a limit of its own.
    pub async fn dial<T, E, Handshake: Future<Output = Result<T, E>>>(
        &self,
        address: &str,
        connect_limit: Duration,
        shake_hands: impl Fn(TcpStream) -> Handshake,
    ) -> Result<T, Unreachable<E>> {
        self.dial_in(Order::AsBefore, address, connect_limit, shake_hands).await
    }

    /// The same, with a choice of the address that gets the head start.
    pub async fn dial_in<T, E, Handshake: Future<Output = Result<T, E>>>(
        &self,
        order: Order,
        address: &str,
        connect_limit: Duration,
        shake_hands: impl Fn(TcpStream) -> Handshake,
    ) -> Result<T, Unreachable<E>> {
        let is_literal = address.parse::<SocketAddr>().is_ok();
        let mut failure = Unreachable { name: None, faults: Vec::new(), is_literal, worked: None };
        let candidates = match self.candidates(address, order).await {
            Ok(candidates) => candidates,
            Err(unresolved) => return Err(Unreachable { name: Some(unresolved), ..failure }),
        };
        (failure.name, failure.worked) = (candidates.doubt, candidates.worked);

        let (handshakes, shake_hands) = (&AtomicUsize::new(0), &shake_hands);
        let attempt = |at: SocketAddr| async move {
            self.note_dial(address, at);
            let socket = match connect(at, connect_limit).await {
                Ok(socket) => socket,
                Err(error) => return (at, Err(Fault::Connect(error))),
            };
            handshakes.fetch_add(1, Relaxed);
            let outcome = shake_hands(socket).await;
            handshakes.fetch_sub(1, Relaxed);
            (at, outcome.map_err(Fault::Handshake))
        };
        let (mut untried, mut attempts) = (candidates.addresses.into_iter(), FuturesUnordered::new());
        loop {
            attempts.extend(untried.next().map(attempt));
            let began = Instant::now();
            let head_start = async {
                sleep_until(began + HEAD_START).await;
                if handshakes.load(Relaxed) > 0 {
                    sleep_until(began + HEAD_START_ONCE_CONNECTED).await;
                }
            };
            tokio::select! {
                biased;
                ended = attempts.next() => match ended {
                    Some((at, Ok(opened))) => {
                        self.note_success(address, at);
                        return Ok(opened);
                    }
                    Some((at, Err(_))) if candidates.guess == Some(at) => {}
                    Some((at, Err(fault))) => failure.faults.push((at, fault)),
                    None => return Err(failure),
                },
                () = head_start, if untried.len() > 0 => {}
            }
        }
    }
}

/// Opens a TCP connection to one address, which sends small writes at once.
pub async fn connect(address: SocketAddr, limit: Duration) -> io::Result<TcpStream> {
    let silence =
        |_| io::Error::new(ErrorKind::TimedOut, "no answer came: the machine is down, or packets are dropped");
    let socket = timeout(limit, TcpStream::connect(address)).await.map_err(silence)??;
    // Dialling a closed port of this machine now and then connects a socket to itself.
    if socket.local_addr().is_ok_and(|local| local == address) {
        socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    socket.set_nodelay(true)?;
    Ok(socket)
}
