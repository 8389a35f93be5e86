#[loom::data]
struct Player {
    #[serde(skip)]
    cached: u32,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    items: Vec<u32>,
    #[serde(default = "three", skip_serializing_if = "Option::is_none")]
    limit: Option<u32>,
    #[serde(rename(serialize = "coins"))]
    gold: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    friends: Vec<u32>,
    #[serde(skip)]
    marker: std::marker::PhantomData<u8>,
    #[serde(with = "String")]
    title: String,
    #[cfg_attr(all(), serde(flatten))]
    rest: std::collections::BTreeMap<String, u32>,
}

fn three() -> Option<u32> {
    Some(3)
}

#[loom::data]
#[serde(untagged)]
enum Length {
    Metres(u8),
    Feet(u8),
}

#[loom::data]
enum Prize {
    #[serde(skip_deserializing)]
    Secret,
    #[serde(other)]
    Unknown,
}

#[loom::data]
#[serde(try_from = "u8")]
struct Percent(u8);

impl From<u8> for Percent {
    fn from(number: u8) -> Self {
        Self(number.min(100))
    }
}

#[allow(unreachable_patterns)]
mod namesakes {
    #[loom::data]
    #[serde(rename_all = "lowercase")]
    enum Metal {
        Gold,
        GOld,
    }

    #[loom::data]
    struct Purse {
        #[serde(alias = "gems")]
        coins: u32,
        gems: u32,
    }
}

#[loom::data]
#[serde(tag = "type")]
enum Item {
    Custom(std::collections::BTreeMap<String, String>),
}

#[loom::data(check = |_: &Level| 1_u8)]
struct Level(u8);

#[loom::data]
#[serde(tag = "is", content = "of")]
enum Mark {
    Skipped(#[serde(skip)] std::marker::PhantomData<u8>),
}

fn main() {}
