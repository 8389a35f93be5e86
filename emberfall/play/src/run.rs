//! One run, from the scenario's file to the verdict.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use emberfall_check::{History, Limits, Report, Share, Time};
use indicatif::{ProgressBar, ProgressStyle};
use loom_local::{CpuList, Usage};

use crate::args::PlayArgs;
use crate::clock::{self, SECOND};
use crate::load::{Crew, Dialer, Settings, Shared};
use crate::machine;
use crate::meeting::{Extracts, Meeting};
use crate::plan::{Part, Plan};
use crate::report::{self, About, Measurements};
use crate::scenario::{Place, Scenario};
use crate::stage::{self, Stage};

/// Lets every thread be ready before the first event is due.
const LEAD_TIME: Duration = Duration::from_millis(200);
/// For shared links, questions to the cluster, and files.
const SPARE_FILES: u64 = 500;

/// At the height of a check, with what the packed history takes.
const BYTES_PER_CHECKED_EVENT: f64 = 100.0;
/// The checker numbers events in 31 bits.
const MAX_CHECKED_EVENTS: f64 = 2e9;
/// Where the system does not say how much memory there is.
const ASSUMED_MEMORY: u64 = 8 << 30;

/// Plays once, and reports. Returns whether the run passed.
pub(crate) fn once(args: &PlayArgs) -> Result<bool> {
    report::publish(&measure(args)?, &args.outputs)
}

pub(crate) fn measure(args: &PlayArgs) -> Result<Measurements> {
    let part = Part { meets: !args.running.meet.is_empty(), ..args.running.part.unwrap_or(Part::WHOLE) };
    let plan = Arc::new(plan(args, part)?);
    let stage = Stage::open(args, &plan.scenario)?;
    args.clients.load_cpus.iter().try_for_each(pin_this_thread)?;

    let crew = set_up(args, &plan, &stage)?;
    let (load, host) = (crew.shared(), crew.shared());
    let extracts =
        load.meeting().map(|meeting| meeting.listen(move |traveller| host.welcome(traveller))).transpose()?;
    let start = start_time(args, part, &stage);
    let own_cpu = Usage::of(std::process::id()).cpu;
    let traffic = std::thread::scope(|scope| {
        scope.spawn(|| show_progress(&load, start, plan.scenario.seconds));
        let network = scope.spawn(|| machine::watch_network(start, plan.scenario.seconds, args.clients.link_mbit));
        if part.index == 0 {
            stage::perform(scope, &stage, &plan, &load, start);
        }
        crew.play(start).map(|()| network.join().unwrap_or_default())
    })?;
    let runner_cpu_s = (Usage::of(std::process::id()).cpu - own_cpu).as_secs_f64();

    crew.await_outputs(clock::now())?;
    let mut history = crew.take_history()?;
    stage.record_disturbances(start, history.as_mut());
    let mut foreign = None;
    if let (Some(history), Some(meeting), Some(extracts)) = (&history, load.meeting(), &extracts) {
        let gathered = exchange(history, &plan, meeting, extracts);
        foreign = gathered.inspect_err(|error| stage.notice(format!("part {}: {error:#}", part.index))).ok();
    }
    let closing_reads = match (&mut history, &foreign) {
        (Some(history), Some(foreign)) => {
            emberfall_check::closing_reads_of_share(history, foreign, &plan.share_of(part.index))
        }
        (Some(history), None) => emberfall_check::closing_reads(history),
        (None, _) => Vec::new(),
    };
    let mut tally = crew.finish(closing_reads, history.as_mut())?;
    tally.traffic = traffic;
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
        is_checked_by_parts: part.count > 1,
    };
    let observations = stage.close();
    if let (Some(history), Some(file)) = (&history, &args.history) {
        history.save(file).with_context(|| format!("writing {}", file.display()))?;
    }
    let verdict = history.map(|history| judge(history, foreign, &plan, limits(about.tolerates)));
    Ok(Measurements { about, tally, observations, verdict })
}

/// Sends the other load machines what they need of this one's history, and returns what they sent.
fn exchange(history: &History, plan: &Plan, meeting: &Meeting, extracts: &Extracts) -> Result<History> {
    let others = Vec::from_iter((0..plan.part.count).filter(|&other| other != plan.part.index));
    let shares = Vec::from_iter(others.iter().map(|&other| plan.share_of(other)));
    meeting.send_extracts(others.into_iter().zip(history.extracts(&plan.share_of(plan.part.index), &shares)));
    extracts.gather()
}

/// `foreign` is what the other load machines sent, if they did.
fn judge(mut history: History, foreign: Option<History>, plan: &Plan, mut limits: Limits) -> Report {
    eprintln!("Checking {} events…", history.event_count());
    let Part { index, count, meets } = plan.part;
    if count == 1 {
        return emberfall_check::check(&mut history, &limits);
    }
    let mut share = plan.share_of(index);
    match foreign {
        Some(foreign) => history.merge(foreign),
        None => {
            // The others may have changed these rooms unseen, and only machine 0 knows what excuses a wait.
            if meets || share.splits_a_region() {
                share = Share::new(index as u16, []);
            }
            limits.patience = limits.patience.filter(|_| index == 0);
        }
    }
    emberfall_check::check_share(&mut history, &limits, &share)
}

fn plan(args: &PlayArgs, part: Part) -> Result<Plan> {
    let scenario = read_scenario(args)?;
    let mut plan = Plan::new(scenario, part, args.clients.threads.map(usize::from));
    let cores = args.clients.load_cpus.as_ref().map_or(usize::MAX, |cpus| cpus.0.len());
    if args.clients.threads.is_none() && plan.threads > cores {
        plan = Plan::new(plan.scenario, part, Some(cores));
    }
    let mut sockets: usize = (0..plan.threads).map(|thread| plan.audience(thread).count()).sum();
    if args.clients.socket_per_player {
        sockets += plan.own_rooms(Place::World).flat_map(|room| plan.starters(room)).count();
    }
    let (needed, allowed) = (sockets as u64 + SPARE_FILES, loom_local::allow_many_sockets());
    ensure!(
        sockets == 0 || needed <= allowed,
        "a socket for each player and watcher needs {needed} open files, and `ulimit -Hn` allows {allowed}"
    );
    Ok(plan)
}

fn set_up(args: &PlayArgs, plan: &Arc<Plan>, stage: &Stage) -> Result<Crew> {
    let began = clock::now();
    eprintln!("Setting up {} regions and {} players, with {} load threads…", plan.regions, plan.players, plan.threads);
    let fitting = machine::available_bytes().unwrap_or(ASSUMED_MEMORY) as f64 / BYTES_PER_CHECKED_EVENT;
    let each_checks = args.check_millions.map_or(fitting, |millions| f64::from(millions) * 1e6).min(MAX_CHECKED_EVENTS);
    let settings = Settings {
        addresses: stage.addresses(),
        dialer: Dialer::new(args.clients.encoding, stage.access.as_ref())?,
        tick: Duration::from_micros(args.clients.tick_us),
        max_open: args.clients.max_open,
        focus: (!args.no_check).then(|| plan.focus(each_checks * f64::from(plan.part.count))),
        meeting: plan.part.meets.then(|| Meeting::open(&args.running.meet, plan.part)).transpose()?,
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

pub(crate) fn limits(tolerates: usize) -> Limits {
    let mut limits = Limits::default();
    limits.patience.iter_mut().for_each(|patience| patience.tolerates = tolerates);
    limits
}

pub(crate) fn read_scenario(args: &PlayArgs) -> Result<Scenario> {
    let read = || Scenario::parse(&std::fs::read_to_string(&args.scenario)?);
    let mut scenario = read().with_context(|| args.scenario.display().to_string())?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.seconds = args.seconds.unwrap_or(scenario.seconds);
    scenario.watch.socket_per_player = args.clients.socket_per_player;
    scenario.nodes = args.own.nodes.unwrap_or(scenario.nodes);
    scenario.cores = args.own.cores.unwrap_or(scenario.cores);
    let scale = args.peak_rate.map_or(args.rate_scale, |rate| rate / scenario.peak_rate());
    ensure!((0.0..=1e6).contains(&scale), "rates can be scaled by 0 to 1,000,000, and not by {scale}");
    scenario.streams.iter_mut().for_each(|stream| stream.rate.scale(scale));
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
