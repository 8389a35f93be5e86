//! A node's three uses of TLS, from its key folder.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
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
    credentials: Credentials,
}

/// What the files hold. Each part is replaced by itself, so that a bad file holds no other back.
#[derive(Clone, PartialEq)]
struct Credentials {
    authorities: Vec<TrustAnchor<'static>>,
    own: Certificate,
    public: Option<Certificate>,
}

/// With its private key.
#[derive(Clone)]
struct Certificate {
    key: Arc<CertifiedKey>,
    validity: Validity,
}

impl Tls {
    /// Reads a key folder.
    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let (authorities, own) = (authorities(folder)?.roots, Certificate::read(folder, NODE_CERTIFICATE, NODE_KEY)?);
        let has_public = folder.join(PUBLIC_CERTIFICATE).exists();
        let public = has_public.then(|| Certificate::read(folder, PUBLIC_CERTIFICATE, PUBLIC_KEY)).transpose()?;
        Self::of(Credentials { authorities, own, public })
    }

    /// The settings with each file that is good now, unless none of those has changed. The others go into `faults`.
    pub(crate) fn renewed(&self, folder: &Path, faults: &mut Vec<anyhow::Error>) -> anyhow::Result<Option<Self>> {
        let mut new = self.credentials.clone();
        faults.extend(authorities(folder).map(|it| new.authorities = it.roots).err());
        let own = Certificate::read(folder, NODE_CERTIFICATE, NODE_KEY).and_then(|own| {
            own.check_as_successor_of(Some(&new.own))?;
            // With such a certificate this node could open no link.
            let verdict = new.verifier()?.verify_client_cert(&own.key.cert[0], &own.key.cert[1..], UnixTime::now());
            ensure!(
                verdict.is_ok() || !own.validity.is_valid(),
                "{NODE_CERTIFICATE} is not signed by an authority in {AUTHORITY_CERTIFICATE}"
            );
            Ok(own)
        });
        faults.extend(own.map(|own| new.own = own).err());
        if folder.join(PUBLIC_CERTIFICATE).exists() {
            let public = Certificate::read(folder, PUBLIC_CERTIFICATE, PUBLIC_KEY)
                .and_then(|public| public.check_as_successor_of(new.public.as_ref()).map(|()| public));
            faults.extend(public.map(|public| new.public = Some(public)).err());
        } else if new.public.is_some() {
            faults.push(anyhow!("{PUBLIC_CERTIFICATE} is missing"));
        }
        (new != self.credentials).then(|| Self::of(new)).transpose()
    }

    fn of(credentials: Credentials) -> anyhow::Result<Self> {
        let Credentials { own, public, .. } = &credentials;
        let shown = ShownToClients { own: own.key.clone(), public: public.as_ref().unwrap_or(own).key.clone() };
        let for_clients = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(shown));
        let shown_to_peers = Arc::new(SingleCertAndKey::from(own.key.clone()));
        let mut for_peers = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(credentials.verifier()?)
            .with_cert_resolver(shown_to_peers.clone());
        // All nodes have one name, so a ticket would mostly be shown to a node that didn't issue it.
        for_peers.send_tls13_tickets = 0;
        let to_peers = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(credentials.roots())
            .with_client_cert_resolver(shown_to_peers);
        let validities = [own].into_iter().chain(public).map(|certificate| certificate.validity).collect();
        let (for_clients, for_peers, to_peers) = (for_clients.into(), for_peers.into(), to_peers.into());
        Ok(Self { for_clients, for_peers, to_peers, validities, credentials })
    }

    /// For dialling a node's client port under [`NODE_NAME`]. It needs only the folder's `ca.pem`.
    pub fn to_client_port(folder: &Path) -> anyhow::Result<Arc<ClientConfig>> {
        let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(authorities(folder)?);
        Ok(Arc::new(builder.with_no_client_auth()))
    }
}

impl Credentials {
    fn roots(&self) -> Arc<RootCertStore> {
        Arc::new(RootCertStore { roots: self.authorities.clone() })
    }

    fn verifier(&self) -> anyhow::Result<Arc<dyn ClientCertVerifier>> {
        Ok(WebPkiClientVerifier::builder_with_provider(self.roots(), provider()).build()?)
    }
}

impl Certificate {
    fn read(folder: &Path, file: &'static str, key_file: &str) -> anyhow::Result<Self> {
        let chain = certificates(folder, file)?;
        let validity = Validity::of(file, &chain[0])?;
        let key = CertifiedKey::from_der(chain, private_key(folder, key_file)?, &provider());
        Ok(Self { key: key.with_context(|| format!("{file} and {key_file} don't belong together"))?.into(), validity })
    }

    fn check_as_successor_of(&self, old: Option<&Self>) -> anyhow::Result<()> {
        let is_fit = self.validity.is_valid() || old == Some(self);
        ensure!(is_fit, "the new {} has expired, or is not valid yet", self.validity.file);
        Ok(())
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.key.cert == other.key.cert
    }
}

fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // AES-128 is the cheapest of the suites, and as safe as the key exchange.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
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
