//! The PROXY protocol, versions 1 and 2: a proxy begins a connection with its client's address, before TLS.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use proxy_header::{Error, ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

/// How each version begins. Neither TLS nor HTTP begins so.
const SIGNATURES: [&[u8]; 2] = [b"PROXY ", b"\r\n\r\n\0\r\nQUIT\n"];
pub(crate) const SIGNATURE_BYTES: usize = SIGNATURES[1].len();
/// Version 2 allows extensions, of which proxies send a few hundred bytes.
const MAX_BYTES: usize = 4 << 10;

#[derive(Debug, PartialEq)]
pub(crate) enum Preamble {
    /// A program on a proxy's machine, or in its range, has dialled the node itself.
    Absent,
    /// The proxy speaks for itself, as in a health check, or does not know its client's address.
    Anonymous,
    Client(IpAddr),
}

pub(crate) fn begins(bytes: &[u8]) -> bool {
    SIGNATURES.iter().any(|signature| bytes.starts_with(signature))
}

/// Takes one preamble from the socket, and no byte more. What follows it is the client's, even if it looks like another.
pub(crate) async fn read(socket: &mut TcpStream) -> io::Result<Preamble> {
    let (mut buffer, mut pause) = (vec![0; MAX_BYTES], Duration::from_millis(1));
    loop {
        let length = socket.peek(&mut buffer).await?;
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some((preamble, length)) = parse(&buffer[..length])? {
            socket.read_exact(&mut buffer[..length]).await?;
            return Ok(preamble);
        }
        // A socket with bytes in it can't be asked to wait for more. A proxy sends its preamble in one piece, so this is rare.
        sleep(pause).await;
        pause *= 2;
    }
}

/// The preamble with its length, or `None` until more has come.
pub(crate) fn parse(bytes: &[u8]) -> io::Result<Option<(Preamble, usize)>> {
    if !begins(bytes) {
        let may_begin = SIGNATURES.iter().any(|signature| signature.starts_with(bytes));
        return Ok((!may_begin).then_some((Preamble::Absent, 0)));
    }
    match ProxyHeader::parse(bytes, ParseConfig { include_tlvs: false, ..ParseConfig::default() }) {
        Ok((header, length)) => {
            let client = header.proxied_address().map(|addresses| addresses.source.ip().to_canonical());
            Ok(Some((client.map_or(Preamble::Anonymous, Preamble::Client), length)))
        }
        Err(Error::BufferTooShort) if bytes.len() < MAX_BYTES => Ok(None),
        Err(Error::BufferTooShort) => Err(io::Error::new(io::ErrorKind::InvalidData, "it has over 4 KiB")),
        Err(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
    }
}
