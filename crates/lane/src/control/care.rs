//! The steward and the balancer of each shard that the lane leads: what they are shown, and what comes of their word.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::{Balancer, Decline, Directory, Holdings, Order, Place, Sample, Steward};
use loom_engine::{Application, Engine, MoveError, Offer, Placement};
use loom_protocol::Path;
use loom_replica::Replica;
use loom_units::{Moment, NodeId, Now, ShardId, Term};

use super::survey::{Finding, LARGEST_TREE, Question, tree_findings};
use super::{Control, name_of, remember};
use crate::Lane;
use crate::copy::{Copy, Leading};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The steward looks this often at the start of a term, and while the node is stopping.
const HURRIED_INTERVAL: Duration = Duration::from_millis(25);
/// A leader that was handed the lead hears from the last one within this time.
const START_OF_TERM: Duration = Duration::from_millis(400);

pub(super) struct Care {
    term: Term,
    since: Moment,
    pub(super) steward: Steward,
    balancer: Balancer,
    /// The shard's map at the last sample.
    map: BTreeMap<Path, ShardId>,
    sampled: Moment,
    next_review: Moment,
    /// How many copies the last turn found healthy.
    healthy: usize,
}

/// A shard's part of the tree, as its balancer is shown it.
struct Part<'a> {
    shard: ShardId,
    map: &'a BTreeMap<Path, ShardId>,
    engine: &'a Engine,
    application: &'a dyn Application,
}

impl Holdings for Part<'_> {
    fn roots(&self) -> Vec<(Path, Option<ShardId>)> {
        let owners_shard = |root: &Path| root.parent().map(|owner| self.engine.likely_owner(&owner));
        roots(self.map, self.shard).map(|root| (root.clone(), owners_shard(root))).collect()
    }

    fn owns(&self, path: &Path) -> bool {
        path.lineage().find_map(|prefix| self.map.get(prefix)) == Some(&self.shard)
    }

    fn declared_place(&self, kind: &str) -> Place {
        match self.application.placement(kind) {
            Placement::Free => Place::Free,
            Placement::WithOwner => Place::WithOwner,
            Placement::Apart => Place::Apart,
            Placement::Pinned(node) => Place::Pinned(node),
        }
    }
}

fn map_of(engine: &Engine) -> BTreeMap<Path, ShardId> {
    engine.map().map(|route| (route.prefix.clone(), route.shard)).collect()
}

fn roots(map: &BTreeMap<Path, ShardId>, shard: ShardId) -> impl Iterator<Item = &Path> {
    map.iter().filter(move |&(_, &owner)| owner == shard).map(|(root, _)| root)
}

impl Control {
    /// Whether an offer of a move may go on to the shard's engine. If not, it has been answered.
    pub(crate) fn screen(&mut self, now: Moment, shard: ShardId, offer: &Offer, engine: &mut Engine) -> bool {
        let terms = postcard::from_bytes(&offer.terms).unwrap_or_else(|_| loom_cluster::Offer::by_operator());
        let care = self.cared_for.get_mut(&shard).filter(|_| !self.stopping);
        let refusal =
            match care.map(|care| care.balancer.admit(now, &offer.prefix, &terms, self.membership.directory())) {
                Some(Ok(())) => return true,
                Some(Err(Decline::Full)) => MoveError::Full("the node has no memory to spare".into()),
                Some(Err(Decline::Busy | Decline::Draining)) | None => MoveError::Busy,
            };
        engine.decline_offer(offer, refusal);
        false
    }
}

impl Lane {
    /// The part that can't wait for a sample: a term that begins or ends, a copy that fails, a new context, and a
    /// move that makes room for the next.
    pub(super) fn follow_engines(&mut self, now: Now) {
        let (control, me) = (&mut self.control, self.host.node);
        let term_of = |shard| self.copies.get(shard)?.leading.as_ref().map(|leading| leading.term);
        let ended: Vec<_> = control
            .cared_for
            .iter()
            .filter(|(shard, care)| term_of(shard) != Some(care.term))
            .map(|(&shard, _)| shard)
            .collect();
        ended.iter().for_each(|shard| drop(control.cared_for.remove(shard)));
        for (&shard, copy) in &mut self.copies {
            let Some(Leading { engine, term, .. }) = &mut copy.leading else { continue };
            // A steward carries on from the shard's last record, so it waits until the directory has that.
            if !control.cared_for.contains_key(&shard) && control.membership.is_settled() {
                control.wake().begin_term(now, shard, me, *term, self.random.next_u64());
            }
            let Some(care) = control.cared_for.get_mut(&shard) else { continue };
            if std::mem::replace(&mut care.healthy, copy.replica.healthy_replicas()) > care.healthy {
                (care.next_review, control.due) = (now.moment, now.moment);
            }
            for moved in engine.take_moves() {
                care.balancer.handle_move_end(now.moment, &moved.context, moved.pause.is_ok());
                if let (Ok(pause), Some(to)) = (moved.pause, control.membership.directory().shard(moved.to)) {
                    let (context, why, pause_ms) = (moved.context, moved.why, pause.as_secs_f32() * 1e3);
                    remember(
                        &mut control.moves,
                        Finding::Move { context, to: to.leader, at: now.unix_ms, pause_ms, why },
                    );
                    self.counted.moves += 1;
                }
            }
            care.place_new_contexts(now.moment, shard, engine, control.membership.directory(), &*self.application);
            care.start_moves(now.moment, engine);
        }
    }

    /// Takes the samples and the reviews that are due, and returns when the next is.
    pub(super) fn care_for_shards(&mut self, now: Now) -> Moment {
        let Control { membership, cared_for, failovers, stopping, .. } = &mut self.control;
        let resident: usize = self.copies.values_mut().filter_map(Copy::engine).map(|it| it.resident_bytes()).sum();
        let memory = resident as f32 / (self.node.tuning.resident_bytes / self.node.identity.lanes).max(1) as f32;
        let (now, mut due) = (now.moment, Moment::NEVER);
        for (&shard, care) in cared_for {
            let Some(Copy { replica, leading: Some(leading), .. }) = self.copies.get_mut(&shard) else { continue };
            if now >= care.next_review || *stopping {
                if now - care.sampled >= SAMPLE_INTERVAL || care.sampled == care.since {
                    let lane = Sample { cpu: self.cpu_use, memory, ..Sample::default() };
                    care.sample(now, shard, leading, lane, membership.directory(), &*self.application);
                    care.start_moves(now, &mut leading.engine);
                }
                let view = replica.view(now);
                if let Some(record) = care.steward.report(now, &view, membership.directory(), care.balancer.load()) {
                    membership.publish_shard(now, record);
                }
                if let Some(order) = care.steward.order(now, &view, membership.directory(), *stopping) {
                    obey(now, order, replica, membership.directory());
                }
                let is_young = now - care.since < START_OF_TERM;
                if is_young {
                    let is_well = |node| view.replicas.iter().any(|copy| copy.node == node && copy.healthy);
                    note_handover(failovers.iter_mut().rev(), shard, is_well);
                }
                care.next_review = now + if is_young || *stopping { HURRIED_INTERVAL } else { SAMPLE_INTERVAL };
            }
            due = due.min(care.next_review);
        }
        due
    }

    /// This lane's findings for a survey.
    pub(super) fn answer(&mut self, now: Moment, question: &Question) -> Vec<Finding> {
        let Control { cared_for, moves, failovers, membership, .. } = &self.control;
        let (mut findings, limit): (Vec<_>, _) = match question {
            Question::Moves => return moves.iter().cloned().collect(),
            Question::Failovers => return failovers.iter().cloned().collect(),
            Question::Why(question) => {
                let lane = self.router.post.me.1.0.into();
                return vec![Finding::Why(Box::new(self.slow_calls.report(&self.timing.ledger, lane, question)))];
            }
            Question::DeadLetters { subtree, after, limit } => {
                let engines = self.copies.iter_mut().filter_map(|(&shard, copy)| Some((shard, copy.engine()?)));
                let listings =
                    engines.map(|(shard, it)| (shard, it.list_dead_letters(subtree, after.as_ref(), *limit)));
                return listings.map(|(shard, listing)| Finding::DeadLetters { shard, listing }).collect();
            }
            Question::Tree { context, depth, .. } => {
                let of_shard = |(&shard, care): (_, &Care)| {
                    let roots: Vec<_> = roots(&care.map, shard).cloned().collect();
                    tree_findings(context, *depth, &roots, &care.balancer.heat())
                };
                // The asker's limit applies to the sums. An idle line may still say where a busy subtree is.
                (cared_for.iter().flat_map(of_shard).collect(), LARGEST_TREE)
            }
            Question::Top { limit } => {
                let heat = cared_for.values().flat_map(|care| care.balancer.heat()).filter(|(_, heat)| heat.own > 0.0);
                let found = heat.map(|(path, heat)| Finding::Here {
                    context: path.into(),
                    events_per_s: heat.own,
                    placed: false,
                });
                (found.collect(), *limit)
            }
            Question::Waits { limit } => {
                let directory = membership.directory();
                let waits = self.copies.values_mut().filter_map(Copy::engine).flat_map(|it| it.waits(now, *limit));
                let found = waits.map(|wait| {
                    let on = match wait.shard.and_then(|shard| directory.shard(shard)) {
                        Some(shard) => format!("{}, at {}", wait.behind, name_of(directory, shard.leader)),
                        None => wait.behind,
                    };
                    Finding::Wait {
                        context: wait.context,
                        event: wait.event,
                        waited_ms: wait.waited.as_secs_f32() * 1e3,
                        on,
                    }
                });
                (found.collect(), *limit)
            }
        };
        findings.sort_by(|a, b| b.rank().total_cmp(&a.rank()));
        findings.truncate(limit);
        findings
    }
}

impl Control {
    fn begin_term(&mut self, now: Now, shard: ShardId, me: NodeId, term: Term, seed: u64) {
        let (directory, moment) = (self.membership.directory(), now.moment);
        if let Some(last) = directory.shard(shard).filter(|last| last.is_founded() && last.leader != me) {
            let failover =
                Finding::Failover { shard, from: last.leader, at: now.unix_ms, term, was_handed_over: false };
            remember(&mut self.failovers, failover);
        }
        let steward = Steward::new(moment, shard, me, term, directory);
        let balancer = Balancer::new(moment, shard, me, seed);
        let (map, healthy) = Default::default();
        let care = Care { term, since: moment, steward, balancer, map, sampled: moment, next_review: moment, healthy };
        self.cared_for.insert(shard, care);
    }
}

impl Care {
    /// `lane` has the figures that are the whole lane's.
    fn sample(
        &mut self,
        now: Moment,
        shard: ShardId,
        leading: &mut Leading,
        lane: Sample,
        directory: &Directory,
        application: &dyn Application,
    ) {
        let taken = leading.engine.sample(now);
        let elapsed = now - std::mem::replace(&mut self.sampled, now);
        self.map = map_of(&leading.engine);
        let sample = Sample {
            elapsed,
            resident_bytes: leading.engine.resident_bytes() as u64,
            contexts: leading.engine.contexts(),
            dead_letters: leading.engine.dead_letters(),
            is_receiving: leading.engine.is_receiving(),
            events: std::mem::take(&mut leading.events),
            calls: taken.busiest.into_iter().map(|(home, rate)| (home, rate * elapsed.as_secs_f32())).collect(),
            ..lane
        };
        let part = Part { shard, map: &self.map, engine: &leading.engine, application };
        self.balancer.observe(now, sample, directory, &part);
    }

    /// A new context is placed at once, while it is small: whoever created it may be about to fill it.
    fn place_new_contexts(
        &mut self,
        now: Moment,
        shard: ShardId,
        engine: &mut Engine,
        directory: &Directory,
        application: &dyn Application,
    ) {
        let created = engine.take_created();
        if !created.is_empty() {
            self.map = map_of(engine);
            let part = Part { shard, map: &self.map, engine, application };
            created.iter().for_each(|context| self.balancer.handle_creation(now, context, directory, &part));
        }
    }

    fn start_moves(&mut self, now: Moment, engine: &mut Engine) {
        while let Some(next) = self.balancer.next_move() {
            let terms = postcard::to_stdvec(&next.offer).expect("an offer always encodes");
            if engine.start_move(next.context.clone(), next.to, next.offer.why.name().into(), terms).is_err() {
                self.balancer.handle_move_end(now, &next.context, false);
            }
        }
    }
}

fn obey(now: Moment, order: Order, replica: &mut Replica, directory: &Directory) {
    let (done, step, node) = match order {
        _ if replica.is_transferring() => return,
        Order::HandOver(to) => (replica.transfer_leadership(now, Some(to)), "handing the lead over", to),
        Order::Replace { old, new } => (replica.replace_replica(old, new), "moving a copy", new),
        Order::Add(new) => (replica.add_replica(new), "adding a copy", new),
        Order::Remove(old) => (replica.remove_replica(old), "removing a copy", old),
    };
    let (shard, node) = (replica.shard(), name_of(directory, node));
    match done {
        Ok(()) => tracing::info!(?shard, node, "{step}"),
        Err(refusal) => tracing::debug!(?shard, node, %refusal, "not {step}"),
    }
}

/// A last leader that follows the new one straight away did not fail.
fn note_handover<'a>(
    newest_first: impl Iterator<Item = &'a mut Finding>,
    led: ShardId,
    is_well: impl Fn(NodeId) -> bool,
) {
    for finding in newest_first {
        if let Finding::Failover { shard, from, was_handed_over, .. } = finding
            && *shard == led
        {
            *was_handed_over |= is_well(*from);
            return;
        }
    }
}
