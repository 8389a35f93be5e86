//! Binds each follow-up to one context before it leaves, so that no clock has to choose its receiver.
//!
//! A run binds what it can see for certain. For the rest, the shard that decides the event asks the addresses' shards beside the
//! event's commit, and *holds* all that it would send after that commit until the answers are in. Nothing has then shown of the
//! event, or of any that has read its writes, so it can be placed at the moment of the answer.
//!
//! The hold ends in time, and a later answer counts for nothing. The follow-up then stays unbound, as it does if this engine
//! ends first. [Eras](crate::state::eras) prove whom such a one is for, or else it is rejected.

mod silence;
mod tenants;

use std::collections::BTreeMap;

use loom_protocol::Path;
use loom_units::{Moment, ShardId};

use self::silence::Silence;
use crate::addressee::Place;
use crate::background::{Commitment, OpenCell};
use crate::core::Core;
use crate::job::Jobs;
use crate::message::binding::{Binding, Finding, Inquiry, Tag, Tenant};
use crate::message::{AttemptId, BetweenShards, IntentId, IntentRef};
use crate::parts::Parts;
use crate::txn::Coordinator;

/// A question is repeated so often within its time, in case it was lost.
const TRIES: u32 = 3;

/// The questions that this engine has open.
#[derive(Default)]
pub(crate) struct Binder {
    /// By the shard's clock at each one's start.
    questions: BTreeMap<u64, Question>,
    silence: Silence,
}

/// Whom the open sendings of one event are for.
struct Question {
    sendings: Vec<Sending>,
    /// The cells of those that were sent on this shard.
    cells: Vec<OpenCell>,
    /// The event's attempt, with the intents that it applies.
    own: Option<(AttemptId, Vec<IntentRef>)>,
    /// Whether some were sent on other shards, so that the attempt's resolutions wait for the answers.
    delays_resolutions: bool,
    /// The batch that has the event. Until that has committed, it costs nothing to wait.
    batch: u64,
    repeat_at: Moment,
    deadline: Moment,
    /// The shards that have answered anything.
    heard: Vec<ShardId>,
}

struct Sending {
    to: Path,
    place: Place,
    status: Status,
    /// The attempt that this shard has decided earlier, and that is giving the address to another context. Its resolution may be
    /// held for other questions. So the address is asked about the end of that event, and does not have to wait for it.
    behind: Option<AttemptId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Unasked,
    Asked(ShardId),
    Found(Tenant),
}

fn send(core: &mut Core, shard: ShardId, message: Binding) {
    core.outbox.to_shard(shard, BetweenShards::Binding(Box::new(message)));
}

impl Question {
    fn new(core: &Core, sendings: impl Iterator<Item = (Path, Place)>) -> Self {
        let (now, patience) = (core.present(), core.commit_latency.attempt_timeout(0));
        Self {
            sendings: sendings
                .map(|(to, place)| Sending { to, place, status: Status::Unasked, behind: None })
                .collect(),
            cells: Vec::new(),
            own: None,
            delays_resolutions: false,
            batch: core.state.log.open(),
            repeat_at: now + patience / TRIES,
            deadline: now + patience,
            heard: Vec::new(),
        }
    }

    fn own_at(&self, shard: ShardId) -> Option<(AttemptId, Vec<IntentId>)> {
        let (attempt, intents) = self.own.as_ref()?;
        Some((*attempt, intents.iter().filter(|it| it.shard == shard && it.applies).map(|it| it.id).collect()))
    }

    fn found(&self) -> BTreeMap<Place, Tenant> {
        let found =
            |it: &Sending| if let Status::Found(tenant) = it.status { Some((it.place.clone(), tenant)) } else { None };
        self.sendings.iter().filter_map(found).collect()
    }

    fn is_answered(&self) -> bool {
        self.sendings.iter().all(|it| matches!(it.status, Status::Found(_)))
    }

    fn unask(&mut self) {
        for sending in self.sendings.iter_mut().filter(|it| matches!(it.status, Status::Asked(_))) {
            sending.status = Status::Unasked;
        }
    }

    fn ask(&mut self, core: &mut Core, coordinator: &Coordinator, silence: &mut Silence, clock: u64) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (number, sending) in self.sendings.iter_mut().enumerate().filter(|(_, it)| it.status == Status::Unasked) {
            let shard = core.likely_owner(&sending.to);
            if silence.spares(core, shard) {
                sending.status = Status::Found(Tenant::Unknown);
            } else {
                sending.status = Status::Asked(shard);
                let place = if sending.behind.is_some() { Place::last() } else { sending.place.clone() };
                by_shard.entry((shard, sending.behind)).or_default().push((number, sending.to.clone(), place));
            }
        }
        for ((shard, behind), sendings) in by_shard {
            let own = match behind {
                Some(attempt) => coordinator.unconfirmed_at(attempt, shard).map(|intents| (attempt, intents.to_vec())),
                None => self.own_at(shard),
            };
            let inquiry = Inquiry { tag: Tag { term: core.term, clock }, own, sendings };
            send(core, shard, Binding::Inquiry(inquiry));
        }
    }
}

impl Binder {
    pub(crate) fn is_empty(&self) -> bool {
        self.questions.is_empty()
    }

    /// `shard` has a new leader.
    pub(crate) fn hurry(&mut self, shard: ShardId) {
        self.silence.remove(shard);
        for question in self.questions.values_mut() {
            if question.sendings.iter().any(|it| it.status == Status::Asked(shard)) {
                question.repeat_at = Moment::default();
            }
        }
    }
}

impl Parts {
    /// Begins to bind the `sendings` of an event whose writes are about to be committed at `clock`. [`Self::ask_for_event`] follows.
    #[cold]
    pub(crate) fn begin_binding(
        &mut self,
        jobs: &Jobs,
        clock: u64,
        sendings: Vec<(Path, Place)>,
        own: Option<(AttemptId, Vec<IntentRef>)>,
    ) {
        self.core.outbox.hold(clock);
        let mut question = Question { own, ..Question::new(&self.core, sendings.into_iter()) };
        self.look_here(jobs, clock, &mut question);
        self.background.follow_ups.begin_commitment(question.found(), true);
        self.binder.questions.insert(clock, question);
    }

    /// Those writes have been logged. Returns whether the event's resolutions must wait for the question's end.
    #[cold]
    pub(crate) fn note_open_cells(&mut self, clock: u64) -> bool {
        let Commitment { sendings, open, .. } =
            *self.background.follow_ups.end_commitment().expect("it has just been begun");
        let question = self.binder.questions.get_mut(&clock).expect("it has just been begun");
        question.delays_resolutions = question.own.is_some() && sendings < question.sendings.len();
        question.cells = open;
        question.delays_resolutions
    }

    /// Asks what is still to be asked, or else ends the question.
    #[cold]
    pub(crate) fn ask_for_event(&mut self, clock: u64) {
        let Binder { questions, silence } = &mut self.binder;
        let Some(question) = questions.get_mut(&clock) else { return };
        question.ask(&mut self.core, &self.coordinator, silence, clock);
        if question.is_answered() {
            self.end_question(clock);
        }
    }

    /// Binds the follow-ups that have been given an address outside any event, and returns whether there were any. With `holds`,
    /// nothing shows of that before the answers have come.
    #[inline]
    pub(crate) fn bind_readdressed(&mut self, jobs: &Jobs, holds: bool) -> bool {
        let Some((addresses, cells)) = self.background.follow_ups.take_readdressed() else { return false };
        let clock = self.core.state.tick().clock;
        if holds {
            self.core.outbox.hold(clock);
        }
        let sendings = addresses.into_iter().zip(cells.iter().map(|cell| cell.place.clone()));
        let mut question = Question::new(&self.core, sendings);
        question.cells = cells;
        self.look_here(jobs, clock, &mut question);
        self.binder.questions.insert(clock, question);
        self.ask_for_event(clock);
        true
    }

    fn look_here(&mut self, jobs: &Jobs, clock: u64, question: &mut Question) {
        let (own, sendings) =
            (question.own_at(self.core.shard), question.sendings.iter().map(|it| (&it.to, &it.place)));
        let findings = tenants::look_up(&mut self.core, &self.participant, own.as_ref(), sendings);
        for (sending, finding) in question.sendings.iter_mut().zip(findings) {
            self.take_finding(jobs, clock, sending, &finding);
        }
    }

    fn take_finding(&self, jobs: &Jobs, clock: u64, sending: &mut Sending, finding: &Finding) {
        // The resolution of such an attempt is held, so to wait for it would be in vain.
        let comes_later = |attempt| {
            jobs.coordinator_of(attempt).is_some()
                || self.coordinator.stamp_of(attempt).is_some_and(|it| it.clock > clock)
        };
        if let Finding::Unless(attempt, _) = *finding {
            sending.behind = self.coordinator.stamp_of(attempt).filter(|it| it.clock < clock).map(|_| attempt);
        }
        sending.status = match *finding {
            Finding::Is(tenant) => Status::Found(tenant),
            Finding::Unless(attempt, tenant) if comes_later(attempt) => Status::Found(tenant),
            Finding::Unless(..) | Finding::Later | Finding::NotOwner(_) => Status::Unasked,
        };
    }

    pub(crate) fn handle_binding(&mut self, jobs: &Jobs, from: ShardId, message: Binding) {
        match message {
            Binding::Inquiry(inquiry) => self.answer(from, &inquiry),
            Binding::Findings(tag, findings, era) => {
                self.core.state.hear_of_era(era);
                self.handle_findings(jobs, from, tag, findings);
            }
            Binding::AskEra(tag) => self.background.witness.answer(&mut self.core, from, tag),
            Binding::Era(tag, era) => self.background.witness.handle_era(&mut self.core, tag, era),
        }
    }

    fn answer(&mut self, asker: ShardId, Inquiry { tag, own, sendings }: &Inquiry) {
        let places = sendings.iter().map(|(_, to, place)| (to, place));
        let findings = tenants::look_up(&mut self.core, &self.participant, own.as_ref(), places);
        // The answer passes this shard's own hold, and so must not tell of an event that has yet to be placed.
        let findings = sendings.iter().zip(findings).map(|((number, to, _), finding)| {
            (*number, if self.core.outbox.holds_news_of(to) { Finding::Later } else { finding })
        });
        let message = Binding::Findings(*tag, findings.collect(), self.core.state.eras.known);
        self.core.outbox.to_shard_after_commit(asker, BetweenShards::Binding(Box::new(message)));
    }

    fn handle_findings(&mut self, jobs: &Jobs, from: ShardId, tag: Tag, findings: Vec<(usize, Finding)>) {
        self.binder.silence.note_answer(from, tag);
        let open = if tag.term == self.core.term { self.binder.questions.remove(&tag.clock) } else { None };
        let Some(mut question) = open else { return };
        if !question.heard.contains(&from) {
            question.heard.push(from);
        }
        for (number, finding) in findings {
            let Some(sending) = question.sendings.get_mut(number).filter(|it| it.status == Status::Asked(from)) else {
                continue;
            };
            self.take_finding(jobs, tag.clock, sending, &finding);
            if let Finding::NotOwner(hint) = finding {
                self.core.routes.borrow_mut().correct(from, &sending.to, hint);
            }
        }
        self.binder.questions.insert(tag.clock, question);
        self.ask_for_event(tag.clock);
    }

    /// Repeats questions, and gives up those whose time has run out.
    pub(crate) fn time_out_questions(&mut self) {
        let (core, Binder { questions, silence }) = (&mut self.core, &mut self.binder);
        let (now, mut due) = (core.now.moment, Vec::new());
        for (&clock, question) in questions.iter_mut().filter(|(_, it)| now >= it.repeat_at.min(it.deadline)) {
            if now >= question.deadline && question.batch <= core.state.log.committed {
                for sending in question.sendings.iter_mut().filter(|it| !matches!(it.status, Status::Found(_))) {
                    if let Status::Asked(shard) = std::mem::replace(&mut sending.status, Status::Found(Tenant::Unknown))
                        && !question.heard.contains(&shard)
                    {
                        silence.insert(now, shard);
                    }
                }
            } else if now >= question.repeat_at {
                question.repeat_at = now + core.commit_latency.attempt_timeout(0) / TRIES;
                question.unask();
            }
            due.push(clock);
        }
        silence.tick(core);
        due.into_iter().for_each(|clock| self.ask_for_event(clock));
    }

    fn end_question(&mut self, clock: u64) {
        let question = self.binder.questions.remove(&clock).expect("a question ends once");
        let found = question.found();
        for cell in question.cells {
            let tenant = found.get(&cell.place).copied().unwrap_or(Tenant::Unknown);
            self.background.follow_ups.note_tenant(cell, tenant);
        }
        self.background.follow_ups.log_tenants(&mut self.core);
        // They leave after a further commit, which proves that no later leader had shown the event before the answers.
        if let Some((attempt, _)) = question.own.filter(|_| question.delays_resolutions) {
            self.coordinator.resolve_with(&mut self.core, attempt, found);
        }
        self.core.outbox.end_hold(clock);
    }
}
