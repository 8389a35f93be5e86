//! The end of an event: its stamp, its effects and its retry record all go into one batch.

use loom_pages::{Write, writes};
use loom_protocol::{Encoding, Outcome, Payload, Rejection, Stamp};

use super::{Job, Origin};
use crate::run::Lent;
use crate::state::layout::{DEAD_LETTER_TALLY, DORMANT, EXISTS, STATE, TIMER};
use crate::state::{Effect, Kind, Slot};
use crate::{Engine, Errand, Failure, Mode, Response};

impl Engine {
    pub(super) fn finish_event(&mut self, mut job: Lent<Job>, slot: Slot, result: Result<Vec<u8>, Failure>) {
        let result = match result {
            Ok(result) => Ok(result),
            Err(Failure::Rejected(rejection)) => Err(rejection),
            Err(Failure::Outdated) => unreachable!("the event is run again instead"),
            Err(Failure::Unable(reason)) => Err(Rejection::new("handler_failed", reason)),
            Err(Failure::Refused(error)) => {
                self.respond_now(&job, Response::Done(error.into()));
                return self.retire(job);
            }
        };
        let stamp = match job.mode {
            Mode::Snapshot(stamp) => stamp,
            Mode::Real | Mode::Trial => self.state.tick(),
        };
        let spans_shards = job.attempt.is_some();
        self.log_draft(stamp, spans_shards);
        if spans_shards {
            self.decide(&mut job, stamp);
            self.counts.cross_shard_events += 1;
        }

        let is_errand = matches!(job.origin, Origin::Errand { .. });
        let encoding = if is_errand { Encoding::Json } else { Encoding::Binary };
        let outcome = match result {
            Ok(bytes) => Outcome::Ok(stamp, Payload { encoding, bytes }),
            Err(rejection) => Outcome::Rejected(stamp, Box::new(rejection)),
        };
        match (&job.origin, &outcome) {
            (Origin::Call(call), _) => self.remember(slot, call, &outcome),
            (Origin::Errand { asker, errand }, Outcome::Ok(..)) => {
                if let Errand::Move { to, why } = &**errand {
                    self.start_asked_move(job.to.clone(), *to, why.clone(), *asker);
                    return self.retire(job);
                }
            }
            (Origin::Report { key, undelivered }, Outcome::Rejected(_, why)) => {
                self.keep_dead_letter(slot, key, undelivered, &why.message);
            }
            (Origin::Timer(timer), Outcome::Rejected(_, why)) => {
                tracing::warn!(context = %job.to, timer = timer.name, method = %job.method, code = %why.code, why.message, "a timer's event was rejected");
                self.counts.timers_rejected += 1;
            }
            (Origin::Report { key, .. }, _) => self.remove_follow_up(slot, key),
            _ => {}
        }
        self.counts.events += u64::from(!is_errand);
        self.sweep.note_activity(self.now.moment);
        #[cfg(feature = "planted")]
        self.respond_too_soon(&job, &outcome);
        self.respond_after_commit(&job, outcome);
        self.retire(job);
    }

    /// Makes the draft's effects final. With `may_be_early`, an event that this one follows may not have been
    /// resolved on this shard yet.
    pub(crate) fn log_draft(&mut self, stamp: Stamp, may_be_early: bool) {
        let mut draft = std::mem::take(&mut self.state.draft);
        for effect in draft.since(0) {
            let Effect { slot, key, value, old, .. } = effect;
            match effect.kind {
                Kind::Put => self.log_cell(slot, key, old, Some(value)),
                Kind::Add => self.log_cell(slot, key, old, Some(effect.sum)),
                Kind::Remove if old.is_none() => {}
                Kind::Remove => self.log_cell(slot, key, old, None),
                Kind::Fill => puts(value).for_each(|(key, value)| self.log_cell(slot, key, None, Some(value))),
                Kind::Clear => {
                    self.state.log_write(slot, Write::Clear(key));
                    puts(old.unwrap_or_default()).for_each(|(key, old)| self.notice(slot, key, Some(old), None));
                }
                Kind::Send => self.post(slot, key, value),
                Kind::Emit => self.emit(slot, stamp, value, may_be_early),
                Kind::End => self.end_incarnation(slot, value),
            }
        }
        draft.truncate(0);
        self.state.draft = draft;
    }

    #[inline]
    fn log_cell(&mut self, slot: Slot, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        if old != new {
            self.state.log_write(slot, new.map_or(Write::Remove(key), |new| Write::Put(key, new)));
            self.notice(slot, key, old, new);
        }
    }

    /// Keeps up what is derived from cells that are not fields.
    #[inline]
    fn notice(&mut self, slot: Slot, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        if key == DORMANT && new.is_none() {
            return self.agenda.wake(&mut self.state, slot);
        }
        if key == DEAD_LETTER_TALLY {
            let state = &mut *self.state;
            return self.dead_letter_count.note_tally(&state.pages[slot].path, old, new, &mut state.log);
        }
        if !key.starts_with(STATE) || key.get(1).is_none_or(|&byte| byte >= 0x80) {
            return;
        }
        let state = &mut *self.state;
        let path = &state.pages[slot].path;
        if key == EXISTS {
            state.totals.contexts =
                (state.totals.contexts + u64::from(new.is_some())).saturating_sub(old.is_some().into());
            if new.is_some() {
                self.heat.note_creation(path, &*self.settings.application);
            }
        } else if let Some(name) = key.strip_prefix(TIMER) {
            self.agenda.replace_timer(path, name, old, new, &mut state.log);
        }
    }
}

pub(crate) fn puts(run: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    writes(run).filter_map(|write| if let Ok(Write::Put(key, value)) = write { Some((key, value)) } else { None })
}
