//! Stands between a lane and its application: notes when timers and follow-ups run, and makes handlers fail as an old
//! build's or a stuck one's would, or take time.

use std::cell::Cell;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use loom_engine::{Application, Culprit, Failure, HandlerProbe, Placement, Quarantine, Scope, TaskSpec, Undelivered};
use loom_lane::{LinkNews, ThreadTimes};
use loom_protocol::{CallError, Caller, ErrorCode, Path, Payload};
use loom_units::{Moment, Random};

use super::Deployment;
use super::machine::Input;
use super::{Cluster, Happening};
use crate::dice::{Dice, micros, ms};
use crate::trace::trace;

/// How long a watchdog takes to suspect a handler, and to find it poisoned.
const SUSPECTED_AFTER: [Duration; 2] = [ms(250), ms(1250)];
const POISONED_AFTER: Duration = ms(2000);
/// When a watchdog first vouches for a long turn at the latest, and how often it then does.
const VOUCHES_AFTER: Duration = ms(200);
const VOUCH_INTERVAL: Duration = ms(100);

thread_local! {
    /// The clock of the lane whose turn it is. Only handlers and reads move it on within the turn.
    pub(super) static LANE_CLOCK: Cell<Moment> = const { Cell::new(Moment(0)) };
    /// How much of the turn has gone on a read that hung. A watchdog vouches only for a thread that gets on.
    pub(super) static HUNG: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// How long that lane has waited for its core since it started.
    pub(super) static WAITED_FOR_CORE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Keeps the lane for so long, and at least until its clock shows `until`.
pub(super) fn wait_for_disk(takes: Duration, until: Moment) {
    let began = LANE_CLOCK.get() + takes;
    LANE_CLOCK.set(until.max(began));
    HUNG.set(HUNG.get().saturating_add(LANE_CLOCK.get() - began));
}

/// For the lanes of a run in which [handlers take time](Cluster::slow_down).
pub fn stopwatch() -> Moment {
    LANE_CLOCK.get()
}

/// For the lanes of a run in which a machine is [starved](Cluster::starve). A simulated thread never blocks, so all other time
/// counts as running.
pub fn thread_meter() -> ThreadTimes {
    let waiting_for_core = WAITED_FOR_CORE.get();
    ThreadTimes { running: LANE_CLOCK.get() - Moment(0) - waiting_for_core, waiting_for_core }
}

/// One run of a timer's or a follow-up's handler, which need not have committed.
#[derive(Clone, Debug)]
pub struct UnaskedRun {
    /// The true time.
    pub at: Moment,
    /// The method.
    pub method: String,
    /// Its arguments.
    pub args: Payload,
}

/// What one machine's handlers have done, and are to do. It outlives the machine's processes.
#[derive(Default)]
pub(crate) struct Conduct {
    runs: Vec<UnaskedRun>,
    is_old_build: bool,
    /// The next run of this method never returns. The empty name stands for any that no client asked for.
    will_hang: Option<&'static str>,
    /// The fingerprint of the run that has just hung.
    has_hung: Option<Culprit>,
    /// How long each run of these methods takes.
    slow: Vec<(&'static str, Duration)>,
    slow_runs: usize,
    /// Each such run waits for its core for so many times its own length.
    waits_for_core: u32,
    /// The longest that any run takes besides, and what draws each one's time.
    cost: Option<(Duration, Random)>,
    /// How much longer the next runs take, the last first.
    delays: Vec<Duration>,
}

#[derive(Clone, Default)]
pub(crate) struct SharedConduct(Arc<Mutex<Conduct>>);

impl SharedConduct {
    fn get(&self) -> MutexGuard<'_, Conduct> {
        self.0.lock().expect("no handler runs under this lock")
    }

    /// For a new machine, whose handlers take as long as this one's.
    pub(super) fn at_same_pace(&self) -> Self {
        let conduct = self.get();
        let cost = conduct.cost.as_ref().map(|(longest, random)| (*longest, Random(random.0)));
        Self(Arc::new(Mutex::new(Conduct { slow: conduct.slow.clone(), cost, ..Conduct::default() })))
    }

    /// `application`, as a lane with this probe is to see it.
    pub(crate) fn govern(&self, application: Arc<dyn Application>, probe: Arc<HandlerProbe>) -> Arc<dyn Application> {
        Arc::new(Governed { application, probe, conduct: self.clone() })
    }
}

struct Governed {
    application: Arc<dyn Application>,
    probe: Arc<HandlerProbe>,
    conduct: SharedConduct,
}

impl Governed {
    fn before(&self, scope: &Scope, method: &str, args: &Payload) -> Result<(), Failure> {
        let is_unasked = scope.caller().subject.starts_with('/');
        let mut conduct = self.conduct.get();
        if is_unasked && conduct.is_old_build {
            return Err(Failure::Refused(CallError::new(ErrorCode::UnknownEvent, "this build is old")));
        }
        if conduct.will_hang.take_if(|name| *name == method || (name.is_empty() && is_unasked)).is_some() {
            let culprit = self.probe.look().and_then(|sample| self.probe.culprit(sample.run));
            conduct.has_hung = Some(culprit.expect("a handler is running"));
            // Nothing of this turn leaves the process, so the result is never seen.
            return Err(Failure::Unable("it hung".into()));
        }
        if let Some(&(_, takes)) = conduct.slow.iter().find(|(name, _)| *name == method) {
            conduct.slow_runs += 1;
            let wait = takes * conduct.waits_for_core;
            WAITED_FOR_CORE.set(WAITED_FOR_CORE.get() + wait);
            LANE_CLOCK.set(LANE_CLOCK.get() + takes + wait);
        }
        let cost = conduct.cost.as_mut().map(|(longest, random)| random.between(micros(1), *longest));
        LANE_CLOCK.set(LANE_CLOCK.get() + cost.unwrap_or_default() + conduct.delays.pop().unwrap_or_default());
        if is_unasked {
            conduct.runs.push(UnaskedRun { at: crate::trace::time(), method: method.into(), args: args.clone() });
        }
        Ok(())
    }
}

impl Application for Governed {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.application.admit(caller, to, event, args)
    }

    fn check_arguments(&self, to: &Path, event: &str, args: &Payload) -> Result<(), CallError> {
        self.application.check_arguments(to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.application.may_subscribe(caller, context)
    }

    fn may_mirror(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.application.may_mirror(caller, context)
    }

    fn views(&self) -> Arc<loom_engine::Views> {
        self.application.views()
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        self.before(&scope, method, args)?;
        self.application.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.before(&scope, "report", &undelivered.args)?;
        self.application.report(scope, undelivered)
    }

    fn task(&self, name: &str) -> Option<TaskSpec> {
        self.application.task(name).filter(|_| !self.conduct.get().is_old_build)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.application.placement(kind)
    }

    fn schema(&self) -> String {
        self.application.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.application.inspect(scope)
    }

    fn inspect_upgraded(&self, scope: Scope) -> String {
        self.application.inspect_upgraded(scope)
    }
}

impl Cluster {
    /// Has every process that starts from now on run this build, with `--force-schema`.
    pub fn deploy(&mut self, application: Arc<dyn Application>) {
        self.deploy_checked(application);
        self.deployment = Deployment::Forced;
    }

    /// The same without that flag. A process whose build is refused ends, and leaves a [`Self::refusal`].
    pub fn deploy_checked(&mut self, application: Arc<dyn Application>) {
        self.build = Arc::new(application.stored_schema());
        self.application = application;
        self.deployment = Deployment::Checked;
    }

    /// What the node's last process said, if its build was refused.
    pub fn refusal(&self, node: usize) -> Option<&str> {
        self.machines[node].refusal.as_deref()
    }

    /// Makes the node act as a build that lacks the method of every timer and follow-up, and every task, or stops doing so.
    pub fn feign_old_build(&mut self, node: usize, is_old: bool) {
        trace!("n{node}'s build is {}", if is_old { "old" } else { "new" });
        self.machines[node].conduct.get().is_old_build = is_old;
    }

    /// Makes the node's next run of `method` hang, so that its watchdog finds it poisoned. The empty name stands for any
    /// timer or follow-up, and `None` for nothing.
    pub fn hang_once(&mut self, node: usize, method: Option<&'static str>) {
        self.machines[node].conduct.get().will_hang = method;
    }

    /// Makes every run of `method` as an event, or as a call from another shard, keep its lane for so long. The lanes need
    /// [`stopwatch`] to notice.
    pub fn slow_down(&mut self, method: &'static str, takes: Duration) {
        self.machines.iter().for_each(|machine| machine.conduct.get().slow.push((method, takes)));
    }

    /// Makes each [slow](Self::slow_down) run at the node wait for its core for so many `times` its own length. The lanes need
    /// [`thread_meter`] to notice.
    pub fn starve(&mut self, node: usize, times: u32) {
        trace!("n{node} waits for its cores {times} times as long as it runs");
        self.machines[node].conduct.get().waits_for_core = times;
    }

    /// Makes every run of any handler take up to so long.
    pub fn slow_down_all(&mut self, longest: Duration) {
        for machine in &self.machines {
            machine.conduct.get().cost = Some((longest, self.random.fork()));
        }
    }

    /// Makes the node's next runs of any handler take so much longer.
    pub fn delay_runs(&mut self, node: usize, delays: Vec<Duration>) {
        delays.iter().for_each(|delay| trace!("a handler at n{node} will take {delay:?} longer"));
        self.machines[node].conduct.get().delays = delays;
    }

    /// How often the methods of [`Self::slow_down`] have run.
    pub fn slow_runs(&self) -> usize {
        self.machines.iter().map(|machine| machine.conduct.get().slow_runs).sum()
    }

    /// Has the node's watchdog vouch for a lane whose turn will take so long.
    pub(super) fn vouch(&mut self, node: usize, lane: usize, takes: Duration) {
        let lanes = self.machines[node].settings.identity.lanes.try_into().expect("a node has a lane");
        let news = LinkNews::Busy { node: self.machines[node].id, lane, lanes };
        for other in (0..self.size()).filter(|&other| other != node && !self.network.routes[node][other].is_cut) {
            for age in (0..).map(|nth| VOUCHES_AFTER + VOUCH_INTERVAL * nth).take_while(|&age| age < takes) {
                self.schedule
                    .add(self.time() + age, Happening::Vouch(node, self.generation(node), other, news.clone()));
            }
        }
    }

    /// Every run so far of a timer's or a follow-up's handler, on any machine.
    pub fn unasked_runs(&self) -> Vec<UnaskedRun> {
        self.machines.iter().flat_map(|machine| machine.conduct.get().runs.clone()).collect()
    }

    /// If a handler has hung in the node's last turn, stops the node and sets its watchdog going.
    pub(super) fn catch_hang(&mut self, node: usize) -> bool {
        let Some(Culprit { fingerprint, event, .. }) = self.machines[node].conduct.get().has_hung.take() else {
            return false;
        };
        trace!("a handler hangs at n{node}");
        self.cases.add("hung handler", 1);
        // It is as good as dead, but its ports stay open.
        self.machines[node].has_power = false;
        self.kill(node);
        let (now, generation) = (self.time(), self.generation(node));
        for wait in SUSPECTED_AFTER {
            self.schedule.add(now + wait, Happening::Quarantine(node, generation, fingerprint, Quarantine::Suspected));
        }
        self.schedule.add(now + POISONED_AFTER, Happening::Quarantine(node, generation, event, Quarantine::Poisoned));
        true
    }

    /// Keeps a node whose handler has hung from restarting itself.
    pub(crate) fn silence_watchdog(&mut self, node: usize) {
        self.machines[node].generation += 1;
    }

    pub(super) fn spread_quarantine(&mut self, from: usize, fingerprint: u64, quarantine: Quarantine) {
        trace!("n{from} finds a call {quarantine:?}");
        if quarantine == Quarantine::Poisoned {
            self.start(from);
        }
        for node in 0..self.size() {
            if !self.network.routes[from][node].is_cut {
                self.tell_lanes(node, || Input::Quarantine(fingerprint, quarantine));
            }
        }
    }
}
