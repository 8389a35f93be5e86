//! A map of tiles, guilds whose members pay dues, and a Rust client that pays by name.
//!
//! With `pay ADDRESS AUTHORITY_FILE TOKEN_FILE` it is that client, and pays once for each line of its input. Otherwise it is a node.

use std::error::Error;
use std::process::ExitCode;

use loom::prelude::*;
use loom_client::{Client, Settings};

#[loom::context(mirror = true)]
struct World {
    #[visible]
    tiles: Map<u32, String>,
    guilds: Children<Guild>,
}

#[loom::context(owner = World)]
struct Guild {
    members: Children<Member>,
}

#[loom::context(owner = Guild, unique, findable = true)]
struct Member {
    payments: Value<u32>,
}

#[loom::refusal]
enum Refusal {
    Missing,
    NameTaken,
}

/// Whether the caller's token names the guild that the target is in.
fn is_of_guild(caller: loom::Applicant<'_>) -> bool {
    caller.target().segments().any(|(kind, name)| kind == "guild" && caller.claim("guild") == name)
}

#[loom::events]
impl World {
    #[event]
    fn paint(&self, tile: u32, bytes: u32) {
        self.tiles.insert(&tile, "x".repeat(bytes as usize));
    }

    #[event]
    fn enrol(&self, cx: &Cx<Self>, member: Name, guild: Address<Guild>) -> Result<(), Refusal> {
        self.guilds.create(&guild.to_name());
        cx.create_unique(&guild.child::<Member>(&member)).map(drop).ok_or(Refusal::NameTaken)
    }

    #[event]
    fn transfer(&self, cx: &Cx<Self>, member: Name, from: Address<Guild>, to: Address<Guild>) -> Result<(), Refusal> {
        self.guilds.create(&to.to_name());
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.release(&member, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.admit(parcel)
    }
}

#[loom::events]
impl Guild {
    #[internal]
    fn release(&self, member: &Name, to: &Address<Guild>) -> Result<Parcel<Member>, Refusal> {
        self.members.detach(member, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn admit(&self, member: Parcel<Member>) -> Result<(), Refusal> {
        self.members.attach(member).map(drop).map_err(|_| Refusal::NameTaken)
    }
}

#[loom::events]
impl Member {
    #[event(allow = is_of_guild(caller))]
    fn pay(&self) -> u32 {
        self.payments.update(|count| *count += 1);
        self.payments.get()
    }

    #[query]
    fn paid(&self) -> u32 {
        self.payments.get()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn pay_by_name(address: &str, authority: &str, token_file: String) -> Result<(), Box<dyn Error>> {
    let fetch = move || std::future::ready(std::fs::read_to_string(&token_file));
    let settings = Settings::new([address]).authority(std::fs::read(authority)?).token_source(fetch);
    let client = Client::connect(settings).await?;
    let session = client.session();
    while tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await?? > 0 {
        match session.call_named::<u32>(("member", "ada"), "pay", &serde_json::json!({})).await {
            Ok(_) => println!("ok"),
            Err(error) => println!("{}", error.code().unwrap_or("failed")),
        }
    }
    Ok(())
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    match &Vec::from_iter(std::env::args())[..] {
        [_, verb, address, authority, token_file] if verb == "pay" => {
            pay_by_name(address, authority, token_file.clone()).map(|()| ExitCode::SUCCESS)
        }
        _ => Ok(loom::main::<World>()),
    }
}
