//! A connection while the acceptor serves it: asynchronous, with or without TLS. It ends up as a lane's [`Socket`].

use std::io;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::logging::Throttle;
use crate::socket::Socket;

pub(crate) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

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

pub(crate) async fn accept(socket: TcpStream, tls: Option<&Arc<ServerConfig>>) -> io::Result<Stream> {
    let Some(config) = tls else { return Ok(Either::Left(socket)) };
    Ok(Either::Right(Box::new(TlsAcceptor::from(config.clone()).accept(socket).await?.into())))
}

pub(crate) async fn connect(socket: TcpStream, tls: Option<&Arc<ClientConfig>>) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    let Some(config) = tls else { return Ok(Either::Left(socket)) };
    let name = ServerName::try_from(loom_keys::NODE_NAME).map_err(io::Error::other)?;
    Ok(Either::Right(Box::new(TlsConnector::from(config.clone()).connect(name, socket).await?.into())))
}

/// Takes a connection out of the acceptor's runtime, with whatever its TLS session has buffered.
pub(crate) fn into_socket(stream: Stream) -> io::Result<Socket> {
    let (socket, tls) = match stream {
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
