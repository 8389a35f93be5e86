//! What `cargo run --release` shows a newcomer: five nodes, a game in play, and two ways to upset it.

mod buttons;
mod gold;

use std::io::{BufRead, IsTerminal};
use std::process::ExitCode;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use loom_local::{LocalCluster, Options, Status};
use loom_protocol::Encoding;
use serde_json::{Value, json};

use self::gold::{Audit, Gold};
use crate::clock;
use crate::load::{Crew, Dialer, Settings, Shared};
use crate::plan::{Part, Plan};
use crate::report::{exit_code, grouped};
use crate::scenario::Scenario;

const FIRST_PORT: u16 = 7700;
const FESTIVAL_STREAM: usize = 1;
const FESTIVAL_LASTS: Duration = Duration::from_secs(40);
/// The festival has its full size on a machine with this many cores.
const FESTIVAL_CORES: f64 = 12.0;
const DOWN_FOR: Duration = Duration::from_secs(12);
const MAX_KILLED: usize = 2;
const AUDIT_EVERY: Duration = Duration::from_secs(1);

struct Demo {
    cluster: Mutex<LocalCluster>,
    load: Arc<Shared>,
    state: Mutex<State>,
    line: ProgressBar,
}

#[derive(Default)]
struct State {
    festival_ends: Option<Instant>,
    /// Each node that is down, and when it restarts.
    killed: Vec<(String, Instant)>,
    gold: Gold,
    events_per_s: u64,
    p99_ms: f64,
}

/// Runs the demo until it is interrupted.
pub fn demo() -> ExitCode {
    exit_code(run().map(|()| true))
}

fn run() -> Result<()> {
    let mut scenario = Scenario::parse(include_str!("demo.toml"))?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    scenario.streams[FESTIVAL_STREAM].rate.scale((cores as f64 / FESTIVAL_CORES).min(1.0));
    let plan = Arc::new(Plan::new(scenario, Part::WHOLE, None));
    let world = &plan.scenario.world;
    let opening = u64::from(plan.players) * u64::from(world.gold) + u64::from(plan.regions) * u64::from(world.treasury);
    let gold = Gold::new(opening, plan.players.into(), plan.regions.into());

    println!("Starting five nodes, and founding their cluster…");
    let usual_ports_are_free =
        (FIRST_PORT..FIRST_PORT + 5).all(|port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok());
    let cluster =
        LocalCluster::start(Options { first_port: usual_ports_are_free.then_some(FIRST_PORT), ..Options::default() })?;
    println!("Opening Emberfall for {} players…", grouped(plan.players.into()));
    let dialer = Dialer::new(Encoding::Binary, None)?;
    let tick = Duration::from_millis(1);
    let settings = Settings { addresses: cluster.addresses(), dialer, tick, max_open: 16, focus: None, meeting: None };
    let crew = Crew::set_up(plan, settings)?;
    crew.shared().restart_stream(FESTIVAL_STREAM, FESTIVAL_LASTS.as_secs_f64());

    let buttons = buttons::Server::bind()?;
    greet(&cluster.address(0), buttons.port());
    let demo = Arc::new(Demo {
        cluster: Mutex::new(cluster),
        load: crew.shared(),
        state: Mutex::new(State { gold, ..State::default() }),
        line: ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{wide_msg}")?),
    });
    let beside = |work: Box<dyn FnOnce(&Demo) + Send>| {
        let demo = demo.clone();
        std::thread::spawn(move || work(&demo));
    };
    beside(Box::new(move |demo| buttons.serve(demo)));
    beside(Box::new(Demo::read_keys));
    beside(Box::new(Demo::audit));
    let playing = std::thread::spawn(move || crew.play(clock::now()));
    for second in 1.. {
        std::thread::sleep(Duration::from_secs(1));
        if playing.is_finished() {
            break;
        }
        demo.tend_nodes()?;
        demo.show_figures(second);
    }
    playing.join().ok().context("the load stopped")?
}

fn greet(address: &str, buttons_port: u16) {
    println!(
        "
Emberfall is in play. Every event is on three disks before it is answered.

  Dashboard    http://{address}/?demo={buttons_port}
  Festival     its button there, or f and Enter here: watch one region spread over the nodes
  Kill a node  its button there, or k and Enter here: play goes on, and no gold is lost
  Call it      curl http://{address}/v1/call -d '{{\"to\":\"/region:0/room:0\",\"event\":\"look\"}}'
  Look inside  cargo run --release --bin loom -- --address {address} top
  Measure it   cargo run --release -- play scenarios/smoke.toml --html smoke.html

Ctrl-C stops everything and removes its data.
"
    );
}

impl Demo {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn cluster(&self) -> MutexGuard<'_, LocalCluster> {
        self.cluster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn say(&self, text: &str) {
        self.line.suspend(|| println!("{text}"));
    }

    fn figures(&self) -> Value {
        let (state, now) = (self.state(), Instant::now());
        let festival = state.festival_ends.filter(|&ends| ends > now);
        let killed =
            state.killed.iter().map(|(node, back)| json!({ "node": node, "back_in_s": (*back - now).as_secs() }));
        json!({
            "festival": festival.map(|ends| json!({ "region": "/region:0", "seconds_left": (ends - now).as_secs() })),
            "killed": killed.collect::<Vec<_>>(),
            "gold": state.gold,
            "audit_age_ms": state.gold.age().map(|age| age.as_millis()),
            "events_per_s": state.events_per_s,
            "p99_ms": state.p99_ms,
        })
    }

    fn open_festival(&self) -> Result<Value> {
        let mut state = self.state();
        ensure!(state.festival_ends.is_none_or(|ends| ends <= Instant::now()), "the festival is still on");
        state.festival_ends = Some(Instant::now() + FESTIVAL_LASTS);
        self.load.restart_stream(FESTIVAL_STREAM, 0.0);
        self.say(&format!("A festival opens in /region:0, for {FESTIVAL_LASTS:?}."));
        Ok(json!({ "region": "/region:0" }))
    }

    /// Kills the named node, or else the busiest.
    fn kill(&self, name: Option<&str>) -> Result<Value> {
        let mut cluster = self.cluster();
        ensure!(self.state().killed.len() < MAX_KILLED, "two nodes are down already, which is all that five can bear");
        let busiest = |status: Status| {
            let running = status
                .nodes
                .iter()
                .filter(|node| cluster.node_named(&node.name).is_ok_and(|node| cluster.pid(node).is_some()));
            running.max_by(|one, other| one.events_per_s.total_cmp(&other.events_per_s)).map(|node| node.name.clone())
        };
        let name = match name {
            Some(name) => name.to_owned(),
            None => busiest(cluster.status()?).context("no node is running")?,
        };
        let node = cluster.node_named(&name)?;
        ensure!(cluster.pid(node).is_some(), "{name} is down already");
        cluster.kill(node);
        self.note_death(name.clone());
        Ok(json!({ "node": name }))
    }

    fn note_death(&self, name: String) {
        self.say(&format!("{name} was killed. The others take over, and it restarts in {DOWN_FOR:?}."));
        self.state().killed.push((name, Instant::now() + DOWN_FOR));
    }

    /// Restarts the nodes whose time has come, whoever killed them.
    fn tend_nodes(&self) -> Result<()> {
        let mut cluster = self.cluster();
        for (node, status) in cluster.take_exits() {
            if status.code().is_some_and(|code| code != 0) {
                bail!("{} failed ({status}):\n{}", cluster.name(node), cluster.log_tail(node));
            }
            self.note_death(cluster.name(node));
        }
        let due: Vec<_> = self.state().killed.extract_if(.., |(_, back)| *back <= Instant::now()).collect();
        for (name, _) in due {
            let node = cluster.node_named(&name)?;
            cluster.restart(node)?;
            self.say(&format!("{name} is back, and catches up."));
        }
        Ok(())
    }

    fn show_figures(&self, second: u64) {
        let (recent, mut state) = (self.load.take_recent(), self.state());
        (state.events_per_s, state.p99_ms) = (recent.count(), recent.quantile_ms(0.99));
        let (rate, up, gold) = (grouped(state.events_per_s as f64), 5 - state.killed.len(), &state.gold);
        let line = format!("{rate:>7} events/s   p99 {:>5.1} ms   {up} of 5 nodes up   {gold}", state.p99_ms);
        if self.line.is_hidden() && second % 5 == 1 {
            println!("{line}");
        }
        self.line.set_message(line);
    }

    fn audit(&self) {
        let operator = self.cluster().operator().clone();
        let addresses = self.cluster().addresses();
        for address in addresses.iter().cycle() {
            if let Some(audit) = Audit::take(&operator, address) {
                self.state().gold.judge(&audit);
            }
            std::thread::sleep(AUDIT_EVERY);
        }
    }

    fn read_keys(&self) {
        let input = std::io::stdin();
        if !input.is_terminal() {
            return;
        }
        for line in input.lock().lines().map_while(Result::ok) {
            let result = match line.trim() {
                "f" => self.open_festival(),
                "k" => self.kill(None),
                _ => Err(anyhow::anyhow!("f opens a festival, k kills a node, and Ctrl-C ends the demo")),
            };
            result.err().into_iter().for_each(|error| self.say(&error.to_string()));
        }
    }
}
