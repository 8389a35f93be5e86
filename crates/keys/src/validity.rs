//! When a certificate expires, and whether its renewal is overdue.

use std::time::SystemTime;

use anyhow::anyhow;

/// Authorities' tools renew with a third of the lifetime left, or with thirty days.
const OVERDUE_WITH_SHARE_LEFT: i64 = 5;
const OVERDUE_WITH_SECONDS_LEFT: i64 = 14 * 86_400;

/// The time in which a certificate that a node shows is valid.
///
/// ```
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// let validity: loom_keys::Validity = loom_keys::Tls::load(&keys)?.validities[0];
/// assert!(validity.file == "node.pem" && !validity.is_overdue());
/// # anyhow::Ok(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// The certificate's file in the key folder.
    pub file: &'static str,
    /// When it begins, in Unix seconds.
    pub from_s: i64,
    /// When it ends.
    pub until_s: i64,
}

impl Validity {
    pub(crate) fn of(file: &'static str, certificate: &[u8]) -> anyhow::Result<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).map_err(|_| anyhow!("{file} is damaged"))?;
        let validity = parsed.validity();
        Ok(Self { file, from_s: validity.not_before.timestamp(), until_s: validity.not_after.timestamp() })
    }

    /// Whether it is valid now, by this machine's clock.
    pub fn is_valid(&self) -> bool {
        (self.from_s..self.until_s).contains(&now_s())
    }

    /// Whether it has under a fifth of its lifetime left, and under two weeks. So it is once it has expired.
    pub fn is_overdue(&self) -> bool {
        let margin = ((self.until_s - self.from_s) / OVERDUE_WITH_SHARE_LEFT).min(OVERDUE_WITH_SECONDS_LEFT);
        self.until_s - now_s() <= margin
    }
}

fn now_s() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() as i64)
}
