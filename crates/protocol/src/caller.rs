//! Who sent a call: a token's subject, its role, and the claims that the operator has chosen for handlers to see.

use std::sync::Arc;

use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};

/// Who sent a call, according to its token.
///
/// ```
/// use loom_protocol::{Caller, Role};
///
/// fn may_spend(caller: &Caller, owner: &str) -> bool {
///     caller.role >= Role::Server || caller.subject == owner
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Caller {
    /// The token's `sub`, after its issuer's prefix if that has one. Empty on an insecure node.
    pub subject: CompactString,
    /// What the token grants.
    pub role: Role,
    /// For [`Self::claim`]. They are left out when a caller is stored or sent to a client.
    #[serde(skip)]
    pub claims: Claims,
}

/// What a caller may do. Each role may do all that the ones before it may.
///
/// ```
/// use loom_protocol::Role;
///
/// assert!(Role::Player < Role::Server && Role::Server < Role::Operator);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// An end user.
    Player,
    /// One of the application's own servers.
    Server,
    /// Runs the cluster.
    Operator,
}

/// Some of a token's claims. Read one with [`Caller::claim`].
///
/// ```
/// use loom_protocol::{Caller, Claims, Role};
///
/// let claims = Claims::from_iter([("tier".to_owned(), "gold".into())]);
/// assert_eq!(Caller { claims, ..Caller::new("ada", Role::Player) }.claim("tier"), "gold");
/// ```
// It is a JSON object's text, behind one thin pointer, since every call copies it and few read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claims(Option<Arc<String>>);

impl Claims {
    /// How many bytes they add to each call.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |text| text.len())
    }
}

impl FromIterator<(String, Value)> for Claims {
    fn from_iter<I: IntoIterator<Item = (String, Value)>>(claims: I) -> Self {
        let claims = Map::from_iter(claims);
        Self((!claims.is_empty()).then(|| Value::Object(claims).to_string().into()))
    }
}

impl Caller {
    /// A caller without claims.
    #[inline]
    pub fn new(subject: impl Into<CompactString>, role: Role) -> Self {
        Self { subject: subject.into(), role, claims: Claims::default() }
    }

    /// One of the token's claims. It is `Null` if the token lacks it, or the operator has not chosen it.
    pub fn claim(&self, name: &str) -> Value {
        let claims = self.claims.0.as_ref().and_then(|text| serde_json::from_str::<Map<_, _>>(text).ok());
        claims.and_then(|mut claims| claims.remove(name)).unwrap_or_default()
    }

    /// Whether both have one subject and role. Claims may change from one token to the next.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.subject == other.subject && self.role == other.role
    }
}

/// For `#[serde(with)]` in messages between nodes. A [`Caller`]'s own form has no claims, since applications may have stored it.
#[doc(hidden)]
pub mod with_claims {
    use super::{Caller, Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(caller: &Caller, serializer: S) -> Result<S::Ok, S::Error> {
        (caller, &caller.claims).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Caller, D::Error> {
        let (caller, claims) = Deserialize::deserialize(deserializer)?;
        Ok(Caller { claims, ..caller })
    }
}
