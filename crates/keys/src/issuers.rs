//! Whose tokens a cluster takes, and what each issuer's may grant.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use loom_protocol::Role;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::folder::{self, ISSUERS, LOGIN_KEYS, TOKEN_SECRET};
use crate::key_source::Location;
use crate::token::{BadToken, Contents, Grant, is_subject};

const MAX_PREFIX_BYTES: usize = 32;
/// Clients take two tokens for one caller's if they agree in these, and in `iss`, `sub` and `role`.
const AUDIENCE_CLAIMS: [&str; 3] = ["aud", "azp", "client_id"];

/// The rules for the tokens of the keys in `jwks.json`, whose service may sign tokens for other uses too.
///
/// ```
/// let rules = loom_keys::TokenRules {
///     issuer: Some("https://login.example.com".into()),
///     audience: Some("emberfall".into()),
///     ..Default::default()
/// };
/// ```
#[derive(Clone, Debug, Default)]
pub struct TokenRules {
    /// The required `iss`. Without one, `jwks.json` stands for no issuer by itself.
    pub issuer: Option<String>,
    /// The required `aud`. Without one, tokens that name an audience or an application are refused.
    pub audience: Option<String>,
    /// The highest `role` that they may claim. By default it is `player`.
    pub max_role: Option<Role>,
    /// The claims that handlers see, of these tokens and of those of the cluster's secret.
    pub claims: Vec<String>,
}

/// Data directories [store](crate::known_issuers) these, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Issuer {
    pub(crate) keys: Location,
    /// Empty for any.
    names: Vec<String>,
    /// Empty for none.
    audiences: Vec<String>,
    audience_claim: Option<String>,
    prefix: String,
    /// For a token that claims none. The cluster's own tokens must claim one.
    role: Option<Role>,
    max_role: Role,
    claims: Vec<String>,
    /// An issuer may give other subjects or roles than one of a lower revision.
    #[serde(default)]
    pub(crate) revision: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    issuers: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct Entry {
    issuer: Texts,
    audience: Texts,
    audience_claim: Option<String>,
    jwks: Option<String>,
    /// A file with the authority of the URL's certificate, in place of the system's.
    ca: Option<String>,
    secret: Option<String>,
    prefix: Option<String>,
    role: Option<Role>,
    max_role: Option<Role>,
    #[serde(default)]
    claims: Vec<String>,
    #[serde(default)]
    revision: u32,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string, or a list of strings")]
enum Texts {
    One(String),
    Many(Vec<String>),
}

/// The issuers that these files of the folder stand for, in the order in which they are tried.
pub(crate) fn read(folder: &Path, files: &[&str], rules: &TokenRules) -> anyhow::Result<Vec<Issuer>> {
    let mut listed = Vec::new();
    if files.contains(&ISSUERS) {
        let (text, mistake) = (folder::read(folder, ISSUERS)?, || format!("{ISSUERS} has a mistake"));
        // So it is for a moment whenever it is written.
        ensure!(!text.trim().is_empty(), "{ISSUERS} lists no [[issuers]]. If that is meant, write `issuers = []`");
        let file: File = toml::from_str(&text).with_context(mistake)?;
        listed = file.issuers.into_iter().map(Issuer::try_from).collect::<Result<_, _>>().with_context(mistake)?;
    }
    let own = Issuer {
        keys: Location::Secret(TOKEN_SECRET.into()),
        names: Vec::new(),
        audiences: Vec::new(),
        audience_claim: None,
        prefix: String::new(),
        role: None,
        max_role: Role::Operator,
        claims: rules.claims.clone(),
        revision: 0,
    };
    let login = Issuer {
        keys: Location::File(LOGIN_KEYS.into()),
        names: rules.issuer.iter().cloned().collect(),
        audiences: rules.audience.iter().cloned().collect(),
        role: Some(Role::Player),
        max_role: rules.max_role.unwrap_or(Role::Player),
        ..own.clone()
    };
    let has_login = files.contains(&LOGIN_KEYS) && rules.issuer.is_some() && !use_login_keys(&listed, folder);
    let outside: Vec<_> = has_login.then_some(login).into_iter().chain(listed).collect();
    check_prefixes(&outside).with_context(|| format!("{ISSUERS} has a mistake"))?;
    Ok(files.contains(&TOKEN_SECRET).then_some(own).into_iter().chain(outside).collect())
}

/// Whether one of these has the folder's `jwks.json` for its keys, under whatever path.
pub(crate) fn use_login_keys(issuers: &[Issuer], folder: &Path) -> bool {
    let resolve = |file: &str| folder.join(file).canonicalize().unwrap_or_else(|_| folder.join(file));
    issuers.iter().any(|issuer| matches!(&issuer.keys, Location::File(file) if resolve(file) == resolve(LOGIN_KEYS)))
}

/// Two entries for one service, such as one for each of its audiences, may share their subjects.
fn check_prefixes(issuers: &[Issuer]) -> anyhow::Result<()> {
    for (at, one) in issuers.iter().enumerate() {
        for other in &issuers[..at] {
            let (first, second) = (&one.prefix, &other.prefix);
            let overlap = first.starts_with(second) || second.starts_with(first);
            let is_apart = !overlap || first.is_empty() != second.is_empty();
            ensure!(
                is_apart || (first == second && one.names == other.names),
                "the prefixes `{second}` and `{first}` would let two issuers have the same players. \
                 The issuer of {LOGIN_KEYS} has the empty prefix"
            );
            ensure!(
                first == second || !one.shares_tokens_with(other),
                "the prefixes `{second}` and `{first}` would give each player of {} two subjects. \
                 The issuer of {LOGIN_KEYS} has the empty prefix",
                one.name()
            );
            ensure!(
                !one.shares_name_with(other)
                    || (one.has_usual_audience_claim() && other.has_usual_audience_claim())
                    || (first == second && (one.role, one.max_role) == (other.role, other.max_role)),
                "two entries of {} have different prefixes or roles, and clients can't tell their tokens apart: \
                 the `audience-claim` of each must then be one of {AUDIENCE_CLAIMS:?}",
                one.name()
            );
        }
    }
    Ok(())
}

/// Under another prefix a player would be somebody else: its retries would be applied again, and its ban would end.
/// Retries are kept by role too.
pub(crate) fn check_change(old: &Issuer, new: &Issuer) -> anyhow::Result<()> {
    ensure!(
        old.prefix == new.prefix || !old.shares_tokens_with(new),
        "{ISSUERS} changes the prefix of {} from `{}` to `{}`, which would make all its players new ones",
        new.name(),
        old.prefix,
        new.prefix
    );
    // Without a prefix, a claim beyond `max_role` is refused, so no token changes its role with that.
    let keeps_roles = old.role == new.role && (old.max_role == new.max_role || new.prefix.is_empty());
    ensure!(
        keeps_roles || !old.shares_tokens_with(new),
        "{ISSUERS} changes the roles of {}, so its callers' retries could be applied again",
        new.name()
    );
    Ok(())
}

impl TryFrom<Entry> for Issuer {
    type Error = anyhow::Error;

    fn try_from(entry: Entry) -> anyhow::Result<Self> {
        let list = |texts| match texts {
            Texts::One(text) => vec![text],
            Texts::Many(texts) => texts,
        };
        let (names, audiences): (Vec<String>, Vec<String>) = (list(entry.issuer), list(entry.audience));
        let name = names.first().context("an `issuer` is an empty list")?;
        ensure!(!audiences.is_empty(), "the `audience` of {name} is an empty list");
        let keys = match (entry.jwks, entry.secret, entry.ca) {
            (Some(url), None, ca) if url.contains("://") => Location::url(url, ca)?,
            (Some(file), None, None) => Location::File(file),
            (None, Some(file), None) => Location::Secret(file),
            _ => bail!("{name} needs either `jwks`, which is a file or a URL, or `secret`, a file. `ca` is for a URL"),
        };
        let prefix = entry.prefix.with_context(|| {
            format!(
                "{name} needs a `prefix` for its subjects, such as \"steam:\", which must never change. \
                 The issuer whose players the cluster has already needs \"\""
            )
        })?;
        ensure!(
            prefix.is_empty() || is_subject(&prefix) && prefix.len() <= MAX_PREFIX_BYTES,
            "the `prefix` of {name} may have {MAX_PREFIX_BYTES} bytes, and may not begin with `/`"
        );
        let role = entry.role.unwrap_or(Role::Player);
        let max_role = entry.max_role.unwrap_or(role);
        ensure!(role <= max_role, "the `role` of {name} is above its `max-role`");
        let Entry { audience_claim, claims, revision, .. } = entry;
        Ok(Self { keys, names, audiences, audience_claim, prefix, role: Some(role), max_role, claims, revision })
    }
}

impl Issuer {
    /// Whether it is a login service, and not the cluster itself.
    pub(crate) fn is_outside(&self) -> bool {
        self.role.is_some()
    }

    /// The part that decides its tokens' subjects and roles, unless it can be told from others only by its keys.
    pub(crate) fn terms(&self) -> Option<Self> {
        (!self.names.is_empty()).then(|| Self {
            keys: Location::File(String::new()),
            claims: Vec::new(),
            ..self.clone()
        })
    }

    /// Whether the two give a token that both accept the same subject and role. One that refuses it gives it none.
    pub(crate) fn agrees_with(&self, other: &Self, token: &Contents) -> bool {
        self.prefix == other.prefix
            && self.role_of(token).ok().zip(other.role_of(token).ok()).is_none_or(|(a, b)| a == b)
    }

    fn role_of(&self, token: &Contents) -> Result<Role, BadToken> {
        match (token.role(), self.role) {
            (Some(claimed), _) if claimed <= self.max_role => Ok(claimed),
            // Earlier releases granted that role to this very subject. Under another role, its retries would be applied again.
            (Some(_), _) if self.prefix.is_empty() => Err(BadToken::Role),
            (_, usual) => usual.ok_or(BadToken::Malformed),
        }
    }

    fn name(&self) -> &str {
        self.names.first().map_or(LOGIN_KEYS, String::as_str)
    }

    fn has_usual_audience_claim(&self) -> bool {
        self.audience_claim.as_deref().is_none_or(|claim| AUDIENCE_CLAIMS.contains(&claim))
    }

    fn shares_name_with(&self, other: &Self) -> bool {
        self.names.iter().any(|name| other.names.contains(name))
    }

    /// Whether the settings show both to be one login service, with an audience in common.
    pub(crate) fn shares_tokens_with(&self, other: &Self) -> bool {
        let is_unnamed = self.names.is_empty() || other.names.is_empty();
        let is_one_service = if is_unnamed { self.keys == other.keys } else { self.shares_name_with(other) };
        is_one_service && self.audiences.iter().any(|audience| other.audiences.contains(audience))
    }

    /// Whether a token says that it is this issuer's, and meant for this cluster.
    pub(crate) fn accepts(&self, token: &Contents) -> bool {
        let claim = |name: &str| token.others.get(name).filter(|value| !value.is_null());
        let is_among = |value: &Value, wanted: &[String]| {
            let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            values.iter().any(|value| wanted.iter().any(|wanted| value == wanted))
        };
        // Access tokens often name their application in place of an audience.
        let usual = || claim("aud").or(claim("client_id")).or(claim("azp"));
        let is_ours = if self.audiences.is_empty() {
            usual().is_none()
        } else {
            self.audience_claim.as_deref().map_or_else(usual, claim).is_some_and(|it| is_among(it, &self.audiences))
        };
        is_ours && (self.names.is_empty() || claim("iss").is_some_and(|it| is_among(it, &self.names)))
    }

    /// What a token grants that this issuer has signed.
    pub(crate) fn grant<'a>(
        &self,
        token: Contents,
        mut all: impl Iterator<Item = &'a Self> + Clone,
        unix_ms: u64,
    ) -> Result<Grant, BadToken> {
        let role = self.role_of(&token)?;
        let is_own = !self.is_outside();
        // Otherwise the subject would depend on which of the two has the token's key just now.
        let is_rival = |other: &Self| other.prefix != self.prefix && !other.names.is_empty() && other.accepts(&token);
        if !is_own && all.clone().any(is_rival) {
            return Err(BadToken::Ambiguous);
        }
        let has_prefix_of = |other: &Self| !other.prefix.is_empty() && token.sub.starts_with(&other.prefix);
        if !is_own && self.prefix.is_empty() && all.any(has_prefix_of) {
            return Err(BadToken::Subject);
        }
        token.grant(&self.prefix, role, |name| self.claims.iter().any(|chosen| chosen == name), unix_ms)
    }
}
