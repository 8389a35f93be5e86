//! Opens byte streams to nodes, with or without TLS, and holds what every connection needs to present itself.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::clock::Clock;
use crate::settings::Trust;
use crate::token::Tokens;
use crate::{Error, Settings};

/// What went wrong with a connection. It is only ever shown to people.
pub(crate) type Fault = Box<dyn std::error::Error + Send + Sync>;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub(crate) struct Transport {
    pub(crate) settings: Settings,
    pub(crate) clock: Clock,
    /// By how much links are to stretch the quiet before a ping. The hub sets it.
    pub(crate) patience: AtomicU32,
    pub(crate) tokens: Option<Tokens>,
    tls: Option<TlsConnector>,
}

impl Transport {
    pub(crate) fn new(settings: Settings) -> Result<Arc<Self>, Error> {
        if settings.addresses.is_empty() {
            return Err(Error::BadSettings("there is no node's address".into()));
        }
        if let Some(bad) = settings.addresses.iter().find(|address| host_of(address).is_none()) {
            return Err(Error::BadSettings(format!("`{bad}` is not `host:port`")));
        }
        let default_trust = if settings.token_source.is_some() { Trust::System } else { Trust::Anybody };
        let tls = connector(settings.trust.as_ref().unwrap_or(&default_trust));
        let tls = tls.map_err(|fault| Error::BadSettings(format!("the certificate authority: {fault}")))?;
        let tokens = settings.token_source.clone().map(Tokens::new);
        Ok(Arc::new(Self { settings, clock: Clock::new(), patience: 1.into(), tokens, tls }))
    }

    pub(crate) async fn dial(&self, address: &str) -> Result<Box<dyn ByteStream>, Fault> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        let host = ServerName::try_from(host_of(address).unwrap_or(address).to_owned())?;
        Ok(Box::new(tls.connect(host, stream).await?))
    }

    /// The token to present now, if this client has any.
    pub(crate) async fn token(&self) -> Result<Option<String>, Fault> {
        let Some(tokens) = &self.tokens else { return Ok(None) };
        Ok(Some(tokens.get(&self.clock).await?))
    }
}

fn host_of(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    (port.parse::<u16>().is_ok() && !host.contains('/')).then(|| host.trim_matches(['[', ']']))
}

fn connector(trust: &Trust) -> Result<Option<TlsConnector>, Fault> {
    let certificates = match trust {
        Trust::Authority(pem) => CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?,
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
