use loom::prelude::*;

#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
struct ByHand(u8);

#[loom::data]
struct Wardrobe {
    skin: ByHand,
}

#[loom::context]
struct World {
    skin: Value<ByHand>,
}

#[loom::task]
async fn dye(_task: &Task, _skin: ByHand) -> Result<(), Retry> {
    Ok(())
}

#[loom::events]
impl World {
    #[event]
    fn join(&self, _server: std::net::SocketAddr) {}

    #[event]
    fn hand_over(&self, _parcel: Parcel<World>) {}
}

fn main() {}
