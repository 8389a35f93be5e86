//! One run: a founded cluster and its users. A seed's nemesis and a test's script both drive it through these methods.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_lane::{ConnectionId, OperatorRequestId, OperatorResponse, Start};
use loom_protocol::{ClientMessage, NodeMessage, Outcome, Path};
use loom_units::{HashMap, Moment, Random, ShardId};
use serde_json::{Value, json};

use crate::Rescued;
use crate::cases::Cases;
use crate::cluster::{Cluster, Notice, node_name};
use crate::dice::{Dice, ms};
use crate::outside::{Backup, BackupTaker, Client, Exchange, Mirrorer, Operator, Subscriber, Visitor};
use crate::plan::Shape;
use crate::restoration;
use crate::violation::{Violation, demand};
use crate::workloads::Workload;

/// How often clients look at their timers.
pub(crate) const TICK: Duration = ms(5);
/// How long a healed cluster may take over anything. It is far above the promised 10 s, since the nemesis may leave
/// every node with replicas to repair.
const PATIENCE: Duration = ms(30_000);
/// How long a healed cluster is given for its last timers, follow-ups and outputs, before they are first looked for.
const SETTLING: Duration = ms(1000);
/// Clocks are read in whole milliseconds, when a timer is set and when it fires.
const CLOCK_GRAIN: Duration = ms(2);
/// A node whose own clock is wrong learns the time from packets, which take up to this long in fair weather.
const PACKET_TIME: Duration = ms(7);

/// Names an event that was submitted.
#[derive(Clone, Copy, Debug)]
pub struct EventHandle(usize);

/// A cluster that runs `W`'s application, with clients, subscribers and an operator.
pub struct Simulation<W: Workload> {
    /// For faults.
    pub cluster: Cluster,
    pub(crate) workload: W,
    pub(crate) clients: Vec<Client>,
    pub(crate) operator: Operator,
    backup_taker: Option<BackupTaker>,
    /// What was asked for, in step with `exchanges`.
    events: Vec<W::Event>,
    pub(crate) exchanges: Vec<Exchange>,
    subscribers: Vec<Subscriber>,
    mirrorers: Vec<Mirrorer>,
    visitors: Vec<Visitor>,
    /// The connections that a script opened to subscribe, and what came on each.
    listeners: BTreeMap<u64, Vec<NodeMessage>>,
    /// The shortest that any node has.
    retry_window: Duration,
    /// Calls sent before this may be refused as expired, for the clocks of two machines have been wrong.
    pub(crate) clocks_right_since: Moment,
    /// Machines that will never run again.
    pub(crate) destroyed: Vec<usize>,
    pub(crate) has_faults: bool,
    pub(crate) random: Random,
}

impl<W: Workload> Simulation<W> {
    /// Starts the nodes, and lets them meet.
    pub fn unfounded(shape: &Shape, seed: u64) -> Result<Self, Violation> {
        let mut random = Random(seed);
        crate::trace::set_time(Moment(0));
        let mut cluster = Cluster::new(W::application(), shape.tuning.clone(), shape.latency, random.fork());
        cluster.seeds = cluster.seeds.min(shape.lanes.len());
        cluster.commit_disks = usize::from(shape.tolerate) + 1;
        cluster.disk_size = shape.disk_bytes;
        cluster.zones = shape.zones;
        for (node, &lanes) in shape.lanes.iter().enumerate() {
            cluster.tuning = shape.other_tunings.get(node).unwrap_or(&shape.tuning).clone();
            cluster.add_node(lanes);
        }
        let retry_window =
            shape.other_tunings.iter().fold(shape.tuning.retry_window, |least, it| least.min(it.retry_window));
        let mut simulation = Self {
            cluster,
            workload: W::new(random.fork()),
            clients: Vec::new(),
            operator: Operator::default(),
            backup_taker: None,
            events: Vec::new(),
            exchanges: Vec::new(),
            subscribers: Vec::new(),
            mirrorers: Vec::new(),
            visitors: Vec::new(),
            listeners: BTreeMap::new(),
            retry_window,
            clocks_right_since: Moment(0),
            destroyed: Vec::new(),
            has_faults: false,
            random,
        };
        simulation.run_for(ms(300))?;
        Ok(simulation)
    }

    /// Starts the nodes, founds the cluster, and sets the workload's world up.
    pub fn found(shape: &Shape, seed: u64) -> Result<Self, Violation> {
        let mut simulation = Self::unfounded(shape, seed)?;
        let init = json!({"tolerate": shape.tolerate});
        simulation.insist("init", init, |answer| answer.status == 200 || answer.status == 409)?;
        simulation.await_readiness()?;
        let client = simulation.add_client(None);
        for event in simulation.workload.set_up() {
            simulation.submit(client, event);
        }
        simulation.await_replies()?;
        let watched = simulation.workload.watched().into_iter();
        simulation.subscribers = watched.map(|context| Subscriber::new(context, simulation.random.fork())).collect();
        for (context, viewer) in simulation.workload.mirrored() {
            simulation.mirrorers.push(Mirrorer::new(context, viewer, simulation.random.fork()));
        }
        for (context, number) in simulation.workload.attended().into_iter().zip(0..) {
            simulation.visitors.push(Visitor::new(context, number, simulation.random.fork()));
        }
        Ok(simulation)
    }

    /// A new client. One that is pinned to a node stays there until that node fails it, and sends no `ack`.
    pub fn add_client(&mut self, pinned: Option<usize>) -> usize {
        self.clients.push(Client::new(self.clients.len(), pinned, self.random.fork()));
        self.clients.len() - 1
    }

    /// Has a client give up each event of which every copy is declined.
    pub fn give_up_when_declined(&mut self, client: usize) {
        self.clients[client].give_up_when_declined();
    }

    /// Has subscribers and mirrors often stay away for about a lease, while there are faults.
    pub(crate) fn send_watchers_away(&mut self) {
        self.subscribers.iter_mut().for_each(|subscriber| subscriber.stays_away = true);
        self.mirrorers.iter_mut().for_each(|mirrorer| mirrorer.stays_away = true);
    }

    /// Sets how far ahead a client dates its calls.
    pub fn skew_client(&mut self, client: usize, skew_ms: i64) {
        self.clients[client].skew_ms = skew_ms;
    }

    /// How often the client has been refused because its retry records had reached their bound. From then on it sends
    /// `ack`, until it next has nothing open.
    pub fn times_at_bound(&self, client: usize) -> u64 {
        self.clients[client].times_at_bound()
    }

    /// Has a client send an event, behind its earlier ones.
    pub fn submit(&mut self, client: usize, event: W::Event) -> EventHandle {
        let request = W::request(&event);
        let is_query = W::QUERIES.contains(&request.event);
        self.clients[client].submit(request, is_query, &mut self.exchanges);
        self.events.push(event);
        EventHandle(self.events.len() - 1)
    }

    /// The event's final reply, if it has come.
    pub fn outcome(&self, handle: EventHandle) -> Option<&Outcome> {
        self.exchanges[handle.0].ending.as_ref().map(|(_, outcome)| outcome)
    }

    /// Sends an event from a new client, and waits for its final reply.
    pub fn call(&mut self, event: W::Event) -> Result<Outcome, Violation> {
        let client = self.add_client(None);
        let handle = self.submit(client, event);
        self.run_until("a reply", |simulation| simulation.outcome(handle).is_some())?;
        Ok(self.outcome(handle).cloned().expect("it was waited for"))
    }

    /// Has a client send one of its answered calls again, at any node.
    pub fn repeat(&mut self, client: usize) {
        self.clients[client].repeat(&mut self.cluster, &self.exchanges);
    }

    /// Has a client change to another node, and send its open calls again there.
    pub fn wander(&mut self, client: usize) {
        self.clients[client].wander(&mut self.cluster);
    }

    /// Subscribes on a new connection to a running node, and never again. Only the script judges what comes of it.
    pub fn subscribe(
        &mut self,
        node: usize,
        context: &Path,
        Start { from, incarnation, cluster }: Start,
    ) -> ConnectionId {
        self.send_once(node, ClientMessage::Subscribe { context: context.clone(), from, incarnation, cluster })
    }

    /// Sends any message on a new connection to a running node. Only the script judges what comes of it.
    pub fn send_once(&mut self, node: usize, message: ClientMessage) -> ConnectionId {
        let connection = self.cluster.connect(node).expect("the node runs");
        self.cluster.send(connection, message);
        self.listeners.insert(connection.0, Vec::new());
        connection
    }

    /// All that has come on a connection that [`Self::subscribe`] or [`Self::send_once`] opened.
    pub fn received(&self, connection: ConnectionId) -> &[NodeMessage] {
        &self.listeners[&connection.0]
    }

    /// Sends an operator's request to a node.
    pub fn ask(&mut self, node: usize, endpoint: &'static str, arguments: Value) -> OperatorRequestId {
        self.operator.ask(&mut self.cluster, node, endpoint, arguments)
    }

    /// The answer to an operator's request, if it has come.
    pub fn answer(&self, request: OperatorRequestId) -> Option<&OperatorResponse> {
        self.operator.answer(request)
    }

    /// Repeats an operator's request, at one node or another, until its answer is `wanted`. Returns that one's body.
    pub fn insist(
        &mut self,
        endpoint: &'static str,
        arguments: Value,
        wanted: impl Fn(&OperatorResponse) -> bool,
    ) -> Result<Value, Violation> {
        let deadline = self.cluster.time() + PATIENCE;
        loop {
            let node = self.random.any((0..self.cluster.size()).filter(|&node| self.cluster.is_up(node))).unwrap_or(0);
            let (request, asked) = (self.ask(node, endpoint, arguments.clone()), self.cluster.time());
            self.run_until("an answer", |this| {
                this.answer(request).is_some() || this.cluster.time() - asked > PATIENCE / 4
            })?;
            let answer = self.answer(request);
            if let Some(answer) = answer.filter(|answer| wanted(answer)) {
                return Ok(answer.body.clone());
            }
            demand("progress", self.cluster.time() < deadline, || {
                format!("{endpoint} {arguments} still gets {answer:?}")
            })?;
            self.run_for(ms(100))?;
        }
    }

    /// Moves a context to a node, and waits until it is there.
    pub fn place(&mut self, context: &Path, node: usize) -> Result<(), Violation> {
        self.insist("move", json!({"context": context, "node": node_name(node)}), |answer| answer.status == 200)
            .map(drop)
    }

    /// The shard that ran an event.
    pub fn shard_of(&mut self, event: W::Event) -> Result<ShardId, Violation> {
        match self.call(event)? {
            Outcome::Ok(stamp, _) | Outcome::Rejected(stamp, _) => Ok(ShardId(stamp.shard)),
            Outcome::Error(error) => Err(Violation::new("refusals", error.to_string())),
        }
    }

    /// Has an operator take one backup after another, until the run is finished.
    pub fn start_backups(&mut self, seed: u64) {
        self.backup_taker = Some(BackupTaker::new(Random(seed)));
    }

    /// Has one backup cut, and kept unread until [`Self::read_backup`].
    pub fn cut_backup(&mut self) -> Result<(), Violation> {
        self.read_backup()?;
        (self.backup_taker().is_retired, self.backup_taker().is_held) = (false, true);
        self.run_until("a backup's cut", |this| this.backup_taker.as_ref().is_some_and(BackupTaker::is_reading))
    }

    /// Lets the backup that has been cut end, and returns whether it is whole. No other is begun.
    pub fn read_backup(&mut self) -> Result<bool, Violation> {
        let earlier = self.backup_taker().finished.len();
        (self.backup_taker().is_retired, self.backup_taker().is_held) = (true, false);
        self.run_until("a backup's end", |this| !this.backup_taker.as_ref().is_some_and(BackupTaker::is_reading))?;
        Ok(self.backup_taker().finished.len() > earlier)
    }

    /// A cluster without faults gives a backup within as many tries as `loom backup` makes.
    pub(crate) fn insist_on_backup(&mut self) -> Result<(), Violation> {
        for _ in 0..5 {
            self.cut_backup()?;
            if self.read_backup()? {
                return Ok(());
            }
        }
        Err(Violation::new("backups", "a healed cluster loses every snapshot".to_owned()))
    }

    fn backup_taker(&mut self) -> &mut BackupTaker {
        self.backup_taker.get_or_insert_with(|| BackupTaker::new(Random(0)))
    }

    /// Takes a machine away for good, with its disk.
    pub fn destroy(&mut self, node: usize) {
        self.cluster.power_off(node);
        self.cluster.silence_watchdog(node);
        self.destroyed.push(node);
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.cluster.time() + duration;
        while self.cluster.time() < end {
            self.advance(end.min(self.cluster.time() + TICK))?;
        }
        Ok(())
    }

    /// Lets time pass until `done`. It is a failure if that takes long.
    pub fn run_until(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.cluster.time() + PATIENCE;
        while !done(self) {
            demand("progress", self.cluster.time() < deadline, || {
                let open = self.exchanges.iter().filter(|exchange| exchange.ending.is_none()).take(3);
                let open: String = open.map(|exchange| format!("\n  {exchange}")).collect();
                format!("still waiting for {what}{open}\n  {}", self.cluster.unrest().unwrap_or_default())
            })?;
            self.advance(self.cluster.time() + TICK)?;
        }
        Ok(())
    }

    /// Heals the cluster, demands that it finishes all that was begun, and holds the run against every promise.
    pub fn finish(&mut self) -> Result<(), Violation> {
        let unmatched = self.cluster.unmatched_filters();
        demand("filters", unmatched.is_empty(), || format!("no packet matched at {}", unmatched.join(", or at ")))?;
        self.heal()?;
        self.await_replies()?;
        self.await_readiness()?;
        self.await_calm()?;
        // Timers, follow-ups and outputs have no deadline, so what they may yet mend is given time.
        let (deadline, client) = (self.cluster.time() + PATIENCE, self.add_client(None));
        loop {
            self.run_for(SETTLING)?;
            for event in self.workload.closing_reads(&self.events, &self.exchanges) {
                self.submit(client, event);
            }
            self.await_replies()?;
            self.excuse_late_timers();
            let feeds: Vec<_> = self.subscribers.iter().map(|subscriber| &subscriber.feed).collect();
            self.workload.check(&self.events, &self.exchanges, &feeds, false)?;
            let sights: Vec<_> = self.mirrorers.iter().map(|mirrorer| &mirrorer.sights).collect();
            self.workload.check_mirrors(&self.events, &self.exchanges, &sights, false)?;
            let verdict = self.workload.check(&self.events, &self.exchanges, &feeds, true);
            let hearings: Vec<_> = self.visitors.iter().map(|visitor| &visitor.hearing).collect();
            self.workload.check_hearings(&hearings, &feeds, false)?;
            let verdict = verdict.and_then(|()| self.workload.check_hearings(&hearings, &feeds, true));
            let verdict =
                verdict.and_then(|()| self.workload.check_mirrors(&self.events, &self.exchanges, &sights, true));
            match verdict.and_then(|()| self.check_dead_letters()).and_then(|()| self.check_tasks()) {
                Err(_) if self.cluster.time() < deadline => self.run_for(SETTLING)?,
                verdict => break verdict?,
            }
        }
        self.await_calm()?;
        self.check_timers()?;
        if let Some(evidence) = self.cluster.wrong_account() {
            return Err(Violation::new("accounts", evidence));
        }
        self.cluster.divergence().map_or(Ok(()), |evidence| Err(Violation::new("replicas", evidence)))?;
        self.check_late_timers()
    }

    /// A timer that may be late may not be lost. The run can't wait for it, so the nodes are stopped, and it must fire in the world
    /// that their disks hold.
    fn check_late_timers(&mut self) -> Result<(), Violation> {
        if !self.exchanges.iter().any(|exchange| exchange.has_late_timers) || !self.is_every_outcome_known() {
            return Ok(());
        }
        let Rescued { stamp, chunks, .. } = self.cluster.rescue();
        let verdict = self.check_backup(&Backup { stamp, chunks });
        verdict.map_err(|violation| Violation::new("timers", format!("once the late timers were due: {violation}")))
    }

    /// Lists every dead letter through the operator's API, a few at a time.
    pub fn dead_letters(&mut self) -> Result<Vec<Value>, Violation> {
        self.list_all("dead-letters", "dead_letters")
    }

    /// The same for parked tasks.
    pub fn parked_tasks(&mut self) -> Result<Vec<Value>, Violation> {
        self.list_all("tasks", "tasks")
    }

    fn list_all(&mut self, endpoint: &'static str, field: &str) -> Result<Vec<Value>, Violation> {
        let (mut items, mut after) = (Vec::new(), Value::Null);
        loop {
            let is_whole = |answer: &OperatorResponse| answer.body["missing_shards"] == json!([]);
            let mut answer = self.insist(endpoint, json!({"after": after, "limit": 50}), is_whole)?;
            items.extend(answer[field].as_array().into_iter().flatten().cloned());
            after = answer["next"].take();
            if after.is_null() {
                return Ok(items);
            }
        }
    }

    fn check_tasks(&mut self) -> Result<(), Violation> {
        if !W::HAS_TASKS {
            return Ok(());
        }
        let parked = self.parked_tasks()?;
        self.workload.check_tasks(&self.events, &self.exchanges, &parked, Some(self.cluster.outside_calls()))?;
        let counted = self.insist("status", json!({}), |answer| answer.status == 200)?["parked_tasks"].take();
        demand("tasks", counted == parked.len(), || {
            format!("{counted} parked tasks are counted, and {} listed", parked.len())
        })
    }

    fn check_dead_letters(&mut self) -> Result<(), Violation> {
        if !W::HAS_DEAD_LETTERS {
            return Ok(());
        }
        let kept = self.dead_letters()?;
        self.workload.check_dead_letters(&self.events, &self.exchanges, &kept, self.may_have_forgotten())?;
        let counted = self.insist("status", json!({}), |answer| answer.status == 200)?["dead_letters"].take();
        demand("follow_ups", counted == kept.len(), || {
            format!("{counted} dead letters are counted, and {} listed", kept.len())
        })
    }

    /// What the run has met so far.
    pub(crate) fn cases(&self) -> Cases {
        let mut cases = self.cluster.cases.clone();
        for exchange in &self.exchanges {
            match &exchange.ending {
                Some((_, Outcome::Ok(..))) => cases.add(format!("committed {}", exchange.request.event), 1),
                Some((_, Outcome::Rejected(_, rejection))) => cases.add(format!("rejected {}", rejection.code), 1),
                _ => {}
            }
        }
        self.cluster.unasked_runs().iter().for_each(|run| cases.add(format!("ran {}", run.method), 1));
        cases.add("dead letter sent again", self.operator.letters_sent);
        cases.add("late timer excused", self.exchanges.iter().filter(|exchange| exchange.has_late_timers).count());
        for counters in self.cluster.counters() {
            cases.add("start with lent pages", counters.starts_with_loans as usize);
            cases.add("checkpoint of busy pages", counters.busy_checkpoints as usize);
            cases.add("instalment of a checkpoint", counters.instalments as usize);
            cases.add("page preloaded", counters.pages_preloaded as usize);
            cases.add("former leader kept warm", counters.legacies_used as usize);
        }
        cases.add("outside call", self.cluster.outside_calls().len());
        cases.add("output", self.subscribers.iter().map(|it| it.feed.outputs.len()).sum());
        cases.add("end of a subscription", self.subscribers.iter().map(|it| it.feed.ends.len()).sum());
        cases.add("update of a mirror", self.mirrorers.iter().map(|it| it.sights.updates.len()).sum());
        cases.add("output for a visitor", self.visitors.iter().map(|it| it.hearing.received.len()).sum());
        cases
    }

    /// Whether a forwarding address may have lapsed.
    fn may_have_forgotten(&self) -> bool {
        self.cluster.time() - Moment(0) >= self.retry_window
    }

    /// After [`Self::finish`], restores and judges each backup, and returns how many. None can be judged if an event
    /// expired, since nobody knows whether that came before it.
    pub fn check_backups(&self) -> Result<u64, Violation> {
        let backups = self.backup_taker.iter().flat_map(|backup_taker| &backup_taker.finished);
        let mut backups = backups.filter(|_| self.is_every_outcome_known());
        backups.try_fold(0, |count, backup| self.check_backup(backup).map(|()| count + 1))
    }

    fn check_backup(&self, backup: &Backup) -> Result<(), Violation> {
        let (now, may_have_forgotten) = (self.cluster.time(), self.may_have_forgotten());
        restoration::check(&self.workload, backup, &self.events, &self.exchanges, now, may_have_forgotten)
    }

    fn is_every_outcome_known(&self) -> bool {
        let is_known = |it: &Exchange| it.is_given_up() || !matches!(it.ending, Some((_, Outcome::Error(_))));
        self.exchanges.iter().all(is_known)
    }

    /// Marks the events whose timers were set, or were repeated, while most of the clocks that some machine heard were far ahead.
    fn excuse_late_timers(&mut self) {
        let (clocks, runs) = (&self.cluster.heard_clocks, self.cluster.unasked_runs());
        let misled_runs = runs.iter().filter(|run| clocks.may_have_misled(run.at, run.at));
        let repeated = Vec::from_iter(misled_runs.filter_map(W::timer_fired));
        for (event, exchange) in self.events.iter().zip(&mut self.exchanges) {
            let ended = exchange.ending.as_ref().map_or(Moment::NEVER, |(at, _)| *at);
            let is_misled = clocks.may_have_misled(exchange.sent, ended);
            exchange.has_late_timers =
                W::timers_set(event).iter().any(|(timer, _)| is_misled || repeated.contains(timer));
        }
    }

    /// No timer's handler runs before its time, as long as only one machine's clock has been wrong.
    fn check_timers(&self) -> Result<(), Violation> {
        let wrong_clocks = &self.cluster.wrong_clocks;
        let promised_until = wrong_clocks.get(1).map_or(Moment::NEVER, |&(_, since)| since);
        let slack = if wrong_clocks.is_empty() { CLOCK_GRAIN } else { CLOCK_GRAIN + PACKET_TIME };
        let mut due = HashMap::default();
        for (event, exchange) in self.events.iter().zip(&self.exchanges) {
            for (timer, wait) in W::timers_set(event) {
                due.insert(timer, (exchange.sent + wait, exchange));
            }
        }
        for run in self.cluster.unasked_runs().iter().filter(|run| run.at < promised_until) {
            if let Some(&(due, exchange)) = W::timer_fired(run).and_then(|timer| due.get(&timer)) {
                demand("timers", run.at + slack >= due, || {
                    format!("a timer ran {:?} early, at {:?}. It was set by\n  {exchange}", due - run.at, run.at)
                })?;
            }
        }
        Ok(())
    }

    fn heal(&mut self) -> Result<(), Violation> {
        self.has_faults = false;
        self.backup_taker.iter_mut().for_each(|backup_taker| backup_taker.is_retired = true);
        self.cluster.heal();
        self.clocks_right_since = self.clocks_right_since.min(self.cluster.time());
        for node in (0..self.cluster.size()).filter(|node| !self.destroyed.contains(node)) {
            self.cluster.start(node);
        }
        let mut lost: Vec<_> = self.destroyed.iter().map(|&node| node_name(node)).collect();
        while !lost.is_empty() {
            let answer = self.insist("lost", json!({"nodes": lost}), |answer| matches!(answer.status, 200 | 404))?;
            // A machine may be destroyed before anybody has heard of it.
            let Some(unknown) = answer["error"]["message"].as_str() else { break };
            lost.retain(|name| !unknown.contains(&format!("`{name}`")));
        }
        Ok(())
    }

    fn await_replies(&mut self) -> Result<(), Violation> {
        self.run_until("replies", |this| this.clients.iter().all(|client| client.open_calls() == 0))
    }

    fn await_readiness(&mut self) -> Result<(), Violation> {
        self.insist("status", json!({}), |answer| answer.body["ready"] == true).map(drop)
    }

    /// No repair can be faster than its link, so time in which a slow link is full does not count. A cluster that
    /// idles gains nothing by that, and one that sends the same again and again gains only one disk's worth.
    fn await_calm(&mut self) -> Result<(), Violation> {
        const STEP: Duration = ms(200);
        let (deadline, most_excused) = (self.cluster.time() + PATIENCE, self.cluster.time_to_send_a_disk());
        let mut excused = Duration::ZERO;
        while let Some(unrest) = self.cluster.unrest() {
            demand("leftovers", self.cluster.time() < deadline + excused.min(most_excused), || unrest)?;
            if self.cluster.has_full_link_for(STEP) {
                excused += STEP;
            }
            self.run_for(STEP)?;
        }
        Ok(())
    }

    /// Runs to `limit`, or until a script's filter first holds a packet.
    fn advance(&mut self, limit: Moment) -> Result<(), Violation> {
        for client in &mut self.clients {
            client.poll(&mut self.cluster, &mut self.exchanges)?;
        }
        self.subscribers.iter_mut().for_each(|subscriber| subscriber.poll(&mut self.cluster, self.has_faults));
        self.visitors.iter_mut().for_each(|visitor| visitor.poll(&mut self.cluster, self.has_faults));
        Mirrorer::leave_crowded_nodes(&mut self.mirrorers, &mut self.cluster);
        for mirrorer in &mut self.mirrorers {
            mirrorer.poll(&mut self.cluster, self.has_faults);
        }
        if let Some(backup_taker) = self.backup_taker.as_mut() {
            backup_taker.poll(&mut self.cluster);
        }
        while let Some(notice) = self.cluster.next_notice(limit) {
            match notice {
                Notice::Broken(check, evidence) => return Err(Violation::new(check, evidence)),
                Notice::Answer(id, response) => match self.backup_taker.as_mut().filter(|it| it.has_asked(id)) {
                    Some(backup_taker) => backup_taker.handle_answer(&mut self.cluster, id, response)?,
                    None => self.operator.handle_answer(id, response)?,
                },
                Notice::Held => break,
                Notice::Message(connection, message)
                    if let Some(visitor) = self.visitors.iter_mut().find(|it| it.uses(connection)) =>
                {
                    visitor.handle_message(&mut self.cluster, message)?;
                }
                Notice::Message(connection, NodeMessage::Reply(reply)) => {
                    if let Some(backup_taker) =
                        self.backup_taker.as_mut().filter(|backup_taker| backup_taker.uses(connection))
                    {
                        backup_taker.handle_reply(&mut self.cluster, reply);
                        continue;
                    }
                    if let Some(received) = self.listeners.get_mut(&connection.0) {
                        received.push(NodeMessage::Reply(reply));
                        continue;
                    }
                    let Some(client) = self.clients.iter_mut().find(|client| client.uses(connection)) else { continue };
                    let aged = Moment(self.cluster.time().0.saturating_sub(self.retry_window.as_nanos() as u64));
                    let may_expire_before = aged.max(self.clocks_right_since);
                    let ended = client.handle_reply(
                        &mut self.cluster,
                        connection,
                        reply,
                        &mut self.exchanges,
                        may_expire_before,
                    )?;
                    if let Some(place) =
                        ended.filter(|&place| matches!(self.outcome(EventHandle(place)), Some(Outcome::Ok(..))))
                    {
                        self.workload.learn(&self.events[place]);
                    }
                }
                Notice::Message(connection, message) => {
                    if let Some(subscriber) = self.subscribers.iter_mut().find(|subscriber| subscriber.uses(connection))
                    {
                        subscriber.handle_message(&mut self.cluster, message)?;
                    } else if let Some(mirrorer) = self.mirrorers.iter_mut().find(|it| it.uses(connection)) {
                        mirrorer.handle_message(&self.cluster, message)?;
                    } else if let Some(received) = self.listeners.get_mut(&connection.0) {
                        received.push(message);
                    }
                }
            }
        }
        Ok(())
    }
}
