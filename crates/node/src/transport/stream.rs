//! A connection while the acceptor serves it: asynchronous, with or without TLS. It ends up as a lane's [`Socket`].

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Sleep, sleep};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::limits::ByteMeter;
use crate::logging::Throttle;
use crate::transport::socket::Socket;

pub(crate) type Stream = Either<Tcp, Box<TlsStream<Tcp>>>;

/// A TCP connection, which is read only as its meter allows, if it has one.
pub(crate) struct Tcp {
    socket: TcpStream,
    meter: Option<Arc<ByteMeter>>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Tcp {
    fn count_if_full(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let (Poll::Pending, Some(meter)) = (&written, &self.meter) {
            meter.note_unsent()?;
        }
        written
    }
}

impl AsyncRead for Tcp {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        if let Some(meter) = &self.meter {
            let wait = meter.count(buffer.filled().len() - before).inspect_err(|_| buffer.set_filled(before))?;
            self.pause = (!wait.is_zero()).then(|| Box::pin(sleep(wait)));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(cx, bytes);
        self.count_if_full(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, slices);
        self.count_if_full(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// The next connection to a port. A failure is mostly a lack of file descriptors, which passes.
pub(crate) async fn next_connection(listener: &TcpListener) -> (TcpStream, std::net::IpAddr) {
    static FAILURES: Throttle = Throttle::new();
    loop {
        match listener.accept().await {
            Ok((socket, from)) => return (socket, from.ip().to_canonical()),
            Err(error) => {
                if let Some(skipped) = FAILURES.pass() {
                    tracing::warn!(%error, skipped, "can't accept a connection");
                }
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        }
    }
}

pub(crate) async fn accept(
    socket: TcpStream,
    tls: Option<&Arc<ServerConfig>>,
    meter: Option<Arc<ByteMeter>>,
) -> io::Result<Stream> {
    let socket = Tcp { socket, meter, pause: None };
    let Some(config) = tls else { return Ok(Either::Left(socket)) };
    Ok(Either::Right(Box::new(TlsAcceptor::from(config.clone()).accept(socket).await?.into())))
}

pub(crate) async fn connect(socket: TcpStream, tls: Option<&Arc<ClientConfig>>) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    let socket = Tcp { socket, meter: None, pause: None };
    let Some(config) = tls else { return Ok(Either::Left(socket)) };
    let name = ServerName::try_from(loom_keys::NODE_NAME).map_err(io::Error::other)?;
    Ok(Either::Right(Box::new(TlsConnector::from(config.clone()).connect(name, socket).await?.into())))
}

/// Takes a connection out of the acceptor's runtime, with whatever its TLS session has buffered.
pub(crate) fn into_socket(stream: Stream) -> io::Result<Socket> {
    let (Tcp { socket, .. }, tls) = match stream {
        Either::Left(socket) => (socket, None),
        Either::Right(secured) => match *secured {
            TlsStream::Client(client) => {
                let (socket, session) = client.into_inner();
                (socket, Some(session.into()))
            }
            TlsStream::Server(server) => {
                let (socket, session) = server.into_inner();
                (socket, Some(session.into()))
            }
        },
    };
    Ok(Socket::new(socket.into_std()?, tls))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::limits::{ConnectionLimits, Limits, Quota};

    /// Writes to a connection that is not read, and whose address may take less than the buffer of TLS.
    #[tokio::test]
    async fn responses_that_a_stranger_does_not_read_count_against_its_address() {
        let limits = ConnectionLimits::new(Limits {
            client_connections: 1,
            peer_handshakes: 0,
            strangers_bytes: usize::MAX,
            address: Quota { memory_bytes: 32 << 10, ..Quota::UNLIMITED },
            player: Quota::UNLIMITED,
            server: Quota::UNLIMITED,
            player_calls: 0,
            player_subscriptions: 0,
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _stranger = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, from) = next_connection(&listener).await;
        let by_address = limits.permit_for_address(from).unwrap();
        let meter = Arc::new(limits.meter(&by_address));
        meter.note_stranger();
        let mut stream = accept(socket, None, Some(meter)).await.unwrap();
        let write = async { while stream.write_all(&[0; 16 << 10]).await.is_ok() {} };
        tokio::time::timeout(Duration::from_secs(10), write).await.expect("the connection is closed");
    }
}
