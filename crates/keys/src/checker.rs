//! Finds the issuer that has signed a token, and follows changes of the issuers and their keys.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::ensure;
use jsonwebtoken::errors::ErrorKind;
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::folder::{ISSUERS, LOGIN_KEYS, TOKEN_SECRET};
use crate::issuers::{self, Issuer, TokenRules};
use crate::key_source::KeySource;
use crate::known_issuers::{KnownIssuers, from_log};
use crate::token::{BadToken, Contents, Grant, MAX_TOKEN_BYTES, Proof};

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
    /// A copy of those that never waits for the disk.
    to_log: Mutex<Vec<String>>,
    /// Those that the root shard has logged and that stand, oldest first.
    of_cluster: RwLock<Vec<Issuer>>,
    trusted: RwLock<Arc<Trusted>>,
    /// Counts the changes of the issuers and of their keys.
    changes: Arc<AtomicU64>,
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
        let (to_log, of_cluster, trusted, changes) = Default::default();
        let checker =
            Self { folder: folder.into(), rules: rules.clone(), cache, known, to_log, of_cluster, trusted, changes };
        checker.read_issuers()?;
        checker.trusted.read().issuers.iter().try_for_each(|(_, source)| source.read_file())?;
        // Beside `issuers.toml` the file is most likely left over. Without that, all players would be turned away.
        if !folder.join(ISSUERS).exists() {
            checker.check_login_keys()?;
        }
        let can_check = checker.trusted.read().issuers.iter().any(|(_, source)| source.may_have_keys());
        ensure!(can_check, "no issuer has a key that can check a token, and there is no {TOKEN_SECRET}");
        Ok(checker)
    }

    /// Reads the files again, and returns what is wrong. Whatever is wrong stays as it was.
    pub(crate) fn refresh(&self) -> Vec<String> {
        let deferred = self.known_with_clusters().map(drop);
        let faults = [deferred, self.read_issuers(), self.check_login_keys()];
        let faults = faults.into_iter().filter_map(Result::err).map(|error| format!("{error:#}"));
        let trusted = self.trusted.read().clone();
        faults.chain(trusted.issuers.iter().filter_map(|(_, source)| source.refresh())).collect()
    }

    fn check_login_keys(&self) -> anyhow::Result<()> {
        let issuers = Vec::from_iter(self.trusted.read().issuers.iter().map(|(issuer, _)| issuer.clone()));
        ensure!(
            !self.folder.join(LOGIN_KEYS).exists() || issuers::use_login_keys(&issuers, &self.folder),
            "{LOGIN_KEYS} checks no token, since nothing says whose keys it holds: \
             set --token-issuer and --token-audience, name the file in {ISSUERS}, or delete it"
        );
        Ok(())
    }

    /// Has each key set at a URL fetched soon.
    pub(crate) fn fetch_all(&self) {
        self.trusted.read().issuers.iter().for_each(|(_, source)| source.fetch_soon());
    }

    /// An entry that is refused holds up no other.
    fn read_issuers(&self) -> anyhow::Result<()> {
        let old = self.trusted.read().clone();
        let mut files = vec![TOKEN_SECRET, LOGIN_KEYS, ISSUERS];
        files.retain(|file| old.files.contains(file) || self.folder.join(file).exists());
        if files.is_empty() {
            files.push(TOKEN_SECRET);
        }
        let (mut listed, mut outcome) = (Vec::new(), Ok(()));
        for issuer in issuers::read(&self.folder, &files, &self.rules)? {
            let mut known = self.known.lock();
            match known.check(&issuer).and_then(|()| known.add(&issuer)) {
                Ok(()) => listed.push(issuer),
                refusal => {
                    let in_force = old.issuers.iter().map(|(old, _)| old);
                    listed.extend(
                        in_force.filter(|old| old.keys == issuer.keys && old.shares_tokens_with(&issuer)).cloned(),
                    );
                    outcome = outcome.and(refusal);
                }
            }
        }
        let to_log = self.known.lock().to_log();
        *self.to_log.lock() = to_log;
        let mut sources: Vec<_> = old.issuers.iter().map(|(issuer, source)| (&issuer.keys, source.clone())).collect();
        for Issuer { keys, .. } in &listed {
            if sources.iter().all(|(known, _)| *known != keys) {
                sources.push((keys, KeySource::open(&self.folder, keys, self.cache.as_deref(), self.changes.clone())?));
            }
        }
        let with_source = |issuer: &Issuer| {
            let (_, source) = sources.iter().find(|(keys, _)| **keys == issuer.keys).expect("each has been opened");
            (issuer.clone(), source.clone())
        };
        let issuers: Vec<_> = listed.iter().map(with_source).collect();
        *self.trusted.write() = Arc::new(Trusted { files, issuers });
        if !old.files.is_empty() && !old.issuers.iter().map(|(issuer, _)| issuer).eq(&listed) {
            self.changes.fetch_add(1, SeqCst);
            tracing::info!("the issuers of tokens have changed");
        }
        outcome
    }

    /// The issuers that the cluster must log before their tokens are [agreed](Grant::check_agreed).
    pub fn issuers_to_log(&self) -> Vec<String> {
        self.to_log.lock().clone()
    }

    /// Takes in all that the cluster has logged of [those](Self::issuers_to_log), from any node and oldest first.
    pub fn follow_cluster(&self, logged: &[String]) {
        *self.of_cluster.write() = from_log(logged);
    }

    /// The cluster's issuers and this node's, for a backup. It may write to the disk.
    pub fn known_issuers(&self) -> anyhow::Result<Vec<String>> {
        Ok(self.known_with_clusters()?.to_log())
    }

    /// Fails if a backup's callers, whose issuers [these](Self::known_issuers) were, would be others here. It may write to the disk.
    pub fn check_heir_of(&self, earlier: &[String]) -> anyhow::Result<()> {
        self.known_with_clusters()?.check_heir_of(&from_log(earlier))
    }

    /// The same, and has the cluster log them. Returns whether it has done so.
    pub fn inherit(&self, earlier: &[String]) -> anyhow::Result<bool> {
        let mut known = self.known_with_clusters()?;
        known.inherit(&from_log(earlier))?;
        let to_log = known.to_log();
        let is_logged = from_log(&to_log).iter().all(|issuer| self.of_cluster.read().contains(issuer));
        *self.to_log.lock() = to_log;
        Ok(is_logged)
    }

    fn known_with_clusters(&self) -> anyhow::Result<MutexGuard<'_, KnownIssuers>> {
        let (of_cluster, mut known) = (self.of_cluster.read().clone(), self.known.lock());
        known.defer_to(&of_cluster).map(|()| known)
    }

    /// The first of the cluster's issuers that accepts a token says who its bearer is, until one of a higher revision does.
    fn dissent(&self, issuer: &Issuer, token: &Contents) -> Option<BadToken> {
        if !issuer.is_outside() {
            return None;
        }
        match self.of_cluster.read().iter().filter(|it| it.accepts(token)).min_by_key(|it| Reverse(it.revision)) {
            Some(first) if first.agrees_with(issuer, token) => None,
            Some(first) if first.revision >= issuer.revision => Some(BadToken::Contradicted),
            _ => Some(BadToken::IssuerAwaited),
        }
    }

    /// Ends a grant whose token would be refused now. That costs nothing unless an issuer or a key has changed.
    /// A set that has yet to be read withdraws no key.
    pub fn review(&self, grant: &mut Grant, unix_ms: u64) {
        if let Some(proof) = grant.proof.take_if(|proof| proof.changes != self.changes.load(SeqCst)) {
            // This comes first, since the set may arrive during the check.
            let is_undecided = self.trusted.read().ask_sources_of(&proof.token, KeySource::is_unread);
            match self.check(&proof.token, unix_ms) {
                Ok(fresh) if fresh.caller.is_same_as(&grant.caller) => grant.proof = fresh.proof,
                Err(_) if is_undecided => grant.proof = Some(proof),
                _ => grant.expires_ms = 0,
            }
        }
    }

    /// Checks a token at the time `unix_ms`. It never waits for a file or a URL.
    pub fn check(&self, token: &str, unix_ms: u64) -> Result<Grant, BadToken> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(BadToken::TooLong);
        }
        let kid = jsonwebtoken::decode_header(token).map_err(|_| BadToken::Malformed)?.kid;
        let changes = self.changes.load(SeqCst);
        let trusted = self.trusted.read().clone();
        let mut refusal = BadToken::Forged;
        for (issuer, source) in &trusted.issuers {
            for key in source.keys().iter().filter(|key| key.id.is_none() || kid.is_none() || key.id == kid) {
                match key.open::<Contents>(token) {
                    Ok(contents) if issuer.accepts(&contents) => {
                        let dissent = self.dissent(issuer, &contents);
                        let grant = issuer.grant(contents, trusted.issuers.iter().map(|(other, _)| other), unix_ms)?;
                        return Ok(Grant { proof: Some(Proof { token: token.into(), changes }), dissent, ..grant });
                    }
                    // Services with many tenants sign for all of them with one key.
                    Ok(_) => refusal = BadToken::Misdirected,
                    Err(ErrorKind::Json(_)) => return Err(BadToken::Malformed),
                    Err(_) => {}
                }
            }
        }
        // The key may also have come during this check.
        let may_come = |source: &KeySource| source.await_key(token) || changes != self.changes.load(SeqCst);
        if refusal == BadToken::Forged && trusted.ask_sources_of(token, may_come) {
            return Err(BadToken::KeysAwaited);
        }
        Err(refusal)
    }
}

impl Trusted {
    /// Whether `test` holds for the keys of any issuer that a token claims to be from.
    fn ask_sources_of(&self, token: &str, test: impl Fn(&KeySource) -> bool) -> bool {
        jsonwebtoken::dangerous::insecure_decode::<Contents>(token).is_ok_and(|unchecked| {
            self.issuers.iter().any(|(issuer, source)| issuer.accepts(&unchecked.claims) && test(source))
        })
    }
}
