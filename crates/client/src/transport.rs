//! Opens byte streams to nodes, with or without TLS, and holds what every connection needs to present itself.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use loom_net::{Address, Order, Resolver};
use loom_protocol::NODE_NAME;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{CertificateError, ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::clock::Clock;
use crate::settings::Trust;
use crate::token::Tokens;
use crate::{Error, Settings};

/// Enough for a resolver that gives each of three name servers 5 s, twice.
const LOOK_UP_LIMIT: Duration = Duration::from_secs(30);
/// Each takes a thread.
const EARLY_LOOK_UPS: usize = 16;

/// What went wrong with a connection. It is only ever shown to people.
pub(crate) type Fault = Box<dyn std::error::Error + Send + Sync>;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub(crate) struct Transport {
    pub(crate) settings: Settings,
    /// Those of the settings.
    pub(crate) addresses: Vec<Address>,
    pub(crate) clock: Clock,
    /// By how much links are to stretch the quiet before a ping. The hub sets it.
    pub(crate) patience: AtomicU32,
    /// Whether a link that is owed a reply may call its node silent early. The hub sets it.
    pub(crate) is_hasty: AtomicBool,
    pub(crate) tokens: Option<Tokens>,
    tls: Option<TlsConnector>,
    resolver: Resolver,
    /// A node with a public certificate shows the cluster's own only to those who ask for it by that name.
    asks_for_node_name: AtomicBool,
}

impl Transport {
    pub(crate) fn new(settings: Settings) -> Result<Arc<Self>, Error> {
        if settings.addresses.is_empty() {
            return Err(Error::BadSettings("there is no node's address".into()));
        }
        let parse = |text: &String| {
            Address::parse(text).ok_or_else(|| Error::BadSettings(format!("`{text}` is not `host:port` or a URL")))
        };
        let addresses = settings.addresses.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        let wants_tls = settings.token_source.is_some() || addresses.iter().any(|it| it.is_secure == Some(true));
        let default_trust = if wants_tls { Trust::System } else { Trust::Anybody };
        let tls = connector(settings.trust.as_ref().unwrap_or(&default_trust));
        let tls = tls.map_err(|fault| Error::BadSettings(format!("the certificate authority: {fault}")))?;
        if let Some(odd) = addresses.iter().find(|address| !address.suits(tls.is_some())) {
            return Err(Error::BadSettings(match tls {
                Some(_) => format!("`{odd}` has no TLS, but a token, an authority or another address asks for it"),
                None => format!("`{odd}` has TLS, but that is turned off"),
            }));
        }
        let tokens = settings.token_source.clone().map(Tokens::new);
        // All at once, so that a slow name server costs its delay once and not for each name.
        let resolver = Resolver::new(LOOK_UP_LIMIT);
        addresses.iter().take(EARLY_LOOK_UPS).for_each(|address| resolver.refresh(&address.host_and_port));
        Ok(Arc::new(Self {
            settings,
            addresses,
            clock: Clock::new(),
            patience: 1.into(),
            is_hasty: true.into(),
            tokens,
            tls,
            resolver,
            asks_for_node_name: false.into(),
        }))
    }

    /// The address in a `via`, if this client can use it.
    pub(crate) fn hinted(&self, via: &str) -> Option<Address> {
        Address::parse(via).filter(|address| address.suits(self.tls.is_some()))
    }

    /// Finds a node at one of the addresses of its name. Each has `limit` to take a connection, and as long again for
    /// TLS and `open`. The look-up of the name has its own time.
    pub(crate) async fn dial<T, Opening: Future<Output = Result<T, Fault>>>(
        &self,
        address: &Address,
        order: Order,
        limit: Duration,
        open: impl Fn(Box<dyn ByteStream>, SocketAddr) -> Opening,
    ) -> Result<T, Fault> {
        let open = &open;
        let shake_hands = |socket: TcpStream| async move {
            let at = socket.peer_addr()?;
            let opening = async { open(self.secure(socket, address).await?, at).await };
            timeout(limit, opening).await.map_err(|_| "it takes connections, but does not answer")?
        };
        let had_asked = self.asks_for_node_name.load(Relaxed);
        match self.resolver.dial_in(order, &address.host_and_port, limit, &shake_hands).await {
            Err(first) if !had_asked && self.asks_for_node_name.load(Relaxed) => {
                let second = self.resolver.dial_in(order, &address.host_and_port, limit, &shake_hands).await;
                self.asks_for_node_name.store(second.is_ok(), Relaxed);
                Ok(second.map_err(|_| first)?)
            }
            outcome => Ok(outcome?),
        }
    }

    /// To how many nodes the address may lead directly, as far as its name has been looked up.
    pub(crate) fn breadth(&self, address: &Address) -> usize {
        self.resolver.last_good(&address.host_and_port).len().max(1)
    }

    pub(crate) async fn secure(&self, stream: TcpStream, address: &Address) -> Result<Box<dyn ByteStream>, Fault> {
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        let host = if self.asks_for_node_name.load(Relaxed) { NODE_NAME } else { &address.host };
        let secured = tls.connect(ServerName::try_from(host.to_owned())?, stream).await;
        let refusal = secured.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        if matches!(refusal, Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)))
            && matches!(self.settings.trust, Some(Trust::Authority(_)))
        {
            self.asks_for_node_name.store(host != NODE_NAME, Relaxed);
        }
        Ok(Box::new(secured?))
    }

    /// The token to present now, if this client has any.
    pub(crate) async fn token(&self) -> Result<Option<String>, Fault> {
        let Some(tokens) = &self.tokens else { return Ok(None) };
        Ok(Some(tokens.get(&self.clock).await?))
    }
}

fn connector(trust: &Trust) -> Result<Option<TlsConnector>, Fault> {
    let certificates = match trust {
        Trust::Authority(pem) => {
            // Editors on Windows begin a file with a byte order mark.
            let pem = pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem);
            CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?
        }
        Trust::System => rustls_native_certs::load_native_certs().certs,
        Trust::Anybody => return Ok(None),
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        return Err("no certificate was found".into());
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(Some(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()))
}
