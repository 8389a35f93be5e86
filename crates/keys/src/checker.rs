//! Finds the issuer that has signed a token, and follows changes of the issuers and their keys.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use jsonwebtoken::errors::ErrorKind;
use parking_lot::{Mutex, RwLock};

use crate::folder::{ISSUERS, LOGIN_KEYS, TOKEN_SECRET};
use crate::issuers::{self, Issuer, TokenRules};
use crate::key_source::{KeySource, Location};
use crate::known_issuers::KnownIssuers;
use crate::token::{BadToken, Contents, Grant, MAX_TOKEN_BYTES};

/// Checks tokens against the cluster's secret and the keys of the studio's login services.
///
/// ```
/// use loom_keys::{TokenChecker, TokenRules};
///
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// # let (role, valid_for) = (loom_keys::Role::Player, std::time::Duration::from_secs(3600));
/// # let token = loom_keys::TokenArgs { keys: keys.clone(), subject: "ada".into(), role, valid_for }.make()?;
/// # let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
/// let checker = TokenChecker::load(&keys, &TokenRules::default())?;
/// assert_eq!(checker.check(&token, now_ms)?.caller.subject, "ada");
/// # anyhow::Ok(())
/// ```
pub struct TokenChecker {
    folder: PathBuf,
    rules: TokenRules,
    /// Where fetched key sets are kept for the next start.
    cache: Option<PathBuf>,
    known: Mutex<KnownIssuers>,
    trusted: RwLock<Arc<Trusted>>,
}

#[derive(Default)]
struct Trusted {
    /// Those of the folder's files that have ever been there. One that goes missing may only be in the middle of its renewal.
    files: Vec<&'static str>,
    issuers: Vec<(Issuer, Arc<KeySource>)>,
}

impl TokenChecker {
    /// Reads a key folder. Key sets at URLs are fetched in the background.
    pub fn load(folder: &Path, rules: &TokenRules) -> anyhow::Result<Self> {
        Self::load_with_cache(folder, rules, None)
    }

    pub(crate) fn load_with_cache(folder: &Path, rules: &TokenRules, cache: Option<PathBuf>) -> anyhow::Result<Self> {
        let known = cache.as_deref().map(KnownIssuers::load).transpose()?.unwrap_or_default().into();
        let checker = Self { folder: folder.into(), rules: rules.clone(), cache, known, trusted: RwLock::default() };
        checker.read_issuers()?;
        let can_check = checker.trusted.read().issuers.iter().any(|(_, source)| source.may_have_keys());
        ensure!(can_check, "no issuer has a key that can check a token, and there is no {TOKEN_SECRET}");
        Ok(checker)
    }

    /// Reads the files again, and returns what is wrong. Whatever is wrong stays as it was.
    pub(crate) fn refresh(&self) -> Vec<String> {
        let fault = self.read_issuers().err().map(|error| format!("{error:#}"));
        let trusted = self.trusted.read().clone();
        fault.into_iter().chain(trusted.issuers.iter().filter_map(|(_, source)| source.refresh())).collect()
    }

    /// Has each key set at a URL fetched soon.
    pub(crate) fn fetch_all(&self) {
        self.trusted.read().issuers.iter().for_each(|(_, source)| source.fetch_soon());
    }

    fn read_issuers(&self) -> anyhow::Result<()> {
        let old = self.trusted.read().clone();
        let mut files = vec![TOKEN_SECRET, LOGIN_KEYS, ISSUERS];
        files.retain(|file| old.files.contains(file) || self.folder.join(file).exists());
        if files.is_empty() {
            files.push(TOKEN_SECRET);
        }
        let listed = issuers::read(&self.folder, &mut files, &self.rules)?;
        self.known.lock().check(&listed)?;
        let mut sources: Vec<_> = old.issuers.iter().map(|(issuer, source)| (&issuer.keys, source.clone())).collect();
        // Files come first, or a bad one would have each new URL fetched at every try.
        let (urls, others): (Vec<_>, Vec<_>) =
            listed.iter().map(|issuer| &issuer.keys).partition(|keys| matches!(keys, Location::Url { .. }));
        for keys in others.into_iter().chain(urls) {
            if sources.iter().all(|(known, _)| *known != keys) {
                sources.push((keys, KeySource::open(&self.folder, keys, self.cache.as_deref())?));
            }
        }
        self.known.lock().add(&listed)?;
        let with_source = |issuer: &Issuer| {
            let (_, source) = sources.iter().find(|(keys, _)| **keys == issuer.keys).expect("each has been opened");
            (issuer.clone(), source.clone())
        };
        let issuers: Vec<_> = listed.iter().map(with_source).collect();
        if !old.issuers.is_empty() && !old.issuers.iter().map(|it| &it.0).eq(issuers.iter().map(|it| &it.0)) {
            tracing::info!("the issuers of tokens have changed");
        }
        *self.trusted.write() = Arc::new(Trusted { files, issuers });
        Ok(())
    }

    /// Checks a token at the time `unix_ms`. It never waits for a file or a URL.
    pub fn check(&self, token: &str, unix_ms: u64) -> Result<Grant, BadToken> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(BadToken::TooLong);
        }
        let kid = jsonwebtoken::decode_header(token).map_err(|_| BadToken::Malformed)?.kid;
        let trusted = self.trusted.read().clone();
        let mut refusal = BadToken::Forged;
        for (issuer, source) in &trusted.issuers {
            for key in source.keys().iter().filter(|key| key.id.is_none() || kid.is_none() || key.id == kid) {
                match key.open::<Contents>(token) {
                    Ok(contents) if issuer.accepts(&contents) => {
                        return issuer.grant(contents, trusted.issuers.iter().map(|(other, _)| other), unix_ms);
                    }
                    // Services with many tenants sign for all of them with one key.
                    Ok(_) => refusal = BadToken::Misdirected,
                    Err(ErrorKind::Json(_)) => return Err(BadToken::Malformed),
                    Err(_) => {}
                }
            }
        }
        if refusal == BadToken::Forged
            && let Ok(unchecked) = jsonwebtoken::dangerous::insecure_decode::<Contents>(token)
            && (trusted.issuers.iter())
                .any(|(issuer, source)| issuer.accepts(&unchecked.claims) && source.await_key(kid.as_deref()))
        {
            return Err(BadToken::KeysAwaited);
        }
        Err(refusal)
    }
}
