//! The claims of a token that the operator has chosen for access rules and handlers to see.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};

use crate::{Caller, Role};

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
    pub fn new(subject: impl Into<compact_str::CompactString>, role: Role) -> Self {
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
