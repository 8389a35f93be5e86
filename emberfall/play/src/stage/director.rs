//! Makes a scenario's happenings happen on time, and notes for the checker what each one hit.

use std::collections::BTreeMap;
use std::thread::Scope;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use emberfall_check::{Fault, Name, Time};
use rand::seq::IndexedRandom;
use serde_json::json;

use super::machines::Order;
use super::{AFTERMATH_SECONDS, Mark, MoveSeen, Run, backup, placement};
use crate::clock;
use crate::load::{Outage, Shared};
use crate::plan::Rng;
use crate::scenario::{Action, Happening, Place, Target};

/// A rewound node gets a disk of this age.
const REWIND_SECONDS: f64 = 10.0;
/// A move or drain runs beside later cues, but they wait this long for it, to keep the file's order.
const HEAD_START: Duration = Duration::from_millis(500);

enum Cue<'a> {
    /// Finds a rewind's targets early, and copies their disks.
    Snapshot(&'a Happening, f64),
    /// With the targets, if they were found early.
    Happen(&'a Happening, Option<Vec<String>>),
    /// Brings nodes back. The number is that of their mark.
    Restore(Order, Vec<String>, usize),
    EndOutage(usize),
}

struct Director<'a> {
    run: Run<'a>,
    load: &'a Shared,
    random: Rng,
    /// By millisecond, then by place in the file, then in the order of scheduling.
    cues: BTreeMap<(u64, usize, usize), Cue<'a>>,
    scheduled: usize,
    /// By the number of their mark.
    outages: BTreeMap<usize, Outage>,
}

pub(super) fn direct<'a>(run: Run<'a>, load: &'a Shared) {
    let random = run.plan.random("happenings");
    let mut director = Director { run, load, random, cues: BTreeMap::new(), scheduled: 0, outages: BTreeMap::new() };
    let end = f64::from(run.plan.scenario.seconds);
    for (index, happening) in run.plan.scenario.happenings.iter().enumerate() {
        let action = *happening.action.get_ref();
        if happening.at.0 < end && !matches!(action, Action::Move | Action::Backup) && !run.stage.controls_machines() {
            run.stage.notice(format!(
                "skipped the {action} at {} s: a running cluster needs `--fault-command` for it",
                happening.at.0
            ));
            continue;
        }
        let times = std::iter::successors(Some(happening.at.0), |at| {
            (happening.every.0 > 0.0).then_some(at + happening.every.0)
        });
        for at in times.take_while(|&at| at < end) {
            match action {
                Action::Rewind => director.schedule(at - REWIND_SECONDS, index, Cue::Snapshot(happening, at)),
                _ => director.schedule(at, index, Cue::Happen(happening, None)),
            }
        }
    }
    std::thread::scope(|scope| {
        while let Some(((millisecond, index, _), cue)) = director.cues.pop_first() {
            // What is due back after the end comes back at the end, so that the final state can be read.
            run.sleep_until((millisecond as f64 / 1000.0).min(end));
            if let Err(error) = director.follow(cue, index, scope) {
                run.stage.notice(format!("happening {} failed at {:.1} s: {error:#}", index + 1, run.second()));
            }
        }
    });
}

impl<'a> Director<'a> {
    fn schedule(&mut self, second: f64, index: usize, cue: Cue<'a>) {
        self.scheduled += 1;
        self.cues.insert(((second * 1000.0) as u64, index, self.scheduled), cue);
    }

    fn follow<'scope>(&mut self, cue: Cue<'a>, index: usize, scope: &'scope Scope<'scope, '_>) -> Result<()>
    where
        'a: 'scope,
    {
        let run = self.run;
        match cue {
            Cue::Snapshot(happening, at) => {
                let nodes = self.find(happening)?;
                let hosts = self.hosts();
                // A node stands still while its disk is copied, which is a short fault of its own.
                for node in nodes.chunks(1) {
                    let mark = self.begin_fault("snapshot", node, hosts.as_deref());
                    let copied = run.stage.order(Order::Snapshot, node);
                    self.end_fault(node, mark, index, 0.0);
                    copied?;
                }
                self.schedule(at, index, Cue::Happen(happening, Some(nodes)));
            }
            Cue::Happen(happening, found) => match *happening.action.get_ref() {
                Action::Move => {
                    for place in happening.on.iter().filter_map(|target| target.get_ref().place()) {
                        let host = placement::locate(run.stage, place)?.node;
                        let others: Vec<String> =
                            run.stage.healthy_nodes().into_iter().filter(|node| *node != host).collect();
                        let to = others.choose(&mut self.random).context("there is no other node")?.clone();
                        aside(run, scope, index, move || relocate(run, place, to));
                    }
                }
                Action::Drain => {
                    let nodes = self.find(happening)?;
                    aside(run, scope, index, move || drain(run, &nodes, happening));
                }
                Action::Backup => aside(run, scope, index, move || back_up(run)),
                Action::Join => {
                    add_mark(run, "join", &[]);
                    run.stage.order(Order::Join, &[])?;
                }
                action => {
                    let nodes = found.map_or_else(|| self.find(happening), Ok)?;
                    self.hit(action, nodes, happening, index)?;
                }
            },
            Cue::Restore(order, nodes, mark) => {
                run.stage.order(order, &nodes)?;
                self.end_fault(&nodes, mark, index, AFTERMATH_SECONDS);
            }
            Cue::EndOutage(mark) => {
                self.outages.remove(&mark);
                self.publish_outage();
            }
        }
        Ok(())
    }

    fn hit(&mut self, action: Action, nodes: Vec<String>, happening: &Happening, index: usize) -> Result<()> {
        let (order, undo) = match action {
            Action::Wipe => (Order::Wipe, Order::Start),
            Action::Rewind => (Order::Rewind, Order::Start),
            Action::Pause => (Order::Pause, Order::Resume),
            Action::Cut => (Order::Cut, Order::Reconnect),
            _ => (Order::Kill, Order::Start),
        };
        let hosts = self.hosts();
        let mark = self.begin_fault(&action.to_string(), &nodes, hosts.as_deref());
        let back = happening.seconds.map(|seconds| self.run.second() + seconds.0);
        if let Err(error) = self.run.stage.order(order, &nodes) {
            // A fault left open would excuse every later wait. Some of the nodes may have been hit all the same.
            if undo != Order::Start {
                let _ = self.run.stage.order(undo, &nodes);
            }
            self.end_fault(&nodes, mark, index, 0.0);
            return Err(error);
        }
        back.into_iter().for_each(|back| self.schedule(back, index, Cue::Restore(undo, nodes.clone(), mark)));
        Ok(())
    }

    /// Distinct nodes for a happening's targets. Hosts are found first, since they leave no choice.
    fn find(&mut self, happening: &Happening) -> Result<Vec<String>> {
        let stage = self.run.stage;
        let (healthy, mut found) = (stage.healthy_nodes(), Vec::new());
        let mut targets: Vec<Target> = happening.on.iter().map(|target| *target.get_ref()).collect();
        targets.sort_by_key(|target| (!matches!(target, Target::Host(_)), !matches!(target, Target::Replica(_))));
        for target in targets {
            let mut candidates = match target {
                Target::All => return Ok(healthy),
                Target::Any => healthy.clone(),
                Target::Host(place) => vec![placement::locate(stage, place)?.node],
                Target::Replica(place) => {
                    let placement = placement::locate(stage, place)?;
                    placement.copies.into_iter().filter(|node| *node != placement.node).collect()
                }
            };
            candidates.retain(|node| healthy.contains(node) && !found.contains(node));
            found.extend(candidates.choose(&mut self.random).cloned());
        }
        ensure!(!found.is_empty(), "its targets are out already");
        Ok(found)
    }

    fn hosts(&self) -> Option<Vec<(Place, String)>> {
        let hosts = placement::hosts(self.run.stage, self.run.plan, Place::World);
        hosts
            .inspect_err(|error| {
                self.run.stage.notice(format!("bystanders can't be told at {:.1} s: {error:#}", self.run.second()))
            })
            .ok()
    }

    fn begin_fault(&mut self, what: &str, nodes: &[String], hosts: Option<&[(Place, String)]>) -> usize {
        let hosted_by = |node: &String| {
            hosts
                .map(|hosts| hosts.iter().filter(|(_, host)| host == node).map(|&(place, _)| place).collect::<Vec<_>>())
        };
        let mark = add_mark(self.run, what, nodes);
        if hosts.is_some() {
            let hosted = nodes.iter().filter_map(hosted_by).flatten().collect();
            self.outages.insert(mark, Outage { nodes: nodes.iter().map(|node| Name::new(node)).collect(), hosted });
            self.publish_outage();
        }
        let mut state = self.run.stage.state();
        for node in nodes {
            let hosted = hosted_by(node)
                .map(|places| places.iter().filter_map(|place| place.to_string().parse().ok()).collect());
            state.faults.push(Fault {
                node: Name::new(node),
                what: what.to_owned(),
                from: clock::now(),
                until: None,
                hosted,
            });
            state.out.insert(node.clone());
        }
        mark
    }

    fn end_fault(&mut self, nodes: &[String], mark: usize, index: usize, aftermath: f64) {
        let now: Time = clock::now();
        let mut state = self.run.stage.state();
        for node in nodes {
            state.out.remove(node);
            let open = state.faults.iter_mut().filter(|fault| fault.node == Name::new(node) && fault.until.is_none());
            open.for_each(|fault| fault.until = Some(now));
        }
        state.observations.marks[mark].until = Some(self.run.second_of(now));
        drop(state);
        self.schedule(self.run.second() + aftermath, index, Cue::EndOutage(mark));
    }

    fn publish_outage(&self) {
        self.load.set_outage(self.outages.values().cloned().reduce(|mut all, outage| {
            all.nodes.extend(outage.nodes);
            all.hosted.extend(outage.hosted);
            all
        }));
    }
}

/// Runs something that may take long beside the later cues.
fn aside<'scope>(
    run: Run<'scope>,
    scope: &'scope Scope<'scope, '_>,
    index: usize,
    work: impl FnOnce() -> Result<()> + Send + 'scope,
) {
    let (running, finished) = std::sync::mpsc::channel::<()>();
    scope.spawn(move || {
        if let Err(error) = work() {
            run.stage.notice(format!("happening {} failed at {:.1} s: {error:#}", index + 1, run.second()));
        }
        drop(running);
    });
    let _ = finished.recv_timeout(HEAD_START);
}

fn add_mark(run: Run<'_>, what: &str, nodes: &[String]) -> usize {
    let marks = &mut run.stage.state().observations.marks;
    marks.push(Mark { what: what.to_owned(), nodes: nodes.to_vec(), from: run.second(), until: None });
    marks.len() - 1
}

fn relocate(run: Run<'_>, place: Place, to: String) -> Result<()> {
    let (context, began) = (place.to_string(), run.second());
    let answer = run.stage.tell("/v1/move", &json!({ "context": context, "node": to }))?;
    let pause_ms = answer["pause_ms"].as_f64().unwrap_or_default();
    let seen = MoveSeen { context, to, why: "scenario".to_owned(), began, ended: run.second(), pause_ms };
    run.stage.state().observations.moves.push(seen);
    Ok(())
}

fn back_up(run: Run<'_>) -> Result<()> {
    let mark = add_mark(run, "backup", &[]);
    backup::take(run.stage)?;
    run.stage.state().observations.marks[mark].until = Some(run.second());
    Ok(())
}

/// A drain is no fault: nothing excuses a wait that it causes.
fn drain(run: Run<'_>, nodes: &[String], happening: &Happening) -> Result<()> {
    let mark = add_mark(run, "drain", nodes);
    run.stage.state().out.extend(nodes.iter().cloned());
    nodes.iter().try_for_each(|node| run.stage.tell("/v1/drain", &json!({ "node": node })).map(drop))?;
    run.stage.order(Order::Stop, nodes)?;
    if let Some(seconds) = happening.seconds {
        run.sleep_until((run.second() + seconds.0).min(run.plan.scenario.seconds.into()));
        run.stage.order(Order::Start, nodes)?;
        let mut state = run.stage.state();
        state.out.retain(|node| !nodes.contains(node));
        state.observations.marks[mark].until = Some(run.second());
    }
    Ok(())
}
