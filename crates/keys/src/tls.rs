//! A node's three uses of TLS, from its key folder.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig, version};

use crate::Validity;
use crate::folder::{
    self, AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY, NODE_NAME, PUBLIC_CERTIFICATE, PUBLIC_KEY,
};

/// A node's TLS settings.
///
/// ```
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// let tls = loom_keys::Tls::load(&keys)?;
/// let client_connection = rustls::ServerConnection::new(tls.for_clients)?;
/// # anyhow::Ok(())
/// ```
#[derive(Clone)]
pub struct Tls {
    /// For the client port. Clients prove themselves with tokens.
    pub for_clients: Arc<ServerConfig>,
    /// For the peer port, which demands a certificate.
    pub for_peers: Arc<ServerConfig>,
    /// For dialling other nodes.
    pub to_peers: Arc<ClientConfig>,
    /// That of the node's certificate, and that of the public one if there is one.
    pub validities: Vec<Validity>,
    pub(crate) is_trusted_by_itself: bool,
}

impl Tls {
    /// Reads a key folder.
    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        // AES-128 is the cheapest of the suites, and as safe as the key exchange.
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);

        let roots = Arc::new(authorities(folder)?);
        let (chain, key) = (certificates(folder, NODE_CERTIFICATE)?, private_key(folder, NODE_KEY)?);
        let mut validities = vec![Validity::of(NODE_CERTIFICATE, &chain[0])?];
        let (public_chain, public_key) = if folder.join(PUBLIC_CERTIFICATE).exists() {
            let public_chain = certificates(folder, PUBLIC_CERTIFICATE)?;
            validities.push(Validity::of(PUBLIC_CERTIFICATE, &public_chain[0])?);
            (public_chain, private_key(folder, PUBLIC_KEY)?)
        } else {
            (chain.clone(), key.clone_key())
        };

        let mismatch = "node.pem and node.key don't belong together";
        let public_mismatch = "public.pem and public.key don't belong together";
        let shown = ShownToClients {
            own: CertifiedKey::from_der(chain.clone(), key.clone_key(), &provider).context(mismatch)?.into(),
            public: CertifiedKey::from_der(public_chain, public_key, &provider).context(public_mismatch)?.into(),
        };
        let for_clients = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(shown));
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let is_trusted_by_itself = verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).is_ok();
        let mut for_peers = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .context(mismatch)?;
        // All nodes have one name, so a ticket would mostly be shown to a node that didn't issue it.
        for_peers.send_tls13_tickets = 0;
        let to_peers = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .context(mismatch)?;
        let (for_clients, for_peers, to_peers) = (for_clients.into(), for_peers.into(), to_peers.into());
        Ok(Self { for_clients, for_peers, to_peers, validities, is_trusted_by_itself })
    }

    /// For dialling a node's client port under [`NODE_NAME`]. It needs only the folder's `ca.pem`.
    pub fn to_client_port(folder: &Path) -> anyhow::Result<Arc<ClientConfig>> {
        let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(authorities(folder)?);
        Ok(Arc::new(builder.with_no_client_auth()))
    }
}

/// Whoever asks for [`NODE_NAME`] gets the cluster's own certificate. So the cluster's tools can check a node that they
/// reach by an inside address, which no public certificate names.
#[derive(Debug)]
struct ShownToClients {
    own: Arc<CertifiedKey>,
    public: Arc<CertifiedKey>,
}

impl ResolvesServerCert for ShownToClients {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(if hello.server_name() == Some(NODE_NAME) { self.own.clone() } else { self.public.clone() })
    }
}

fn authorities(folder: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(folder, AUTHORITY_CERTIFICATE)? {
        roots.add(certificate).with_context(|| format!("{AUTHORITY_CERTIFICATE} is damaged"))?;
    }
    Ok(roots)
}

pub(crate) fn certificates(folder: &Path, file: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let text = folder::read(folder, file)?;
    let chain = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    chain.ok().filter(|chain| !chain.is_empty()).with_context(|| format!("{file} holds no certificate in PEM form"))
}

fn private_key(folder: &Path, file: &str) -> anyhow::Result<PrivateKeyDer<'static>> {
    // The parser's own error may quote the key.
    PrivateKeyDer::from_pem_slice(folder::read(folder, file)?.as_bytes())
        .map_err(|_| anyhow!("{file} holds no private key in PEM form"))
}
