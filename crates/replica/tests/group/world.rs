//! One shard's replicas, their surroundings, and the promises that are checked all the time.

mod checks;
mod copying;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use loom_pages::{Batch, Write};
use loom_replica::{
    CommandError, Completion, Disk, FlushMark, Host, KeptPages, Members, Message, Outcome, Position, RecoveryStatus,
    Replica, Settings, Space, Timetable, Tombstone, View,
};
use loom_units::{LogIndex, Moment, NodeId, Now, Random, ShardId, Term};

use self::checks::marker;
use crate::disk::{DataDirectory, MemoryDisk};

pub(crate) const SHARD: ShardId = ShardId(256);
pub(crate) const NODES: usize = 8;
const STEP: Duration = Duration::from_micros(500);

pub(crate) fn id(node: usize) -> NodeId {
    NodeId(node as u64 + 1)
}

pub(crate) fn number(node: NodeId) -> usize {
    node.0 as usize - 1
}

#[derive(Default)]
pub(crate) struct Node {
    pub(crate) disk: Rc<MemoryDisk>,
    pub(crate) replica: Option<Replica>,
    tombstone: Option<Tombstone>,
    pub(crate) is_down: bool,
    pub(crate) is_paused: bool,
    pub(crate) is_full: bool,
    pub(crate) has_stuck_pages: bool,
    /// No side job runs before this.
    pub(crate) side_jobs_wait_until: Moment,
    /// How many steps a flush takes at most, beyond one.
    pub(crate) flush_steps: u64,
    /// How many more steps every flush takes, until the node stops.
    pub(crate) flush_delay: u64,
    log_done: Option<(u64, usize)>,
    pages_done: Option<u64>,
    poll_at: Moment,
    serving: Option<Term>,
    /// The index and term of each proposal that awaits its commit.
    open: Vec<(LogIndex, Term)>,
}

/// What stays behind when a node's name moves to another machine. The default is a spare one.
#[derive(Clone, Default)]
pub(crate) struct Machine {
    pub(crate) directory: DataDirectory,
    pub(crate) rollback_guard: Option<FlushMark>,
}

/// Says, from its sender, receiver and name, whether a message is lost.
type Filter = Box<dyn Fn(usize, usize, &str) -> bool>;

pub(crate) struct World {
    pub(crate) now: Moment,
    pub(crate) random: Random,
    pub(crate) settings: Settings,
    pub(crate) nodes: Vec<Node>,
    pub(crate) loses: Filter,
    /// In percent, how many messages are lost; as many are repeated, and as many are delayed by up to two seconds.
    pub(crate) unreliability: u64,
    /// Longer messages are lost.
    pub(crate) longest_message: usize,
    /// How many replicas the cluster is said to take for healthy, if that is not the leader's latest count.
    pub(crate) hearsay: Option<usize>,
    /// What directories say of the shard. Unless a test sets it, no gossip ever arrives.
    pub(crate) gossiped_voters: Vec<NodeId>,
    pub(crate) gossiped_commit: Position,
    pub(crate) sent: BTreeMap<&'static str, u64>,
    /// While this is set, it gets each message that is sent, with its sender and receiver.
    pub(crate) overheard: Option<Vec<(usize, usize, Vec<u8>)>>,
    /// The latest membership that any replica has applied.
    pub(crate) members: Members,
    /// By index and term.
    pub(crate) confirmed: BTreeSet<(LogIndex, Term)>,
    pub(crate) leaders: BTreeMap<Term, usize>,
    proposed: BTreeMap<(LogIndex, Term), Vec<u8>>,
    least_disks: usize,
    /// The latest term that has served, as the cluster's directory would know it.
    served_term: Term,
    /// Set by [`Self::salvage`]: the last entry of the log that the shard goes on from.
    salvage_keeps: Option<(Term, LogIndex)>,
    step: u64,
    network: BTreeMap<u64, Vec<(usize, usize, Vec<u8>)>>,
}

/// Small enough that a few hundred proposals see checkpoints, trimming and snapshots of many chunks.
pub(crate) fn small_settings() -> Settings {
    Settings {
        checkpoint_log_bytes: 8000,
        memory_bytes: 64_000,
        checkpoint_age: Duration::from_secs(3),
        retained_log_bytes: 8000,
        message_bytes: 1000,
        snapshot_bytes_per_second: 200_000,
        scrub_rest: Duration::from_secs(10),
        empty_replica_timeout: Duration::from_secs(5),
        ..Settings::default()
    }
}

/// The only page that is not left to the store. Its image is always wrong.
pub(crate) const SPOILT_PAGE: &[u8] = b"spoilt";

struct SpoiltPage;

impl KeptPages for SpoiltPage {
    fn image(&self, page: &[u8], _: &[u8], _: usize, run: &mut Vec<u8>) -> Option<Vec<u8>> {
        assert_eq!(page, SPOILT_PAGE, "nobody has kept it");
        Write::Put(b"never", b"written").encode(run);
        None
    }
}

/// Does what a lane does for a leader's checkpoints, and returns when to call again.
fn make_checkpoints(now: Moment, replica: &mut Replica) -> Moment {
    if replica.serving_term().is_some() {
        replica.note_date(Now { moment: now, unix_ms: (now - Moment(0)).as_millis() as u64 });
    }
    if replica.checkpoint_due(now, false) <= now {
        replica.propose(&[]).unwrap();
        replica.begin_checkpoint(now);
    }
    replica.advance_checkpoint(now, &SpoiltPage).min(replica.checkpoint_due(now, false))
}

impl World {
    /// Node 0 has just begun to found a shard on the first `voters` nodes.
    pub(crate) fn founding(seed: u64, voters: usize, settings: Settings) -> Self {
        let audit = Rc::default();
        let disk = || Rc::new(MemoryDisk { audit: Rc::clone(&audit), ..MemoryDisk::default() });
        let mut world = Self {
            now: Moment(0),
            random: Random(seed),
            settings,
            nodes: (0..NODES).map(|_| Node { disk: disk(), flush_steps: 2, ..Node::default() }).collect(),
            loses: Box::new(|_, _, _| false),
            unreliability: 0,
            longest_message: usize::MAX,
            hearsay: None,
            gossiped_voters: Vec::new(),
            gossiped_commit: Position::default(),
            sent: BTreeMap::new(),
            overheard: None,
            members: Members::default(),
            confirmed: BTreeSet::new(),
            leaders: BTreeMap::new(),
            proposed: BTreeMap::new(),
            least_disks: voters / 2 + 1,
            served_term: Term::NONE,
            salvage_keeps: None,
            step: 0,
            network: BTreeMap::new(),
        };
        let voters: Vec<_> = (0..voters).map(id).collect();
        world.nodes[0].replica = Some(Replica::found(world.now, world.host(0), SHARD, &voters, seed));
        world
    }

    /// Five voters, led by node 0, all of which hold some confirmed writes.
    pub(crate) fn five() -> Self {
        Self::five_with(small_settings())
    }

    pub(crate) fn five_with(settings: Settings) -> Self {
        let mut world = Self::founding(1, 5, settings);
        world.settle();
        world.write(10);
        world.settle();
        assert_eq!(world.leader(), Some(0));
        world
    }

    pub(crate) fn host(&self, node: usize) -> Host {
        let disk = &self.nodes[node].disk;
        disk.budget.take();
        Host {
            node: id(node),
            disk: disk.clone(),
            budget: disk.budget.borrow().clone(),
            settings: self.settings.clone(),
            is_resident_page: |_| true,
            is_vacant_page: |_, cells| cells.is_empty(),
        }
    }

    /// The replica, to be given a command.
    pub(crate) fn replica(&mut self, node: usize) -> &mut Replica {
        self.nodes[node].poll_at = self.now;
        self.nodes[node].replica.as_mut().expect("the node has a replica")
    }

    pub(crate) fn view(&self, node: usize) -> View {
        self.nodes[node].replica.as_ref().expect("the node has a replica").view(self.now)
    }

    pub(crate) fn recovery_status(&self, node: usize) -> Option<RecoveryStatus> {
        self.nodes[node].replica.as_ref().map(|replica| replica.view(self.now).recovery_status)
    }

    /// The running replica that serves the latest term.
    pub(crate) fn leader(&self) -> Option<usize> {
        let serving = (0..NODES).filter(|node| self.nodes[*node].serving.is_some() && !self.nodes[*node].is_paused);
        serving.max_by_key(|node| self.nodes[*node].serving)
    }

    /// Gives the transferee 2 s to warm up.
    pub(crate) fn plan_transfer(&mut self, from: usize, to: usize) -> Result<(), CommandError> {
        let (next, interval) = (self.now, Duration::from_millis(10));
        self.replica(from).plan_transfer(id(to), Timetable { next, interval, deadline: next + Duration::from_secs(2) })
    }

    /// Cuts these nodes off from the rest, in place of any earlier loss.
    pub(crate) fn cut(&mut self, side: &[usize]) {
        let side = side.to_vec();
        self.loses = Box::new(move |from, to, _| side.contains(&from) != side.contains(&to));
    }

    /// Ends the process. Some of its open writes may have reached the disk.
    pub(crate) fn kill(&mut self, node: usize) {
        let disk = self.nodes[node].disk.clone();
        let finished = self.random.below(3);
        (0..finished).for_each(|job| disk.do_log_job(job + 1 < finished));
        disk.do_page_job(self.random.below(12) as usize);
        self.stop(node);
    }

    /// Ends the process and loses its open writes, and the rollback guard too.
    pub(crate) fn power_off(&mut self, node: usize) {
        self.stop(node);
        self.nodes[node].disk.lose_unflushed_segments();
        self.nodes[node].disk.rollback_guard.replace(None);
    }

    pub(crate) fn stop(&mut self, node: usize) {
        let Node { disk, flush_steps, is_full, .. } = std::mem::take(&mut self.nodes[node]);
        disk.log_jobs.take();
        disk.page_jobs.take();
        disk.side_jobs.take();
        self.nodes[node] = Node { disk, flush_steps, is_full, is_down: true, ..Node::default() };
    }

    /// Has the node's disk say that it is used up, or that it has plenty of room. Writes succeed either way.
    pub(crate) fn use_up_disk(&mut self, node: usize, is_used_up: bool) {
        let free_bytes = if is_used_up { 0 } else { 1 << 29 };
        self.nodes[node].disk.space.set(Some(Space { bytes: 1 << 30, free_bytes, log_bytes: 0 }));
    }

    /// Tells the others that this node's port refuses connections.
    pub(crate) fn refuse(&mut self, gone: usize) {
        let now = self.now;
        for node in 0..NODES {
            if self.nodes[node].replica.is_some() && !self.nodes[node].is_paused {
                self.replica(node).handle_refused(now, id(gone));
            }
        }
    }

    pub(crate) fn directory(&self, node: usize) -> DataDirectory {
        self.nodes[node].disk.directory.borrow().clone()
    }

    /// Restarts the node with another data directory: an old one, or an empty one.
    pub(crate) fn restart_with(&mut self, node: usize, directory: DataDirectory) {
        self.stop(node);
        self.nodes[node].disk.note_flush(&directory);
        self.nodes[node].disk.directory.replace(directory);
        self.start(node);
    }

    /// Restarts the node on another machine, and returns the one that it leaves.
    pub(crate) fn change_machine(&mut self, node: usize, machine: Machine) -> Machine {
        let rollback_guard = self.nodes[node].disk.rollback_guard.replace(machine.rollback_guard);
        let left = Machine { directory: self.directory(node), rollback_guard };
        self.restart_with(node, machine.directory);
        left
    }

    /// Leaves the disks as an earlier release's salvage did: every voter has the best log that is left, in a term of a later era.
    pub(crate) fn salvage(&mut self) {
        self.nodes.iter().for_each(|node| node.disk.skips_audit.set(true));
        self.run(1500);
        let voters: Vec<_> = self.members.voters.iter().copied().map(number).collect();
        let last_entry = |node| self.directory(node).entries.pop_last().map(|(index, entry)| (entry.term, index));
        let in_use = voters.iter().filter(|&&node| self.nodes[node].replica.is_some());
        let best = *in_use.max_by_key(|&&node| (last_entry(node), self.view(node).applied)).unwrap();
        self.salvage_keeps = Some(last_entry(best).unwrap_or_default());

        let mut directory = self.directory(best);
        let saved = directory.state.take().unwrap();
        let ((version, mark, _, vote, _), rest) =
            postcard::take_from_bytes::<(u8, FlushMark, Term, u64, RecoveryStatus)>(&saved).unwrap();
        let term = Term((self.served_term.era() + 1) << 28);
        let start = postcard::to_stdvec(&(version, mark, term, vote, RecoveryStatus::Unverified)).unwrap();
        directory.state = Some([&start, rest].concat().into());
        for node in voters {
            self.nodes[node].disk.ever_flushed.replace_with(|own| {
                own.iter().copied().chain(directory.entries.values().map(|it| (it.index, it.term))).collect()
            });
            self.change_machine(node, Machine { directory: directory.clone(), rollback_guard: None });
        }
    }

    /// Does what an operator's node does: tells each of these replicas that those nodes are lost.
    pub(crate) fn declare_lost(&mut self, told: &[usize], lost: &[usize]) {
        let (now, lost): (_, Vec<_>) = (self.now, lost.iter().copied().map(id).collect());
        for &node in told {
            if self.nodes[node].replica.is_some() {
                let replica = self.replica(node);
                replica.declare_lost(now, replica.occasion(), &lost);
            }
        }
    }

    pub(crate) fn start(&mut self, node: usize) {
        if std::mem::take(&mut self.nodes[node].is_down) {
            let saved = self.nodes[node].disk.saved_replicas().unwrap().pop();
            let (host, seed) = (self.host(node), self.random.next_u64());
            self.nodes[node].replica = saved.map(|saved| Replica::open(self.now, host, saved, seed).unwrap());
            self.bury(node);
        }
    }

    fn bury(&mut self, node: usize) {
        if let Some(replica) = self.nodes[node].replica.take_if(|replica| replica.is_destroyed()) {
            self.nodes[node].tombstone = replica.tombstone();
        }
    }

    /// Commits one write to each of a hundred pages, which fills a block of its own.
    pub(crate) fn write_to_many_pages(&mut self, prefix: u8) {
        for page in 0..100 {
            let mut batch = Batch::default();
            batch.write(&[prefix, page], Write::Put(b"cell", &[page; 600]));
            self.replica(0).propose(&batch.take()).unwrap();
            self.run(5);
        }
    }

    /// Proposes a marker that is never removed, and some churn, if this replica takes it.
    pub(crate) fn propose(&mut self, node: usize) {
        let Some(replica) = self.nodes[node].replica.as_ref().filter(|replica| replica.has_capacity()) else { return };
        let Some(term) = replica.serving_term().filter(|_| !self.nodes[node].is_paused) else {
            return;
        };
        let mut batch = Batch::default();
        for _ in 0..3 {
            let page = [b'c', self.random.below(12) as u8];
            let cell = [self.random.below(3) as u8, self.random.below(3) as u8];
            let value = vec![self.random.below(256) as u8; self.random.below(150) as usize];
            let write = match self.random.below(10) {
                0 => Write::ERASE,
                1 => Write::Clear(&cell[..1]),
                2 | 3 => Write::Remove(&cell),
                _ => Write::Put(&cell, &value),
            };
            batch.write(&page, write);
        }
        let (page, cell) = marker(self.proposed.len());
        batch.write(&page, Write::Put(&cell, &[]));
        let batch = batch.take();
        if let Ok(index) = self.replica(node).propose(&batch) {
            assert!(self.proposed.insert((index, term), batch).is_none(), "term {term} used index {index} twice");
            self.nodes[node].open.push((index, term));
        }
    }

    /// Has the leader confirm this many more proposals.
    pub(crate) fn write(&mut self, count: usize) {
        let goal = self.confirmed.len() + count;
        self.run_until("writes are confirmed", |world| {
            if let Some(leader) = world.leader().filter(|leader| world.nodes[*leader].open.is_empty()) {
                world.propose(leader);
            }
            world.confirmed.len() >= goal
        });
    }

    pub(crate) fn run(&mut self, milliseconds: u64) {
        (0..milliseconds * 2).for_each(|_| self.step());
    }

    /// Returns how long it took, on the simulated clock.
    pub(crate) fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            if self.now - start > Duration::from_secs(60) {
                let views = self.nodes.iter().map(|node| node.replica.as_ref().map(|replica| replica.view(self.now)));
                views.enumerate().for_each(|(node, view)| println!("{node}: {view:?}\n"));
                panic!("it never happened that {what}");
            }
            self.step();
        }
        self.now - start
    }

    /// Waits until every member votes and has applied everything, and checks that all hold exactly the right pages.
    pub(crate) fn settle(&mut self) {
        self.run_until("the group settles", |world| {
            let Some(leader) = world.leader().filter(|leader| world.nodes[*leader].open.is_empty()) else {
                return false;
            };
            let lead = world.view(leader);
            let is_level = |node| {
                world.recovery_status(node) == Some(RecoveryStatus::Trusted)
                    && (world.view(node).applied, world.view(node).term) == (lead.committed, lead.term)
                    && world.nodes[node].disk.log_jobs.borrow().is_empty()
            };
            // A replica with rot that nothing has read yet finds it here, and has to be rebuilt first.
            !lead.changing
                && lead.members.all().map(number).all(is_level)
                && lead
                    .members
                    .all()
                    .all(|node| world.replica(number(node)).pages().keys(&[], None, usize::MAX).is_ok())
        });
        for node in self.members.all().map(number) {
            self.check_pages(node);
        }
    }

    pub(crate) fn step(&mut self) {
        self.step += 1;
        self.now = self.now + STEP;
        for (from, to, bytes) in self.network.remove(&self.step).unwrap_or_default() {
            self.deliver(from, to, bytes);
        }
        for node in 0..NODES {
            if self.nodes[node].replica.is_some() && !self.nodes[node].is_paused {
                self.run_disk(node);
                if self.now >= self.nodes[node].poll_at {
                    self.poll(node);
                }
            }
        }
    }

    fn deliver(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        if bytes.len() > self.longest_message {
            return;
        }
        if self.nodes[to].is_paused {
            return self.network.entry(self.step + 200).or_default().push((from, to, bytes));
        }
        let (now, message) = (self.now, postcard::from_bytes::<Message>(&bytes).unwrap());
        if self.nodes[to].replica.is_none() && !self.nodes[to].is_down && message.creates_replica() {
            let tombstone = self.nodes[to].tombstone.take();
            self.nodes[to].replica = Some(Replica::empty(now, self.host(to), SHARD, tombstone, self.random.next_u64()));
        }
        if self.nodes[to].replica.is_some() {
            let is_founded = self.served_term > Term::NONE;
            self.replica(to).handle_founding(is_founded);
            self.gossip(to);
            self.replica(to).handle_message(now, id(from), message);
        }
    }

    fn gossip(&mut self, node: usize) {
        let (voters, committed) = (self.gossiped_voters.clone(), self.gossiped_commit);
        self.replica(node).hear_of_commit(committed);
        self.replica(node).hear_of_voters(&voters);
    }

    fn run_disk(&mut self, index: usize) {
        let (node, mut completions) = (&mut self.nodes[index], Vec::new());
        let stalled = || Outcome::Stalled("no space".into());
        if let Some((_, jobs)) = node.log_done.take_if(|(at, _)| *at <= self.step) {
            for _ in 0..jobs {
                if !node.is_full {
                    node.disk.do_log_job(true);
                }
                completions.push(Completion::Log(SHARD, if node.is_full { stalled() } else { Outcome::Done }));
            }
        }
        if node.pages_done.take_if(|at| *at <= self.step && !node.has_stuck_pages).is_some() {
            if !node.is_full {
                node.disk.do_page_job(usize::MAX);
            }
            completions.push(Completion::Pages(SHARD, if node.is_full { stalled() } else { Outcome::Done }));
        }
        let side_jobs = node.disk.side_jobs.borrow().len();
        if side_jobs > 0 && self.now >= node.side_jobs_wait_until && self.random.below(2) == 0 {
            let side_job =
                node.disk.side_jobs.borrow_mut().remove(self.random.below(side_jobs as u64) as usize).unwrap();
            side_job.run(&*node.disk);
            completions.push(Completion::SideJob(SHARD));
        }
        let jobs = node.disk.log_jobs.borrow().len();
        if node.log_done.is_none() && jobs > 0 {
            node.log_done = Some((self.step + 1 + node.flush_delay + self.random.below(node.flush_steps), jobs));
        }
        if node.pages_done.is_none() && !node.disk.page_jobs.borrow().is_empty() {
            node.pages_done = Some(self.step + 1 + self.random.below(40));
        }
        let now = self.now;
        completions.into_iter().for_each(|completion| self.replica(index).handle_disk(now, completion));
    }

    fn poll(&mut self, node: usize) {
        let (now, mut out) = (self.now, Vec::new());
        let leader = self.leader().and_then(|leader| self.nodes[leader].replica.as_ref());
        let healthy = self.hearsay.unwrap_or(leader.map_or(0, Replica::healthy_replicas));
        self.replica(node).handle_healthy_replicas(healthy);
        self.gossip(node);
        let disk = &self.nodes[node].disk;
        if disk.space().is_some() {
            disk.budget.borrow().review(now, &**disk, &self.settings, 1, 1, 0);
        }
        let checkpoint_at = make_checkpoints(now, self.replica(node));
        self.nodes[node].poll_at = self.replica(node).poll(now, &mut out).min(checkpoint_at);
        for (to, message) in out {
            self.send(node, number(to), &message);
        }
        let Some(replica) = &self.nodes[node].replica else { return };
        if replica.members().version > self.members.version {
            self.members = replica.members().clone();
        }
        let (serving, applied) = (replica.serving_term(), replica.applied());
        self.bury(node);
        if std::mem::replace(&mut self.nodes[node].serving, serving) != serving {
            self.nodes[node].open.clear();
            serving.inspect(|term| self.check_new_leader(node, *term));
        }
        for proposal in self.nodes[node].open.extract_if(.., |(index, _)| *index <= applied).collect::<Vec<_>>() {
            let disks = self.nodes.iter().filter(|node| node.disk.ever_flushed.borrow().contains(&proposal)).count();
            assert!(disks >= self.least_disks, "{proposal:?} was confirmed on {disks} disks");
            self.confirmed.insert(proposal);
        }
    }

    fn send(&mut self, from: usize, to: usize, message: &Message) {
        *self.sent.entry(message.name()).or_default() += 1;
        if let Some(overheard) = &mut self.overheard {
            overheard.push((from, to, postcard::to_stdvec(message).unwrap()));
        }
        let (random, percent) = (&mut self.random, self.unreliability);
        if (self.loses)(from, to, message.name()) || random.below(100) < percent {
            return;
        }
        for _ in 0..1 + usize::from(random.below(100) < percent) {
            let delay = if random.below(100) < percent { random.below(4000) >> random.below(10) } else { 0 };
            let packet = (from, to, postcard::to_stdvec(message).unwrap());
            self.network.entry(self.step + 1 + delay).or_default().push(packet);
        }
    }
}
