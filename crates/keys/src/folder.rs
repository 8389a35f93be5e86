//! The `keys` command, which makes a cluster's key folder.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
pub use loom_protocol::NODE_NAME;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::DnsName;
use tempfile::NamedTempFile;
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
        let keeps_secret = !self.renew && self.keys.join(TOKEN_SECRET).exists();
        self.make()?;
        let folder = self.keys.display();
        println!("The keys are in {folder}.");
        if keeps_secret {
            println!("  {TOKEN_SECRET} was there already, and is kept. The tokens that it has signed stay valid.");
        }
        println!("  Each node: copy the folder, without {AUTHORITY_KEY}, and start the node with `--keys {folder}`.");
        println!("  Each client: trust {AUTHORITY_CERTIFICATE}, and present a token from the `token` command.");
        Ok(())
    }

    /// Writes the files.
    pub fn make(&self) -> anyhow::Result<()> {
        let folder = &self.keys;
        let named = self.hosts.iter().map(|host| host.trim()).filter(|host| !host.is_empty());
        let named = named.map(checked_host).collect::<anyhow::Result<Vec<_>>>()?;
        let authority_key = if self.renew {
            KeyPair::from_pem(&read(folder, AUTHORITY_KEY)?).context("the authority's key is damaged")?
        } else {
            found_authority(folder)?
        };

        let always = [NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from);
        let earlier = if self.renew { earlier_hosts(folder)? } else { Vec::new() };
        let hosts = BTreeSet::from_iter([&always[..], &earlier, &named].concat());
        let mut node = CertificateParams::new(Vec::from_iter(hosts)).context("a host is malformed")?;
        node.distinguished_name.push(DnType::CommonName, "Loom node");
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = node.signed_by(&key, &Issuer::new(authority(), authority_key))?;
        write(folder, &[(NODE_KEY, key.serialize_pem(), SECRET), (NODE_CERTIFICATE, certificate.pem(), READABLE)])
    }
}

/// The file in a key folder that clients should trust.
pub fn authority_certificate(folder: &Path) -> PathBuf {
    folder.join(AUTHORITY_CERTIFICATE)
}

/// A certificate takes any text for a name, but a client looks only for the host that it has dialled.
fn checked_host(host: &str) -> anyhow::Result<String> {
    ensure!(
        host.parse::<IpAddr>().is_ok() || DnsName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok(),
        "`{host}` is no host. Give a name or an IP address, without a scheme, a port or brackets"
    );
    Ok(host.trim_end_matches('.').into())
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
    for file in [AUTHORITY_KEY, NODE_KEY, NODE_CERTIFICATE].map(|file| folder.join(file)) {
        ensure!(!file.exists(), "{} would be replaced: remove it, or name another folder", file.display());
    }
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("can't make {}", folder.display()))?;

    // The tokens that it has signed stay valid under a new authority.
    if !folder.join(TOKEN_SECRET).exists() {
        let mut secret = [0; 32];
        aws_lc_rs::rand::fill(&mut secret).map_err(|_| anyhow!("the system gave no random bytes"))?;
        write(folder, &[(TOKEN_SECRET, hex::encode(secret), SECRET)])?;
    }

    let key = new_key()?;
    let certificate = authority().self_signed(&key)?;
    write(
        folder,
        &[(AUTHORITY_KEY, key.serialize_pem(), SECRET), (AUTHORITY_CERTIFICATE, certificate.pem(), READABLE)],
    )?;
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

/// Takes each file's name, text and mode. None is replaced until all are whole on the disk, and one that is keeps its owner and mode.
fn write(folder: &Path, files: &[(&str, String, u32)]) -> anyhow::Result<()> {
    let write_all = || {
        let mut written = Vec::new();
        for (name, text, mode) in files {
            let path = folder.join(name);
            let path = if path.is_symlink() { path.canonicalize()? } else { path };
            let mut file = NamedTempFile::new_in(path.parent().unwrap_or(folder))?;
            let earlier = path.metadata().ok();
            fchown(&file, earlier.as_ref().map(|it| it.uid()), earlier.as_ref().map(|it| it.gid()))?;
            file.as_file().set_permissions(earlier.map_or(Permissions::from_mode(*mode), |it| it.permissions()))?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            written.push((file, path));
        }
        for (file, path) in written {
            file.persist(&path)?;
            File::open(path.parent().unwrap_or(folder))?.sync_all()?;
        }
        anyhow::Ok(())
    };
    write_all().with_context(|| format!("can't write the keys in {}", folder.display()))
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

#[test]
fn hosts_are_taken_as_clients_dial_them_or_refused() {
    let folder = tempfile::tempdir().unwrap();
    let make = |host: &str| KeysArgs { keys: folder.path().into(), hosts: vec![host.into()], renew: false }.make();
    for host in ["a.example:7700", "https://a.example", "[::1]", "a.example b.example"] {
        assert!(make(host).is_err(), "{host}");
    }
    make(" b.example").unwrap();
    assert!(earlier_hosts(folder.path()).unwrap().contains(&"b.example".into()));
}

#[test]
fn no_secret_is_overwritten() {
    for file in [TOKEN_SECRET, AUTHORITY_KEY, NODE_KEY] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(file), "kept").unwrap();
        let made = KeysArgs { keys: folder.path().into(), hosts: Vec::new(), renew: false }.make();
        assert_eq!((made.is_ok(), &*read(folder.path(), file).unwrap()), (file == TOKEN_SECRET, "kept"));
    }
}

#[test]
fn a_renewal_writes_into_no_file_that_is_in_use() {
    let folder = tempfile::tempdir().unwrap();
    let make = |renew| KeysArgs { keys: folder.path().into(), hosts: Vec::new(), renew }.make().unwrap();
    make(false);
    let (before, opened) = (read(folder.path(), NODE_KEY).unwrap(), File::open(folder.path().join(NODE_KEY)).unwrap());
    opened.set_permissions(Permissions::from_mode(0o640)).unwrap();
    make(true);
    assert_eq!(std::io::read_to_string(opened).unwrap(), before);
    assert_eq!(folder.path().join(NODE_KEY).metadata().unwrap().mode() & 0o777, 0o640);
}

#[test]
fn a_renewal_goes_through_a_link() {
    let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let make = |renew| KeysArgs { keys: folder.path().into(), hosts: Vec::new(), renew }.make().unwrap();
    make(false);
    let (link, target) = (folder.path().join(NODE_KEY), elsewhere.path().join(NODE_KEY));
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let before = fs::read(&target).unwrap();
    make(true);
    assert!(link.is_symlink() && fs::read(&target).unwrap() != before);
}
