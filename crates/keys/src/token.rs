//! Tokens: the `token` command, which signs one, and what a token must say once its signature is known to be good.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use jsonwebtoken::{EncodingKey, Header};
use loom_protocol::{Caller, Claims, Role};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::folder::{self, TOKEN_SECRET};

/// Some services list all of a user's groups.
pub(crate) const MAX_TOKEN_BYTES: usize = 16 << 10;
/// The chosen claims travel with each call.
const MAX_CLAIMS_BYTES: usize = 2 << 10;
const MAX_SUBJECT_BYTES: usize = 128;
const MIN_SECRET_BYTES: usize = 32;
/// How far the issuer's clock may be ahead of a node's.
const NOT_BEFORE_LEEWAY_S: f64 = 60.0;

/// Makes a token, signed with the cluster's secret, and prints it.
///
/// ```
/// use std::time::Duration;
///
/// use loom_keys::{Role, TokenArgs};
///
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// let valid_for = Duration::from_secs(3600);
/// let token = TokenArgs { keys, subject: "ada".into(), role: Role::Player, valid_for }.make()?;
/// # anyhow::Ok(())
/// ```
#[derive(Clone, Debug, clap::Args)]
pub struct TokenArgs {
    /// The folder that the `keys` command made.
    #[arg(long, env = "LOOM_KEYS", value_name = "DIR", default_value = "keys")]
    pub keys: PathBuf,
    /// Who the bearer is.
    #[arg(long, visible_alias = "sub")]
    pub subject: String,
    /// What the bearer may do: player, server or operator.
    #[arg(long, default_value = "player", value_parser = parse_role)]
    pub role: Role,
    /// How long the token is valid, such as 15m or 30d.
    #[arg(long, default_value = "12h", value_parser = loom_durations::parse)]
    pub valid_for: Duration,
}

impl TokenArgs {
    /// Runs the command.
    pub fn run(&self) -> anyhow::Result<()> {
        println!("{}", self.make()?);
        Ok(())
    }

    /// Signs the token.
    pub fn make(&self) -> anyhow::Result<String> {
        #[derive(Serialize)]
        struct Signed<'a> {
            sub: &'a str,
            role: Role,
            exp: u64,
        }

        ensure!(is_subject(&self.subject), BadToken::Subject);
        let exp = SystemTime::UNIX_EPOCH.elapsed()?.saturating_add(self.valid_for).as_secs();
        let key = EncodingKey::from_secret(secret(&folder::read(&self.keys, TOKEN_SECRET)?)?)?;
        Ok(jsonwebtoken::encode(&Header::default(), &Signed { sub: &self.subject, role: self.role, exp }, &key)?)
    }
}

/// Reads a role from a command line.
pub fn parse_role(text: &str) -> Result<Role, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "the roles are player, server and operator")
}

/// Subjects that begin with `/` are those of contexts, as the senders of timers and follow-ups.
pub(crate) fn is_subject(text: &str) -> bool {
    (1..=MAX_SUBJECT_BYTES).contains(&text.len()) && !text.starts_with('/') && !text.contains(char::is_control)
}

/// The secret in a file's text.
pub(crate) fn secret(text: &str) -> anyhow::Result<&[u8]> {
    let secret = text.trim();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "a secret such as {TOKEN_SECRET} must hold at least {MIN_SECRET_BYTES} characters"
    );
    Ok(secret.as_bytes())
}

/// What a valid token grants.
///
/// ```
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// # let (role, valid_for) = (loom_keys::Role::Player, std::time::Duration::from_secs(3600));
/// # let token = loom_keys::TokenArgs { keys: keys.clone(), subject: "ada".into(), role, valid_for }.make()?;
/// # let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
/// # let checker = loom_keys::TokenChecker::load(&keys, &Default::default())?;
/// let grant: loom_keys::Grant = checker.check(&token, now_ms)?;
/// assert_eq!(grant.caller.role, loom_keys::Role::Player);
/// assert!(grant.expires_ms > now_ms);
/// # anyhow::Ok(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Who the bearer is.
    pub caller: Caller,
    /// When the grant ends, in Unix ms.
    pub expires_ms: u64,
    pub(crate) proof: Option<Proof>,
    /// Why another node might take the bearer for another caller.
    pub(crate) dissent: Option<BadToken>,
}

/// The token behind a grant, and how often the issuers and their keys had changed when it was checked.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Proof {
    pub(crate) token: Box<str>,
    pub(crate) changes: u64,
}

/// No token may reach a log.
impl std::fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Proof").finish_non_exhaustive()
    }
}

/// Why a token was refused. It never quotes the token.
///
/// ```
/// use loom_keys::BadToken;
///
/// # let folder = tempfile::tempdir()?;
/// # let keys = folder.path().join("keys");
/// # loom_keys::KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make()?;
/// # let (role, valid_for) = (loom_keys::Role::Player, std::time::Duration::from_secs(3600));
/// # let token = loom_keys::TokenArgs { keys: keys.clone(), subject: "ada".into(), role, valid_for }.make()?;
/// # let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
/// # let checker = loom_keys::TokenChecker::load(&keys, &Default::default())?;
/// assert_eq!(checker.check("not a token", now_ms), Err(BadToken::Malformed));
/// assert_eq!(checker.check(&token, now_ms + 86_400_000), Err(BadToken::Expired));
/// # anyhow::Ok(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    /// It isn't a JWT, or lacks a claim.
    #[error(
        "the token is not a JWT with `sub` or, if the cluster's secret signed it, lacks a `role` of player, server or operator"
    )]
    Malformed,
    /// It is over the limit, or its chosen claims are.
    #[error("a token may have {MAX_TOKEN_BYTES} bytes, and its claims for handlers {MAX_CLAIMS_BYTES}")]
    TooLong,
    /// No known key signed it.
    #[error("the token was not signed with a key that this cluster trusts")]
    Forged,
    /// It may be good. Its key is unknown, and its issuer's keys are being fetched or can't be.
    #[error("this node has yet to fetch the keys of the token's issuer: try again")]
    KeysAwaited,
    /// Its issuer or audience is wrong.
    #[error("the token's `iss` or `aud` is not the one that this cluster expects")]
    Misdirected,
    /// Its `sub` is not allowed.
    #[error(
        "a token's subject is 1 to 128 bytes of text, and begins neither with `/` nor with another issuer's prefix"
    )]
    Subject,
    /// Two issuers would take it, and give it different subjects.
    #[error("the token's issuer has two prefixes: the operator must mend issuers.toml, or remove jwks.json")]
    Ambiguous,
    /// It is good, but the cluster has yet to hear of its issuer.
    #[error("the cluster has yet to record the token's issuer: try again")]
    IssuerAwaited,
    /// It is good, but the cluster knows its bearer under another subject or role.
    #[error("this node's issuers.toml gives the token another subject or role than its cluster does: try another node")]
    Contradicted,
    /// It claims more than its issuer may grant.
    #[error(
        "the token's `role` is more than its issuer may grant: the operator can allow it with --token-max-role, or with \
         `max-role` in issuers.toml"
    )]
    Role,
    /// It would be good for ever.
    #[error("the token has no `exp`, and every token must expire")]
    Endless,
    /// Its `exp` has passed.
    #[error("the token has expired")]
    Expired,
    /// Its `nbf` has not come.
    #[error("the token is not valid yet")]
    Early,
}

/// The claims that every token is held to, and all the others.
#[derive(Deserialize)]
pub(crate) struct Contents {
    pub(crate) sub: String,
    exp: Option<f64>,
    nbf: Option<f64>,
    #[serde(flatten)]
    pub(crate) others: Map<String, Value>,
}

impl Contents {
    /// `None` if its `role` is absent or is none of Loom's.
    pub(crate) fn role(&self) -> Option<Role> {
        parse_role(self.others.get("role")?.as_str()?).ok()
    }

    /// What it grants at the time `unix_ms`, to the subject that is `prefix` and its `sub`.
    pub(crate) fn grant(
        self,
        prefix: &str,
        role: Role,
        is_chosen: impl Fn(&str) -> bool,
        unix_ms: u64,
    ) -> Result<Grant, BadToken> {
        let Self { sub, exp, nbf, others } = self;
        let expires_ms = (exp.ok_or(BadToken::Endless)? * 1000.0) as u64;
        let claims = Claims::from_iter(others.into_iter().filter(|(name, _)| is_chosen(name)));
        if expires_ms <= unix_ms {
            Err(BadToken::Expired)
        } else if nbf.is_some_and(|seconds| seconds - NOT_BEFORE_LEEWAY_S > unix_ms as f64 / 1000.0) {
            Err(BadToken::Early)
        } else if !is_subject(&sub) {
            Err(BadToken::Subject)
        } else if claims.bytes() > MAX_CLAIMS_BYTES {
            Err(BadToken::TooLong)
        } else {
            Ok(Grant {
                caller: Caller { subject: [prefix, &sub].concat().into(), role, claims },
                expires_ms,
                proof: None,
                dissent: None,
            })
        }
    }
}

impl Grant {
    /// What an insecure node grants to a caller without a token.
    pub fn of_insecure_node() -> Self {
        Self { caller: Caller::new("", Role::Operator), expires_ms: u64::MAX, proof: None, dissent: None }
    }

    /// Fails unless the [cluster's issuers](crate::TokenChecker::follow_cluster) give the token this subject and role too.
    pub fn check_agreed(&self) -> Result<(), BadToken> {
        self.dissent.map_or(Ok(()), Err)
    }

    /// Takes a token at its word, for development. It is `ROLE:SUBJECT`, such as `player:ada`, or a JWT that anyone
    /// may have signed. Handlers see the `claims` with these names.
    pub fn believe(token: &str, claims: &[String], unix_ms: u64) -> Result<Self, BadToken> {
        let (role, mut contents) = match token.split_once(':') {
            Some((role, subject)) => {
                let role = parse_role(role).map_err(|_| BadToken::Malformed)?;
                (role, Contents { sub: subject.into(), exp: None, nbf: None, others: Map::new() })
            }
            None if token.len() > MAX_TOKEN_BYTES => return Err(BadToken::TooLong),
            None => {
                let decoded = jsonwebtoken::dangerous::insecure_decode::<Contents>(token);
                let contents = decoded.map_err(|_| BadToken::Malformed)?.claims;
                (contents.role().unwrap_or(Role::Player), contents)
            }
        };
        contents.exp.get_or_insert(f64::INFINITY);
        contents.grant("", role, |name| claims.iter().any(|chosen| chosen == name), unix_ms)
    }
}
