//! Cards of any JSON that players post, and a Rust client that reads them in each of the ways that there are.
//!
//! With `VERB ADDRESS AUTHORITY_FILE TOKEN` it is that client, and prints what came of the verb. Otherwise it is a node.

use std::error::Error;
use std::process::ExitCode;

use loom::prelude::*;
use loom_client::{Client, Path, Settings};
use serde_json::{Value as Json, json};

#[loom::context(subscribe = true, mirror = true)]
struct World {
    #[visible]
    cards: Map<Name, Json>,
    heard: Outputs<Json>,
    posts: Feed<Post>,
    purses: Children<Purse>,
}

#[loom::context(owner = World, unique, findable = true)]
struct Purse {
    coins: Value<u32>,
}

#[loom::data]
struct Post {
    card: Json,
}

impl loom::Fact for Post {
    const FEED: &str = "posts";
}

#[loom::events]
impl World {
    #[event(allow = true)]
    fn post(&self, cx: &Cx<Self>, card: Json) {
        self.cards.insert(&cx.caller_name(), card.clone());
        self.heard.emit(card.clone());
        self.posts.push(Post { card });
    }

    #[event]
    fn open(&self, cx: &Cx<Self>, purse: Address<Purse>) {
        cx.create_unique(&purse);
    }
}

#[loom::events]
impl Purse {
    #[event]
    fn add(&self, coins: u32) -> u32 {
        self.coins.update(|all| *all += coins);
        self.coins.get()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn act(verb: &str, settings: Settings) -> Result<String, Box<dyn Error>> {
    let client = Client::connect(settings).await?;
    let coin = json!({"coins": 1});
    let answer = match verb {
        "read-feed" => return Ok(client.feed("posts", "rust")?.next::<Post>().await?.records.len().to_string()),
        "read-view" => return Ok(client.mirror(&Path::root()).await?.view()["cards"]["bob"].to_string()),
        "add-by-name" => client.session().call_named::<u32>(("purse", "ada"), "add", &coin),
        _ => client.session().call::<u32>(&"/purse:ada".parse()?, "add", &coin),
    };
    drop(client);
    Ok(answer.await?.value.to_string())
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    match &Vec::from_iter(std::env::args())[..] {
        [_, verb, address, authority, token] if verb.starts_with("read-") || verb.starts_with("add-") => {
            let settings = Settings::new([address]).authority(std::fs::read(authority)?).token(token);
            println!("{}", act(verb, settings).unwrap_or_else(|error| format!("failed: {error}")));
            Ok(ExitCode::SUCCESS)
        }
        _ => Ok(loom::main::<World>()),
    }
}
