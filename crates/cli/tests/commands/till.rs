//! An application that takes payments over HTTP, and keeps time by a tick.

use std::time::Duration;

use loom::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub(crate) const PROVIDER: &str = "LOOM_TEST_PROVIDER";
pub(crate) const PERIOD_MS: u64 = 20;

async fn post(task: &Task, gems: u32) -> Result<u32, Retry> {
    let mut stream = TcpStream::connect(std::env::var(PROVIDER)?).await?;
    let headers = format!("Host: provider\r\nIdempotency-Key: {}\r\nConnection: close\r\n", task.key());
    stream.write_all(format!("POST /charges/{gems} HTTP/1.1\r\n{headers}\r\n").as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    match (response.split(' ').nth(1), response.split_once("\r\n\r\n")) {
        (Some("200"), Some((_, body))) => Ok(body.parse()?),
        (Some("401"), _) => Err(Retry::by_operator("the provider said 401")),
        (Some("418"), _) => panic!("a teapot"),
        (status, _) => Err(Retry::because(format!("the provider said {status:?}"))),
    }
}

#[loom::task(concurrency = 3, timeout = "2min", backoff = "10ms")]
async fn charge(task: &Task, gems: u32) -> Result<u32, Retry> {
    post(task, gems).await
}

#[loom::task(timeout = "100ms", backoff = "10ms", deadline = "2s")]
async fn hurry(task: &Task, gems: u32) -> Result<u32, Retry> {
    post(task, gems).await
}

#[loom::task]
async fn haul(_task: &Task, _load: String) -> Result<u32, Retry> {
    Err(Retry::by_operator("it is too heavy"))
}

#[loom::context]
pub(crate) struct Till {
    players: Children<Player>,
}

#[loom::context(owner = [Till, Self], placement = Apart)]
pub(crate) struct Player {
    gems: Counter,
    clock: Value<Clock>,
    wards: Children<Player>,
}

#[loom::data]
#[derive(Default)]
pub(crate) struct Clock {
    pub(crate) start_ms: u64,
    pub(crate) last_ms: u64,
    pub(crate) fired: u64,
    pub(crate) missed: u64,
}

#[loom::events]
impl Till {
    #[event]
    fn join(&self, player: Name) {
        self.players.create(&player);
    }

    #[event]
    fn expel(&self, player: Name) {
        self.players.delete(&player);
    }

    #[event]
    fn foster(&self, cx: &Cx<Self>, ward: Name, guardian: Name) {
        let parcel = self.players.detach(&ward, &cx.address().child::<Player>(&guardian)).unwrap();
        self.players.get_or_create(&guardian).take_in(parcel);
    }
}

#[loom::events]
impl Player {
    #[event]
    fn buy(&self, cx: &Cx<Self>, gems: u32, #[default] in_haste: bool) -> String {
        if in_haste { cx.start::<hurry>(gems) } else { cx.start::<charge>(gems) }
    }

    #[event]
    fn order(&self, cx: &Cx<Self>, loads: u32, bytes: usize) {
        (0..loads).for_each(|_| drop(cx.start::<haul>("x".repeat(bytes))));
    }

    #[on_finished(haul)]
    fn hauled(&self, _weight: u32) {}

    #[internal]
    fn take_in(&self, ward: Parcel<Self>) {
        assert!(self.wards.attach(ward).is_ok());
    }

    #[on_finished(charge)]
    fn credit(&self, gems: u32) {
        self.gems.add(gems.into());
    }

    #[on_finished(hurry)]
    fn credit_in_haste(&self, _asked: u32, gems: u32) {
        self.credit(gems);
    }

    #[event]
    fn wind(&self, cx: &Cx<Self>) {
        self.clock.set(Clock { start_ms: cx.now_ms(), ..Clock::default() });
        cx.timer("tick").every(Duration::from_millis(PERIOD_MS)).tick();
    }

    #[internal]
    fn tick(&self, cx: &Cx) {
        self.clock.update(|clock| {
            clock.last_ms = cx.now_ms();
            clock.fired += 1;
            clock.missed += cx.missed_periods();
        });
    }

    #[event(read_only)]
    fn clock(&self) -> Clock {
        self.clock.get()
    }

    #[event(read_only)]
    fn gems(&self) -> String {
        format!("<{}>", self.gems.get())
    }
}
