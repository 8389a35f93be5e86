//! A TLS connection that never blocks once it is open, so that one thread can keep many full.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use socket2::{Domain, Type};

/// How long a node may keep a new connection waiting before another is tried.
const PATIENCE: Duration = Duration::from_secs(1);
/// Keeps what waits in this machine's kernel small.
const SEND_BUFFER_BYTES: usize = 128 << 10;

pub(crate) struct Socket {
    tcp: TcpStream,
    tls: ClientConnection,
    unsent: io::Cursor<Vec<u8>>,
    /// How often it has asked for more to send.
    rounds: u32,
}

pub(crate) fn trusting(authority: &Path) -> anyhow::Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(authority)?)?;
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    // A whole handshake costs the node more.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config))
}

pub(crate) fn raise_open_file_limit() -> io::Result<()> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum.or(current), maximum })?)
}

impl Socket {
    /// Connects, and sends a request, which must succeed.
    pub(crate) fn open(
        node: SocketAddr,
        source: Option<IpAddr>,
        config: &Arc<ClientConfig>,
        request: &[u8],
    ) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(node), Type::STREAM, None)?;
        if let Some(source) = source {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        // Closed sockets would otherwise use up the local ports.
        socket.set_linger(Some(Duration::ZERO))?;
        socket.set_tcp_nodelay(true)?;
        socket.connect_timeout(&node.into(), PATIENCE)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let mut tcp = TcpStream::from(socket);
        let mut tls = ClientConnection::new(config.clone(), ServerName::from(node.ip())).map_err(io::Error::other)?;
        let (mut stream, mut status) = (rustls::Stream::new(&mut tls, &mut tcp), [0; 12]);
        stream.write_all(request)?;
        stream.read_exact(&mut status)?;
        if !matches!(&status, b"HTTP/1.1 101" | b"HTTP/1.1 200") {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        tcp.set_nonblocking(true)?;
        Ok(Self { tcp, tls, unsent: io::Cursor::default(), rounds: 0 })
    }

    /// Writes once, and returns how many bytes were taken. It asks for more when it has sent all that it had.
    pub(crate) fn send(&mut self, more: impl FnOnce(u32) -> Vec<u8>) -> io::Result<usize> {
        if self.unsent.fill_buf()?.is_empty() {
            self.unsent = io::Cursor::new(more(self.rounds));
            self.rounds += 1;
        }
        let taken = self.tls.writer().write(self.unsent.fill_buf()?)?;
        self.unsent.consume(taken);
        match self.tls.write_tls(&mut self.tcp) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            other => other,
        }
    }

    /// Throws away what has come, and returns how many bytes that was. The end of the stream is an error.
    pub(crate) fn receive(&mut self) -> io::Result<usize> {
        let mut total = 0;
        loop {
            match self.tls.read_tls(&mut self.tcp) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(total),
                Err(error) => return Err(error),
            }
            let length = self.tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            io::copy(&mut self.tls.reader().take(length as u64), &mut io::sink())?;
            total += length;
        }
    }
}
