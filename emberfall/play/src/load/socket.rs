//! One non-blocking WebSocket, plain or over TLS, from its dialling on.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use loom_local::Access;
use loom_protocol::Encoding;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tungstenite::handshake::client::ClientHandshake;
use tungstenite::handshake::{HandshakeError, MidHandshake};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Bytes, ClientRequestBuilder, Error, Message, WebSocket};

/// A node that leaves this much unread loses the connection.
const MAX_UNSENT_BYTES: usize = 256 << 20;

/// How to speak to the nodes.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub encoding: Encoding,
    tls: Option<Arc<rustls::ClientConfig>>,
    token: Option<String>,
}

impl Dialer {
    pub(crate) fn new(encoding: Encoding, access: Option<&Access>) -> Result<Self> {
        let tls = access.map(|access| {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(CertificateDer::from_pem_slice(access.authority.as_bytes())?)?;
            let builder =
                rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
            anyhow::Ok(Arc::new(
                builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth(),
            ))
        });
        let tls = tls.transpose().context("reading the certificate authority")?;
        Ok(Self { encoding, tls, token: access.map(|access| access.token.clone()) })
    }

    /// `address` is the `host:port` that was resolved to `resolved`. The node is asked for its `lane`, if one is given.
    pub(super) fn dial(
        &self,
        address: &str,
        resolved: SocketAddr,
        lane: Option<u8>,
        buffer_bytes: usize,
        registry: &Registry,
        token: Token,
    ) -> Result<Socket> {
        let mut tcp = TcpStream::connect(resolved)?;
        tcp.set_nodelay(true)?;
        registry.register(&mut tcp, token, Socket::INTEREST)?;
        let query = lane.map(|lane| format!("?lane={lane}")).unwrap_or_default();
        let mut request = ClientRequestBuilder::new(format!("ws://{address}/v1/ws{query}").parse()?)
            .with_sub_protocol(self.encoding.subprotocol());
        if let Some(token) = &self.token {
            request = request.with_header("Authorization", format!("Bearer {token}"));
        }
        let wire = match &self.tls {
            None => Wire::Plain(Tcp(tcp)),
            Some(tls) => {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
                let session = rustls::ClientConnection::new(tls.clone(), ServerName::try_from(host.to_owned())?)?;
                Wire::Tls(Box::new(rustls::StreamOwned::new(session, Tcp(tcp))))
            }
        };
        let config = WebSocketConfig::default()
            .read_buffer_size(buffer_bytes)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_UNSENT_BYTES);
        Ok(Socket::Dialling(wire, request, config))
    }
}

pub(super) enum Socket {
    Dialling(Wire, ClientRequestBuilder, WebSocketConfig),
    Greeting(MidHandshake<ClientHandshake<Wire>>),
    Open(WebSocket<Wire>),
    Closed,
}

impl Socket {
    pub(super) const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

    /// Its connection, once it is open.
    pub(super) fn tcp(&mut self) -> Option<&mut TcpStream> {
        let Self::Open(socket) = self else { return None };
        Some(match socket.get_mut() {
            Wire::Plain(tcp) => &mut tcp.0,
            Wire::Tls(stream) => &mut stream.sock.0,
        })
    }

    /// Does whatever the socket has become ready for, and passes on each frame. Returns whether anything came.
    pub(super) fn advance(&mut self, mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<bool> {
        // What is left is of a socket that has failed.
        READ_AHEAD.with_borrow_mut(|(_, unread)| *unread = 0..0);
        if !matches!(self, Self::Open(_)) {
            self.shake_hands()?;
        }
        let Self::Open(socket) = self else { return Ok(false) };
        unless_blocked(socket.flush())?;
        let mut heard = false;
        while let Some(message) = unless_blocked(socket.read())? {
            heard = true;
            match message {
                Message::Text(_) | Message::Binary(_) => each(&message.into_data())?,
                Message::Close(_) => bail!("the node closed the connection"),
                _ => {}
            }
        }
        Ok(heard)
    }

    pub(super) fn send_frame(&mut self, encoding: Encoding, frame: Vec<u8>) -> Result<()> {
        self.send(match encoding {
            Encoding::Json => Message::Text(frame.try_into()?),
            Encoding::Binary => Message::Binary(frame.into()),
        })
    }

    pub(super) fn ping(&mut self) -> Result<()> {
        self.send(Message::Ping(Bytes::new()))
    }

    /// What the kernel won't take yet stays buffered until [`Self::advance`].
    fn send(&mut self, message: Message) -> Result<()> {
        let Self::Open(socket) = self else { bail!("the connection is not open") };
        unless_blocked(socket.send(message)).map(drop)
    }

    fn shake_hands(&mut self) -> Result<()> {
        let progress = match std::mem::replace(self, Self::Closed) {
            Self::Dialling(wire, request, config) => {
                tungstenite::client::client_with_config(request, wire, Some(config))
            }
            Self::Greeting(handshake) => handshake.handshake(),
            Self::Open(_) | Self::Closed => return Ok(()),
        };
        *self = match progress {
            Ok((socket, _)) => Self::Open(socket),
            Err(HandshakeError::Interrupted(handshake)) => Self::Greeting(handshake),
            Err(HandshakeError::Failure(error)) => return Err(error.into()),
        };
        Ok(())
    }
}

fn unless_blocked<T>(result: Result<T, Error>) -> Result<Option<T>> {
    match result {
        Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => Ok(Some(result?)),
    }
}

pub(super) enum Wire {
    Plain(Tcp),
    Tls(Box<rustls::StreamOwned<rustls::ClientConnection, Tcp>>),
}

impl Read for Wire {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(stream) => stream.read(buffer),
            // Reading through the stream would first insist on writing, and so stop while the node is not reading.
            Self::Tls(stream) if !stream.conn.is_handshaking() => loop {
                match stream.conn.reader().read(buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    result => return result,
                }
                stream.conn.read_tls(&mut stream.sock)?;
                stream.conn.process_new_packets().map_err(io::Error::other)?;
            },
            Self::Tls(stream) => stream.read(buffer),
        }
    }
}

impl Write for Wire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Plain(stream) => stream.write(bytes),
            Self::Tls(stream) => stream.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(stream) => stream.flush(),
            Self::Tls(stream) => stream.flush(),
        }
    }
}

thread_local! {
    /// What has been taken from the kernel for the socket that is being [advanced](Socket::advance), which reads all of it.
    static READ_AHEAD: RefCell<(Vec<u8>, Range<usize>)> = RefCell::new((vec![0; 256 << 10], 0..0));
}

/// TLS and WebSockets read a few KB at a time. This serves them with one system call, and without a large buffer for each socket.
pub(super) struct Tcp(TcpStream);

impl Read for Tcp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        READ_AHEAD.with_borrow_mut(|(bytes, unread)| {
            if unread.start == unread.end {
                *unread = 0..self.0.read(bytes)?;
            }
            (&bytes[unread.clone()]).read(buffer).inspect(|length| unread.start += length)
        })
    }
}

impl Write for Tcp {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.0.write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
