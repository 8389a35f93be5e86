//! Paths whose type says what they lead to.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use loom_protocol::Path;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::data::plain_code::{plainly, put_text, take_text};
use crate::data::{plain, text};
use crate::encoding::is_making_up;
use crate::{Context, Name, OwnedBy, Root};

/// The path of a context of type `C`, which may or may not exist. As an argument, any other path is a `bad_request`.
///
/// It gives no access by itself: an owner turns it into a reference with [`Cx::owned`](crate::Cx::owned), and anybody
/// can [`send`](crate::Cx::send) to it.
///
/// ```
/// use loom::Address;
/// # #[loom::context] struct World { rooms: loom::Children<Room> }
/// # #[loom::context(owner = World)] struct Room { players: loom::Children<Player> }
/// # #[loom::context(owner = Room)] struct Player {}
/// # #[loom::events] impl World {}
/// # #[loom::events] impl Room {}
/// # #[loom::events] impl Player {}
///
/// let hall: Address<Room> = "/room:hall".parse()?;
/// let ada: Address<Player> = hall.child(&"ada".parse()?);
/// assert_eq!(ada.to_string(), "/room:hall/player:ada");
/// assert_eq!(ada.owner(), Some(hall));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Address<C>(Path, PhantomData<fn() -> C>);

/// Text that is not the path of a context of the wanted kind.
///
/// ```
/// use loom::{Address, BadAddress};
/// # #[loom::context] struct World { rooms: loom::Children<Room> }
/// # #[loom::context(owner = World)] struct Room { players: loom::Children<Player> }
/// # #[loom::context(owner = Room)] struct Player {}
/// # #[loom::events] impl World {}
/// # #[loom::events] impl Room {}
/// # #[loom::events] impl Player {}
///
/// let error: BadAddress = "/room:hall".parse::<Address<Player>>().unwrap_err();
/// assert!(error.to_string().contains("`player`"));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not the path of a context of kind `{0}`")]
pub struct BadAddress(&'static str);

impl<C: Root> Address<C> {
    /// `/`.
    pub fn root() -> Self {
        Self::trusted(Path::root())
    }
}

impl<C> Address<C> {
    pub(crate) fn trusted(path: Path) -> Self {
        Self(path, PhantomData)
    }

    /// The address of the child with this name.
    pub fn child<T: OwnedBy<C>>(&self, name: &Name) -> Address<T> {
        Address::trusted(self.0.child(T::KIND, name).expect("kinds and names are checked when they are made"))
    }

    /// The address of the direct owner, if that is an `O`.
    pub fn owner<O: Context>(&self) -> Option<Address<O>>
    where
        C: OwnedBy<O>,
    {
        self.0.parent()?.try_into().ok()
    }

    /// The context's own name. Empty for the root.
    pub fn name(&self) -> &str {
        self.0.last().map_or("", |(_, name)| name)
    }

    /// The same as a [`Name`]. This does not compile for the root, which has none.
    pub fn to_name(&self) -> Name
    where
        C: Context,
    {
        const { assert!(!C::OWNERS.is_empty(), "the root has no name") };
        self.name().parse().expect("a path ends with a name")
    }

    /// The untyped path.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl<C: Context> TryFrom<Path> for Address<C> {
    type Error = BadAddress;

    fn try_from(path: Path) -> Result<Self, BadAddress> {
        if C::is_path(path.as_str()) { Ok(Self::trusted(path)) } else { Err(BadAddress(C::KIND)) }
    }
}

impl<C: Context> FromStr for Address<C> {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        text.parse::<Path>().map_err(|_| BadAddress(C::KIND))?.try_into()
    }
}

impl<C> AsRef<Path> for Address<C> {
    fn as_ref(&self) -> &Path {
        &self.0
    }
}

impl<C> crate::access::Home for Address<C> {}

impl<C> Clone for Address<C> {
    fn clone(&self) -> Self {
        Self::trusted(self.0.clone())
    }
}

impl<C> PartialEq for Address<C> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<C> Eq for Address<C> {}

impl<C> fmt::Display for Address<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<C> fmt::Debug for Address<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<C> Serialize for Address<C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.as_str())
    }
}

impl<'de, C: Context> Deserialize<'de> for Address<C> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if is_making_up() {
            return Ok(Self::trusted(Path::root().child(C::KIND, "1").expect("a kind is checked when it is made")));
        }
        Path::deserialize(deserializer)?.try_into().map_err(serde::de::Error::custom)
    }
}

plain! {
    [C: Context] Address<C> => text(None, Some(&format!("{}-address", C::KIND))), {
        plainly!(|address, ink| put_text(address.0.as_str(), ink), |bytes| take_text(bytes)?.parse().ok());
    };
}

impl<C: Context> JsonSchema for Address<C> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        format!("{}_address", C::KIND).into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "type": "string",
            "format": format!("{}-address", C::KIND),
            "description": format!("The path of a context of kind `{}`.", C::KIND),
        })
    }
}
