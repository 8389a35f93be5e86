//! One run, from the scenario's file to the verdict.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use emberfall_check::{Limits, Time};
use indicatif::{ProgressBar, ProgressStyle};
use loom_local::{CpuList, Usage};

use crate::args::PlayArgs;
use crate::clock::{self, SECOND};
use crate::load::{Crew, Dialer, Settings, Shared};
use crate::plan::{Part, Plan};
use crate::report::{self, About, Measurements};
use crate::scenario::{Place, Scenario};
use crate::stage::{self, Stage};

/// Lets every thread be ready before the first event is due.
const LEAD_TIME: Duration = Duration::from_millis(200);
/// For shared links, questions to the cluster, and files.
const SPARE_FILES: u64 = 500;
/// With a socket for each player, every output costs a read, and those are most of the work.
const SOCKETS_PER_THREAD: u32 = 2_500;

/// Runs `emberfall play`.
pub fn play(args: &PlayArgs) -> ExitCode {
    report::exit_code(run(args))
}

fn run(args: &PlayArgs) -> Result<bool> {
    let part = args.running.part.unwrap_or(Part::WHOLE);
    let plan = Arc::new(plan(args, part)?);
    let stage = Stage::open(args, &plan.scenario)?;
    args.clients.load_cpus.iter().try_for_each(pin_this_thread)?;

    let crew = set_up(args, &plan, &stage)?;
    let start = start_time(args, part, &stage);
    let (load, own_cpu) = (crew.shared(), Usage::of(std::process::id()).cpu);
    std::thread::scope(|scope| {
        scope.spawn(|| show_progress(&load, start, plan.scenario.seconds));
        if part.index == 0 {
            stage::perform(scope, &stage, &plan, &load, start);
        }
        crew.play(start)
    })?;
    let runner_cpu_s = (Usage::of(std::process::id()).cpu - own_cpu).as_secs_f64();

    let (tally, mut history) = crew.finish()?;
    let about = About {
        scenario: args.scenario.display().to_string(),
        command: std::env::args()
            .filter(|word| args.running.token.as_ref().is_none_or(|token| !word.contains(token)))
            .collect(),
        seconds: plan.scenario.seconds,
        started_unix_ms: start.0 / clock::MILLISECOND,
        streams: plan.scenario.streams.iter().map(|stream| stream.name.get_ref().clone()).collect(),
        nodes: stage.addresses().len(),
        tolerates: stage.tolerates,
        encoding: args.clients.encoding.subprotocol().to_owned(),
        tick_us: args.clients.tick_us,
        parts: vec![part.index],
        part_count: part.count,
        runner_cpu_s,
    };
    let observations = stage.close(start, history.as_mut());
    if let (Some(history), Some(file)) = (&history, &args.history) {
        history.save(file).with_context(|| format!("writing {}", file.display()))?;
    }
    // One part's history has holes where the others acted, so it is checked only after the merge.
    let verdict = history.filter(|_| part.count == 1).map(|mut history| check(&mut history, about.tolerates));
    report::publish(&Measurements { about, tally, observations, verdict }, &args.outputs)
}

fn plan(args: &PlayArgs, part: Part) -> Result<Plan> {
    let scenario = read_scenario(args)?;
    let for_sockets = || (scenario.world.players.get_ref() / part.count).div_ceil(SOCKETS_PER_THREAD) as usize;
    let threads = args.clients.threads.map(usize::from).or_else(|| args.clients.socket_per_player.then(for_sockets));
    let plan = Plan::new(scenario, part, threads);
    let allowed = loom_local::allow_many_sockets();
    if args.clients.socket_per_player {
        let own_players = plan.own_rooms(Place::World).flat_map(|room| plan.starters(room));
        let needed = own_players.count() as u64 + SPARE_FILES;
        ensure!(
            needed <= allowed,
            "a socket for each player needs {needed} open files, and `ulimit -Hn` allows {allowed}"
        );
    }
    Ok(plan)
}

fn set_up(args: &PlayArgs, plan: &Arc<Plan>, stage: &Stage) -> Result<Crew> {
    let began = clock::now();
    eprintln!("Setting up {} regions and {} players, with {} load threads…", plan.regions, plan.players, plan.threads);
    let settings = Settings {
        addresses: stage.addresses(),
        dialer: Dialer::new(args.clients.encoding, stage.access.as_ref())?,
        tick: Duration::from_micros(args.clients.tick_us),
        max_open: args.clients.max_open,
        socket_per_player: args.clients.socket_per_player,
        focus: (!args.no_check).then(|| plan.focus(f64::from(args.check_millions) * 1e6)),
    };
    let crew = Crew::set_up(plan.clone(), settings).map_err(|error| stage.with_crashes(error))?;
    eprintln!("Set up in {:.1?}.", clock::now().since(began));
    Ok(crew)
}

/// When the first event is due. The report says so if that has passed already.
fn start_time(args: &PlayArgs, part: Part, stage: &Stage) -> Time {
    let start =
        args.running.start_at.map_or(clock::after(clock::now(), LEAD_TIME), |time| Time(u64::from(time) * SECOND));
    if start < clock::now() {
        let late = clock::now().since(start);
        stage.notice(format!("part {} started {late:.1?} late: give `--start-at` more time", part.index));
    }
    start
}

pub(crate) fn check(history: &mut emberfall_check::History, tolerates: usize) -> emberfall_check::Report {
    eprintln!("Checking {} events…", history.records().len());
    let mut limits = Limits::default();
    limits.patience.iter_mut().for_each(|patience| patience.tolerates = tolerates);
    emberfall_check::check(history, &limits)
}

fn read_scenario(args: &PlayArgs) -> Result<Scenario> {
    let read = || Scenario::parse(&std::fs::read_to_string(&args.scenario)?);
    let mut scenario = read().with_context(|| args.scenario.display().to_string())?;
    ensure!((0.0..=1e6).contains(&args.rate_scale), "`--rate-scale` is from 0 to 1,000,000");
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.seconds = args.seconds.unwrap_or(scenario.seconds);
    scenario.nodes = args.own.nodes.unwrap_or(scenario.nodes);
    scenario.cores = args.own.cores.unwrap_or(scenario.cores);
    scenario.streams.iter_mut().for_each(|stream| stream.rate.scale(args.rate_scale));
    Ok(scenario)
}

/// Threads started afterwards inherit it.
#[cfg(target_os = "linux")]
fn pin_this_thread(cpus: &CpuList) -> Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cpus.0.iter().for_each(|&cpu| set.set(cpu));
    rustix::thread::sched_setaffinity(None, &set).context("holding the runner to `--load-cpus`")
}

#[cfg(not(target_os = "linux"))]
fn pin_this_thread(_: &CpuList) -> Result<()> {
    anyhow::bail!("`--load-cpus` works only on Linux")
}

/// A bar on a terminal, and otherwise a line now and then.
fn show_progress(load: &Shared, start: Time, seconds: u32) {
    let style = ProgressStyle::with_template("{bar:30} {pos}/{len} s  {msg}").expect("the template is well formed");
    let bar = ProgressBar::new(seconds.into()).with_style(style);
    for second in 1..=u64::from(seconds) {
        clock::sleep_until(Time(start.0 + second * SECOND));
        let recent = load.take_recent();
        let figures =
            format!("{} events/s, p99 {:.1} ms", report::grouped(recent.count() as f64), recent.quantile_ms(0.99));
        if bar.is_hidden() && second.is_multiple_of(10) {
            eprintln!("{second:>4} s  {figures}");
        }
        bar.set_position(second);
        bar.set_message(figures);
    }
    bar.finish_and_clear();
}
