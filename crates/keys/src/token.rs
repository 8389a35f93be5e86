//! Tokens: the `token` command, which signs one, and the check that turns one into a caller.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use loom_protocol::{Caller, Role};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::folder::{self, LOGIN_KEYS, TOKEN_SECRET};

const MAX_TOKEN_BYTES: usize = 8 << 10;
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
    #[arg(long, default_value = "12h", value_parser = humantime::parse_duration)]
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
        let key = EncodingKey::from_secret(secret(&self.keys)?.as_bytes())?;
        Ok(jsonwebtoken::encode(&Header::default(), &Signed { sub: &self.subject, role: self.role, exp }, &key)?)
    }
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "the roles are player, server and operator")
}

/// Subjects that begin with `/` are those of contexts, as the senders of timers and follow-ups.
fn is_subject(text: &str) -> bool {
    (1..=MAX_SUBJECT_BYTES).contains(&text.len()) && !text.starts_with('/') && !text.contains(char::is_control)
}

fn secret(folder: &Path) -> anyhow::Result<String> {
    let secret = folder::read(folder, TOKEN_SECRET)?.trim().to_owned();
    ensure!(secret.len() >= MIN_SECRET_BYTES, "{TOKEN_SECRET} must hold at least {MIN_SECRET_BYTES} characters");
    Ok(secret)
}

/// What tokens of the studio's login service must claim, since that service may sign tokens for other uses too.
///
/// ```
/// let rules = loom_keys::TokenRules {
///     issuer: Some("https://login.example.com".into()),
///     audience: Some("emberfall".into()),
/// };
/// ```
#[derive(Clone, Debug, Default)]
pub struct TokenRules {
    /// The required `iss`.
    pub issuer: Option<String>,
    /// The required `aud`. Without one, tokens that name an audience are refused.
    pub audience: Option<String>,
}

/// Checks tokens against the cluster's secret and the public keys of the studio's login service.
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
    signers: Vec<Signer>,
}

/// Its keys are read one by one, so that one of an unknown type does not spoil the others.
#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

struct Signer {
    id: Option<String>,
    key: DecodingKey,
    /// Allows only the algorithms of the key's own family, so that a public key can't be passed off as a secret.
    validation: Validation,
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
    #[error("the token is not a JWT with `sub` and a `role` of player, server or operator")]
    Malformed,
    /// No known key signed it.
    #[error("the token was not signed with a key that this cluster trusts")]
    Forged,
    /// Its issuer or audience is wrong.
    #[error("the token's `iss` or `aud` is not the one that this cluster expects")]
    Misdirected,
    /// Its `sub` is not allowed.
    #[error("a token's subject is 1 to 128 bytes of text, and does not begin with `/`")]
    Subject,
    /// Its `exp` has passed.
    #[error("the token has expired")]
    Expired,
    /// Its `nbf` has not come.
    #[error("the token is not valid yet")]
    Early,
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    role: Role,
    exp: Option<f64>,
    nbf: Option<f64>,
}

impl Grant {
    /// Takes a token at its word, for development. It is `ROLE:SUBJECT`, such as `player:ada`, or a JWT that anyone
    /// may have signed.
    pub fn believe(token: &str, unix_ms: u64) -> Result<Self, BadToken> {
        let claims = match token.split_once(':') {
            Some((role, subject)) => {
                let role = parse_role(role).map_err(|_| BadToken::Malformed)?;
                Claims { sub: subject.into(), role, exp: None, nbf: None }
            }
            None if token.len() > MAX_TOKEN_BYTES => return Err(BadToken::Malformed),
            None => jsonwebtoken::dangerous::insecure_decode(token).map_err(|_| BadToken::Malformed)?.claims,
        };
        claims.grant(unix_ms)
    }
}

impl Claims {
    fn grant(self, unix_ms: u64) -> Result<Grant, BadToken> {
        let Self { sub, role, exp, nbf } = self;
        let expires_ms = exp.map_or(u64::MAX, |seconds| (seconds * 1000.0) as u64);
        if expires_ms <= unix_ms {
            Err(BadToken::Expired)
        } else if nbf.is_some_and(|seconds| seconds - NOT_BEFORE_LEEWAY_S > unix_ms as f64 / 1000.0) {
            Err(BadToken::Early)
        } else if !is_subject(&sub) {
            Err(BadToken::Subject)
        } else {
            Ok(Grant { caller: Caller { subject: sub.into(), role }, expires_ms })
        }
    }
}

impl TokenChecker {
    /// Reads a key folder.
    pub fn load(folder: &Path, rules: &TokenRules) -> anyhow::Result<Self> {
        let mut signers = Vec::new();
        if folder.join(LOGIN_KEYS).exists() {
            let set: KeySet = serde_json::from_str(&folder::read(folder, LOGIN_KEYS)?)
                .with_context(|| format!("{LOGIN_KEYS} is not a JSON Web Key Set"))?;
            for key in &set.keys {
                ensure!(key["kty"] != "oct", "{LOGIN_KEYS} may hold public keys only");
                match Signer::of_login_key(key, rules) {
                    Ok(signer) => signers.push(signer),
                    // Login services add such keys unasked, and RFC 7517 says to ignore them.
                    Err(why) => tracing::warn!(kid = %key["kid"], %why, "a key in {LOGIN_KEYS} is ignored"),
                }
            }
            ensure!(
                !signers.is_empty() || folder.join(TOKEN_SECRET).exists(),
                "{LOGIN_KEYS} has no key that can check a token, and there is no {TOKEN_SECRET}"
            );
        }
        if signers.is_empty() || folder.join(TOKEN_SECRET).exists() {
            let key = DecodingKey::from_secret(secret(folder)?.as_bytes())?;
            signers.push(Signer::new(None, key, &TokenRules::default()));
        }
        Ok(Self { signers })
    }

    /// Checks a token at the time `unix_ms`.
    pub fn check(&self, token: &str, unix_ms: u64) -> Result<Grant, BadToken> {
        self.claims(token)?.grant(unix_ms)
    }

    fn claims(&self, token: &str) -> Result<Claims, BadToken> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(BadToken::Malformed);
        }
        let header = jsonwebtoken::decode_header(token).map_err(|_| BadToken::Malformed)?;
        let may_have_signed = |signer: &&Signer| signer.id.is_none() || header.kid.is_none() || signer.id == header.kid;
        for signer in self.signers.iter().filter(may_have_signed) {
            match jsonwebtoken::decode(token, &signer.key, &signer.validation).map_err(|error| error.into_kind()) {
                Ok(token) => return Ok(token.claims),
                Err(ErrorKind::Json(_)) => return Err(BadToken::Malformed),
                Err(ErrorKind::InvalidIssuer | ErrorKind::InvalidAudience | ErrorKind::MissingRequiredClaim(_)) => {
                    return Err(BadToken::Misdirected);
                }
                Err(_) => {}
            }
        }
        Err(BadToken::Forged)
    }
}

impl Signer {
    /// An error says why the key checks no tokens.
    fn of_login_key(members: &Value, rules: &TokenRules) -> anyhow::Result<Self> {
        let key = Jwk::deserialize(members).context("its type is unknown, or it is malformed")?;
        let common = &key.common;
        let is_for_signatures = common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
        let may_verify = common.key_operations.as_ref().is_none_or(|all| all.contains(&KeyOperations::Verify));
        ensure!(is_for_signatures && may_verify, "its `use` or `key_ops` says that it is not for checking signatures");
        let decoding = DecodingKey::from_jwk(&key).context("its type is unknown, or it is malformed")?;
        let mut signer = Self::new(common.key_id.clone(), decoding, rules);
        if let Some(name) = members["alg"].as_str() {
            // RFC 9864's name for EdDSA on that curve.
            let only = if name == "Ed25519" { Some(Algorithm::EdDSA) } else { name.parse().ok() };
            signer.validation.algorithms.retain(|&algorithm| Some(algorithm) == only);
            ensure!(!signer.validation.algorithms.is_empty(), "its `alg` is no known signature with such a key");
        }
        Ok(signer)
    }

    fn new(id: Option<String>, key: DecodingKey, rules: &TokenRules) -> Self {
        let mut validation = Validation::new_for_family(key.family());
        // Times are checked against the cluster's clock instead of this machine's.
        (validation.validate_exp, validation.validate_nbf) = (false, false);
        validation.required_spec_claims.clear();
        if let Some(issuer) = &rules.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".into());
        }
        if let Some(audience) = &rules.audience {
            validation.set_audience(&[audience]);
            validation.required_spec_claims.insert("aud".into());
        }
        Self { id, key, validation }
    }
}
