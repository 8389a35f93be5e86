#[loom::data]
struct Player {
    #[serde(skip)]
    cached: u32,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    items: Vec<u32>,
    #[serde(rename(serialize = "coins"))]
    gold: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    friends: Vec<u32>,
    #[serde(skip)]
    marker: std::marker::PhantomData<u8>,
}

#[loom::data]
#[serde(tag = "is")]
enum Prize {
    Gold { amount: u128 },
    #[serde(skip_deserializing)]
    Secret,
}

fn main() {}
