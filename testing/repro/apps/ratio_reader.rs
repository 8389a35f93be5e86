//! A Rust client that has `libs_builds` divide by zero, and prints the result and its record as `serde_json::Value`s.
//!
//! Its arguments are an address, the authority's file, a token, and `json` or `default` for the encoding.

use loom_client::{Client, Encoding, Path, Settings};
use serde_json::{Value, json};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, address, authority, token, way] = &arguments[..] else { return Err("four arguments are needed".into()) };
    let settings = Settings::new([address]).authority(std::fs::read(authority)?).token(token);
    let client = Client::connect(if way == "json" { settings.encoding(Encoding::Json) } else { settings }).await?;
    let result = client.session().call::<Value>(&Path::root(), "rate", &json!({"kills": 3, "deaths": 0})).await?.value;
    let batch = client.feed("ratios", "warehouse")?.next::<Value>().await?;
    println!("{}", json!([result, batch.records[0].data["ratio"]]));
    Ok(())
}
