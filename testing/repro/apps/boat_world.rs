//! An application for the checks of what links a world to the outside: calls by name, visits, tasks and a feed.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddrV4, TcpStream};
use std::time::Duration;

use loom::prelude::*;

#[loom::context]
struct World {
    players: Children<Player>,
}

#[loom::context(owner = World, placement = Apart, subscribe = true)]
struct Player {
    boats: Children<Boat>,
}

#[loom::context(owner = Player, unique, findable = true)]
struct Boat {
    aboard: Presence,
    partings: Map<Name, Left>,
    voyages: Value<u64>,
    log: Feed<Entry>,
}

#[loom::data]
struct Entry {
    what: String,
    order: String,
    receipt: String,
}

impl loom::Fact for Entry {
    const FEED: &str = "log";
}

#[loom::data]
struct Bill {
    provider: SocketAddrV4,
    order: String,
}

#[loom::refusal]
enum Refusal {
    Missing,
    NameTaken,
}

/// Sends its key and its order as a line, and does as the line that comes back says.
#[loom::task(timeout = "3s", backoff = "100ms")]
async fn charge(task: &Task, bill: Bill) -> Result<String, Retry> {
    let request = format!("{} {}\n", task.key(), bill.order);
    let answer = tokio::task::spawn_blocking(move || ask(bill.provider, &request)).await??;
    match answer.trim().split_once(' ') {
        Some(("paid", receipt)) => Ok(receipt.to_owned()),
        Some(("after", seconds)) => Err(Retry::after(Duration::from_secs(seconds.parse()?), "the provider is busy")),
        Some(("never", why)) => Err(Retry::by_operator(why)),
        _ => Err(Retry::because("the provider has failed")),
    }
}

#[loom::task(concurrency = 1)]
async fn post(task: &Task, bill: Bill) -> Result<String, Retry> {
    let request = format!("{} {}\n", task.key(), bill.order);
    Ok(tokio::task::spawn_blocking(move || ask(bill.provider, &request)).await??)
}

fn ask(provider: SocketAddrV4, request: &str) -> std::io::Result<String> {
    let (mut stream, mut answer) = (TcpStream::connect(provider)?, String::new());
    stream.write_all(request.as_bytes())?;
    BufReader::new(stream).read_line(&mut answer)?;
    Ok(answer)
}

/// Whether the caller is the player to whom the boat belongs.
fn owns(caller: loom::Applicant<'_>) -> bool {
    caller.target().segments().any(|(kind, name)| kind == "player" && caller.is(name))
}

#[loom::events]
impl World {
    #[event]
    fn sign_up(&self, player: Name) {
        self.players.create(&player);
    }

    #[event]
    fn expel(&self, player: Name) {
        self.players.delete(&player);
    }

    #[event(home = player)]
    fn launch(cx: &Cx<Self>, player: Address<Player>, boat: Name) -> Result<(), Refusal> {
        cx.create_unique(&player.child::<Boat>(&boat)).map(drop).ok_or(Refusal::NameTaken)
    }

    #[event(home = to)]
    fn sell(cx: &Cx<Self>, boat: Name, to: Address<Player>) -> Result<(), Refusal> {
        let from: Address<Player> = cx.address_of::<Boat>(&boat).and_then(|it| it.owner()).ok_or(Refusal::Missing)?;
        if from != to {
            let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.hand_over(&boat, &to)?;
            cx.owned(&to).ok_or(Refusal::Missing)?.take_over(parcel)?;
        }
        Ok(())
    }
}

#[loom::events]
impl Player {
    #[internal]
    fn hand_over(&self, boat: &Name, to: &Address<Player>) -> Result<Parcel<Boat>, Refusal> {
        self.boats.get(boat).ok_or(Refusal::Missing)?.note("sold".into(), to.to_name());
        self.boats.detach(boat, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn take_over(&self, cx: &Cx<Self>, boat: Parcel<Boat>) -> Result<(), Refusal> {
        self.boats.attach(boat).map_err(|_| Refusal::NameTaken)?.note("bought".into(), cx.address().to_name());
        Ok(())
    }
}

#[loom::events]
impl Boat {
    #[query(allow = true)]
    fn look(&self) -> u64 {
        self.voyages.get()
    }

    #[event(allow = true)]
    fn chart(&self, bytes: u32) -> String {
        "x".repeat(bytes as usize)
    }

    #[event(allow = owns(caller))]
    fn sail(&self, order: Option<String>) -> u64 {
        self.log.push(Entry { what: "sailed".into(), order: order.unwrap_or_default(), receipt: String::new() });
        self.voyages.update(|count| *count += 1);
        self.voyages.get()
    }

    /// Returns the key of its task.
    #[event]
    fn refit(&self, cx: &Cx<Self>, provider: SocketAddrV4, order: String) -> String {
        let key = cx.start::<charge>(Bill { provider, order: order.clone() });
        self.log.push(Entry { what: "ordered".into(), order, receipt: key.clone() });
        key
    }

    #[on_finished(charge)]
    fn refitted(&self, bill: Bill, receipt: String) {
        self.log.push(Entry { what: "paid".into(), order: bill.order, receipt });
    }

    #[event]
    fn announce(&self, cx: &Cx<Self>, provider: SocketAddrV4, order: String) {
        cx.start::<post>(Bill { provider, order });
    }

    #[on_finished(post)]
    fn announced(&self, _answer: String) {}

    #[internal]
    fn note(&self, what: String, owner: Name) {
        self.log.push(Entry { what, order: owner.to_string(), receipt: String::new() });
    }

    #[on_join(allow = owns(caller) && caller.claim("tier") != "free")]
    fn joined(&self) {}

    #[on_leave]
    fn left(&self, visit: Visit, why: Left) {
        self.partings.insert(&visit.name, why);
    }

    /// Why each player's last visit has ended.
    #[query]
    fn gone(&self) -> Vec<(Name, Left)> {
        self.partings.range(..).collect()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
