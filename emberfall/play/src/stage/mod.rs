//! The cluster's side of a run: the [`director`] makes things happen to it, and the [`monitor`] watches it.

mod backup;
mod director;
mod machines;
mod monitor;
mod outside;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::Scope;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use emberfall_check::{Fault, History, Move, Time};
use loom_local::{Access, Operator, Status};
use machines::{Order, OwnMachines};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::args::PlayArgs;
use crate::load::Shared;
use crate::plan::Plan;
use crate::scenario::Scenario;

/// How long one node gets to answer a question, before another is asked.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const NODES_ASKED: usize = 3;
/// Bystanders are told apart until this long after a node is back, so that its catching up is covered.
const AFTERMATH_SECONDS: f64 = 10.0;

/// What was seen of the cluster, and done to it. Times are seconds of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    /// By node and second.
    pub nodes: BTreeMap<String, Vec<NodeSecond>>,
    /// For a few regions: times, and how many nodes then hosted some of it.
    pub spread: BTreeMap<String, Vec<(f64, usize)>>,
    /// Times, and how many more machines could then be lost.
    pub tolerates: Vec<(f64, i64)>,
    pub marks: Vec<Mark>,
    pub moves: Vec<MoveSeen>,
    pub notices: Vec<String>,
    /// Nodes that ended by themselves, with their last words.
    pub crashes: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeSecond {
    pub events_per_s: f64,
    /// In cores.
    pub cpu: f64,
    /// Zero for a running cluster, whose processes are out of sight.
    pub memory_bytes: u64,
}

/// A happening other than a move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub what: String,
    pub nodes: Vec<String>,
    pub from: f64,
    pub until: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MoveSeen {
    pub context: String,
    pub to: String,
    /// `scenario`, or the cluster's own reason.
    pub why: String,
    pub began: f64,
    pub ended: f64,
    /// As the cluster reported it.
    pub pause_ms: f64,
}

pub(crate) struct Stage {
    pub access: Option<Access>,
    /// How many machines could be lost at the start.
    pub tolerates: usize,
    operator: Operator,
    own: Option<Mutex<OwnMachines>>,
    fault_command: Option<String>,
    /// Where faults that are made from outside are reported.
    faults_file: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each node's name and address.
    roster: BTreeMap<String, String>,
    /// The nodes that are down, paused or cut off.
    out: BTreeSet<String>,
    faults: Vec<Fault>,
    host_log: outside::HostLog,
    observations: Observations,
    /// The address of the node that has answered the last question.
    informant: Option<String>,
}

impl Stage {
    /// Starts a cluster, or finds the running one.
    pub(crate) fn open(args: &PlayArgs, scenario: &Scenario) -> Result<Self> {
        let running = &args.running;
        let (own, access, addresses) = if running.cluster.is_empty() {
            eprintln!("Starting {} nodes…", scenario.nodes);
            let (own, access) = OwnMachines::start(&args.own, scenario)?;
            let addresses = own.cluster.addresses();
            (Some(Mutex::new(own)), access, addresses)
        } else {
            let authority = running.ca.as_ref().map(std::fs::read_to_string).transpose().context("reading `--ca`")?;
            let access = authority.zip(running.token.clone()).map(|(authority, token)| Access { authority, token });
            (None, access, running.cluster.clone())
        };
        let operator = Operator::new(access.as_ref())?;
        let status = first_answer(&addresses, |address| operator.within(ANSWER_TIME).status(address))?;
        ensure!(status.ready, "the cluster is not ready; found it with `loom init`");
        let tolerates = status.tolerates.max(0) as usize;
        let stage = Self {
            access,
            tolerates,
            operator,
            own,
            fault_command: running.fault_command.clone(),
            faults_file: running.faults.clone().filter(|_| running.part.is_none_or(|part| part.index == 0)),
            state: Mutex::default(),
        };
        stage.enrol(&status);
        Ok(stage)
    }

    pub(crate) fn addresses(&self) -> Vec<String> {
        self.state().roster.values().cloned().collect()
    }

    /// Something that the reader of the report should know.
    pub(crate) fn notice(&self, text: String) {
        self.state().observations.notices.push(text);
    }

    /// Adds what probably explains an error.
    pub(crate) fn with_crashes(&self, error: anyhow::Error) -> anyhow::Error {
        self.note_crashes();
        self.state().observations.crashes.iter().fold(error, |error, crash| anyhow!("{error:#}\n{crash}"))
    }

    /// Once play has ended: adds the faults and moves to the history, those that were made from outside too.
    pub(crate) fn record_disturbances(&self, start: Time, history: Option<&mut History>) {
        let State { roster, faults, host_log, observations, .. } = &mut *self.state();
        if let Some(file) = &self.faults_file {
            let second = |time: Time| (time.0 as i64 - start.0 as i64) as f64 / 1e9;
            match outside::read_faults(file, &Vec::from_iter(roster.keys().cloned()), host_log) {
                Ok(reported) => {
                    for fault in reported {
                        let (what, nodes) = (fault.what.clone(), vec![fault.node.to_string()]);
                        observations.marks.push(Mark {
                            what,
                            nodes,
                            from: second(fault.from),
                            until: fault.until.map(second),
                        });
                        faults.push(fault);
                    }
                }
                Err(error) => observations.notices.push(format!("{} excuses nothing: {error:#}", file.display())),
            }
        }
        let Some(history) = history else { return };
        faults.drain(..).for_each(|fault| history.fault(fault));
        let time = |second: f64| Time(start.0.saturating_add_signed((second * 1e9) as i64));
        for seen in &observations.moves {
            let pause = Duration::try_from_secs_f64(seen.pause_ms / 1000.0).unwrap_or_default();
            if let Ok(context) = seen.context.parse() {
                history.moved(Move { context, began: time(seen.began), ended: time(seen.ended), pause });
            }
        }
    }

    /// Ends the cluster if it is the runner's own.
    pub(crate) fn close(self) -> Observations {
        self.note_crashes();
        std::mem::take(&mut self.state().observations)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn own(&self) -> Option<MutexGuard<'_, OwnMachines>> {
        self.own.as_ref().map(|own| own.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn enrol(&self, status: &Status) {
        self.state().roster.extend(status.nodes.iter().map(|node| (node.name.clone(), node.address.clone())));
    }

    fn healthy_nodes(&self) -> Vec<String> {
        let state = self.state();
        state.roster.keys().filter(|name| !state.out.contains(*name)).cloned().collect()
    }

    /// A few healthy nodes, beginning with the one that answered last. A wide question has its node dial all others, so asking them in
    /// turn would link every node to every other.
    fn nodes_to_ask(&self) -> Vec<String> {
        let (healthy, state) = (self.healthy_nodes(), self.state());
        let addresses = Vec::from_iter(healthy.iter().map(|name| &state.roster[name]));
        let informant = addresses.iter().position(|&address| Some(address) == state.informant.as_ref());
        let first = informant.unwrap_or_else(|| rand::random_range(0..addresses.len().max(1)));
        addresses.into_iter().cycle().skip(first).take(NODES_ASKED).cloned().collect()
    }

    fn ask<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        first_answer(&self.nodes_to_ask(), |address| {
            let answer = self.operator.within(ANSWER_TIME).get(address, path);
            self.state().informant = answer.is_ok().then(|| address.to_owned());
            answer
        })
    }

    fn tell(&self, path: &str, body: &serde_json::Value) -> Result<serde_json::Value> {
        self.operator.post(self.nodes_to_ask().first().context("every node is out")?, path, body)
    }

    fn controls_machines(&self) -> bool {
        self.own.is_some() || self.fault_command.is_some()
    }

    fn order(&self, order: Order, nodes: &[String]) -> Result<()> {
        if let Some(mut own) = self.own() {
            return own.obey(order, nodes);
        }
        let addresses: Vec<String> = nodes.iter().filter_map(|node| self.state().roster.get(node).cloned()).collect();
        machines::run_command(
            self.fault_command.as_ref().context("there is no `--fault-command`")?,
            order,
            nodes,
            &addresses,
        )
    }

    fn note_crashes(&self) {
        let Some(mut own) = self.own() else { return };
        for (node, status) in own.cluster.take_exits() {
            let (name, mut state) = (own.cluster.name(node), self.state());
            state.observations.crashes.push(format!("{name} crashed ({status}):\n{}", own.cluster.log_tail(node)));
            state.out.insert(name);
        }
    }
}

/// Starts the threads that direct and watch a run. They end soon after the scenario does.
pub(crate) fn perform<'scope>(
    scope: &'scope Scope<'scope, '_>,
    stage: &'scope Stage,
    plan: &'scope Plan,
    load: &'scope Shared,
    start: Time,
) {
    let run = Run { stage, plan, start };
    scope.spawn(move || director::direct(run, load));
    scope.spawn(move || monitor::watch_processes(run));
    scope.spawn(move || monitor::watch_status(run));
    scope.spawn(move || monitor::watch_placement(run));
    if let Some(file) = &stage.faults_file {
        scope.spawn(move || outside::follow_faults(run, file, load));
        scope.spawn(move || monitor::watch_hosts(run));
    }
}

/// A run in progress.
#[derive(Clone, Copy)]
struct Run<'a> {
    stage: &'a Stage,
    plan: &'a Plan,
    start: Time,
}

impl Run<'_> {
    fn second_of(&self, time: Time) -> f64 {
        (time.0 as i64 - self.start.0 as i64) as f64 / 1e9
    }

    fn second(&self) -> f64 {
        self.second_of(crate::clock::now())
    }

    fn sleep_until(&self, second: f64) {
        crate::clock::sleep_until(Time(self.start.0 + (second * 1e9) as u64));
    }
}

fn first_answer<T>(addresses: &[String], ask: impl Fn(&str) -> Result<T>) -> Result<T> {
    let mut answer = Err(anyhow!("every node is out"));
    for address in addresses {
        answer = answer.or_else(|_| ask(address));
    }
    answer
}
