//! The `keys` command, which makes a cluster's key folder.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
pub use loom_protocol::NODE_NAME;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use x509_parser::extensions::GeneralName;

pub(crate) const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
pub(crate) const NODE_CERTIFICATE: &str = "node.pem";
pub(crate) const NODE_KEY: &str = "node.key";
pub(crate) const PUBLIC_CERTIFICATE: &str = "public.pem";
pub(crate) const PUBLIC_KEY: &str = "public.key";
pub(crate) const TOKEN_SECRET: &str = "token.secret";
pub(crate) const LOGIN_KEYS: &str = "jwks.json";
pub(crate) const ISSUERS: &str = "issuers.toml";

const SECRET: u32 = 0o600;
const READABLE: u32 = 0o644;

/// Makes a cluster's keys: a certificate authority, the nodes' certificate and a secret for tokens.
///
/// ```
/// use loom_keys::{KeysArgs, authority_certificate};
///
/// # let folder = tempfile::tempdir()?;
/// let keys = folder.path().join("keys");
/// KeysArgs { keys: keys.clone(), hosts: vec!["n0.example.com".into()], renew: false }.make()?;
/// assert!(authority_certificate(&keys).exists());
/// # anyhow::Ok(())
/// ```
#[derive(Clone, Debug, clap::Args)]
pub struct KeysArgs {
    /// The folder to put them in.
    #[arg(long, env = "LOOM_KEYS", value_name = "DIR", default_value = "keys")]
    pub keys: PathBuf,
    /// The names and addresses by which clients reach nodes, besides loopback. `*.example.com` covers many.
    #[arg(long = "host", value_name = "HOST,...", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// Replaces only the nodes' certificate, and adds --host to the hosts that it had. Nodes take it as soon as it is in their folders.
    #[arg(long)]
    pub renew: bool,
}

impl KeysArgs {
    /// Runs the command, and says what to do next.
    pub fn run(&self) -> anyhow::Result<()> {
        self.make()?;
        let folder = self.keys.display();
        println!("The keys are in {folder}.");
        println!("  Each node: copy the folder, without {AUTHORITY_KEY}, and start the node with `--keys {folder}`.");
        println!("  Each client: trust {AUTHORITY_CERTIFICATE}, and present a token from the `token` command.");
        Ok(())
    }

    /// Writes the files.
    pub fn make(&self) -> anyhow::Result<()> {
        let folder = &self.keys;
        let authority_key = if self.renew {
            KeyPair::from_pem(&read(folder, AUTHORITY_KEY)?).context("the authority's key is damaged")?
        } else {
            found_authority(folder)?
        };

        let always = [NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from);
        let earlier = if self.renew { earlier_hosts(folder)? } else { Vec::new() };
        let hosts = BTreeSet::from_iter([&always[..], &earlier, &self.hosts].concat());
        let mut node = CertificateParams::new(Vec::from_iter(hosts)).context("a host is malformed")?;
        node.distinguished_name.push(DnType::CommonName, "Loom node");
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = node.signed_by(&key, &Issuer::new(authority(), authority_key))?;
        write(folder, NODE_KEY, &key.serialize_pem(), SECRET)?;
        write(folder, NODE_CERTIFICATE, &certificate.pem(), READABLE)
    }
}

/// The file in a key folder that clients should trust.
pub fn authority_certificate(folder: &Path) -> PathBuf {
    folder.join(AUTHORITY_CERTIFICATE)
}

/// Those of the folder's certificate for nodes, if it has one.
fn earlier_hosts(folder: &Path) -> anyhow::Result<Vec<String>> {
    if !folder.join(NODE_CERTIFICATE).exists() {
        return Ok(Vec::new());
    }
    let damaged = || format!("{NODE_CERTIFICATE} is damaged. Remove it, and give every host with --host");
    let (_, pem) =
        x509_parser::pem::parse_x509_pem(read(folder, NODE_CERTIFICATE)?.as_bytes()).ok().with_context(damaged)?;
    let certificate = pem.parse_x509().ok().with_context(damaged)?;
    let names = certificate.subject_alternative_name().ok().flatten().with_context(damaged)?;
    let hosts = names.value.general_names.iter().filter_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let address =
                <[u8; 4]>::try_from(bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
            Some(address.ok()?.to_string())
        }
        _ => None,
    });
    Ok(hosts.collect())
}

fn found_authority(folder: &Path) -> anyhow::Result<KeyPair> {
    ensure!(
        !authority_certificate(folder).exists(),
        "{} already holds a cluster's keys: pass --renew for a new node certificate, or name another folder",
        folder.display()
    );
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("can't make {}", folder.display()))?;

    let mut secret = [0; 32];
    aws_lc_rs::rand::fill(&mut secret).map_err(|_| anyhow!("the system gave no random bytes"))?;
    write(folder, TOKEN_SECRET, &hex::encode(secret), SECRET)?;

    let key = new_key()?;
    write(folder, AUTHORITY_KEY, &key.serialize_pem(), SECRET)?;
    write(folder, AUTHORITY_CERTIFICATE, &authority().self_signed(&key)?.pem(), READABLE)?;
    Ok(key)
}

/// P-256 is the cheapest curve that all browsers accept.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// A renewal rebuilds the issuer from this, so its name must never change.
fn authority() -> CertificateParams {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Loom cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    authority
}

pub(crate) fn read(folder: &Path, file: &str) -> anyhow::Result<String> {
    let path = folder.join(file);
    let is_made = [AUTHORITY_CERTIFICATE, AUTHORITY_KEY, NODE_CERTIFICATE, NODE_KEY, TOKEN_SECRET].contains(&file);
    let hint = if is_made { " (the `keys` command makes it)" } else { "" };
    let text = fs::read_to_string(&path).with_context(|| format!("can't read {}{hint}", path.display()))?;
    // Editors on Windows begin a file with a byte order mark.
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn write(folder: &Path, file: &str, text: &str, mode: u32) -> anyhow::Result<()> {
    let path = folder.join(file);
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&path);
    let written = file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()));
    written.with_context(|| format!("can't write {}", path.display()))
}

#[test]
fn a_renewal_keeps_the_earlier_hosts() {
    let folder = tempfile::tempdir().unwrap();
    for (host, renew) in [("*.old.example", false), ("10.0.0.7", true), ("new.example", true), ("new.example", true)] {
        KeysArgs { keys: folder.path().into(), hosts: vec![host.into()], renew }.make().unwrap();
    }
    let mut expected = ["*.old.example", "10.0.0.7", "new.example", NODE_NAME, "localhost", "127.0.0.1", "::1"];
    expected.sort_unstable();
    assert_eq!(earlier_hosts(folder.path()).unwrap(), expected);
}
