//! A Rust client that reads and sends values of `wire_world`, and prints what it gets.
//!
//! Its arguments are an address, the authority's file, a token, and what to do: `mirror`, `query`, `send-json` or `send-typed`.

use std::collections::BTreeMap;

use loom_client::{Client, Path, Settings};

type Tiles = BTreeMap<(i32, i32), u32>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, address, authority, token, way] = &arguments[..] else { return Err("four arguments are needed".into()) };
    let settings = Settings::new([address]).authority(std::fs::read(authority)?).token(token);
    let client = Client::connect(settings).await?;
    if way == "mirror" {
        let mirror = client.mirror(&Path::root()).await?;
        println!("{:?}", mirror.get::<f64>(&["ratio"]));
        println!("{:?}", mirror.get::<u128>(&["serial"]));
        println!("{:?}", mirror.get::<Tiles>(&["tiles"]));
    } else if way.starts_with("send") {
        let (session, args) = (client.session(), BTreeMap::from([("items", BTreeMap::from([(5_u32, 1_u32)]))]));
        let answer = if way == "send-json" {
            session.call::<u32>(&Path::root(), "count", &serde_json::json!(args))
        } else {
            session.call(&Path::root(), "count", &args)
        };
        println!("{:?}", answer.await.map(|committed| committed.value).map_err(|error| error.to_string()));
    } else {
        let all = client.session().call::<(f64, u128, Tiles)>(&Path::root(), "all", &serde_json::json!({})).await;
        println!("{:?}", all.map(|committed| committed.value));
    }
    Ok(())
}
