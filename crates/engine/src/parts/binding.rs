//! The steps of [binding](crate::binder) follow-ups that concern several parts.

use loom_protocol::Path;
use loom_units::ShardId;

use super::Parts;
use crate::addressee::Place;
use crate::background::Commitment;
use crate::binder::{Binder, Question, Sending, Status, TRIES, tenants};
use crate::job::Jobs;
use crate::message::binding::{Binding, Finding, Inquiry, Tag, Tenant};
use crate::message::{AttemptId, BetweenShards, IntentRef};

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
