//! The requests that read or change what the cluster keeps in its directory. Each goes by way of the keepers, so a node that is
//! out of touch answers none of them.

use loom_cluster::{BanRecord, Directive, Membership, Record, Topic};
use loom_protocol::schema::Kind;
use loom_units::Now;
use serde_json::{Value, json};

use super::error::ApiError;
use super::{bans, status};
use crate::control::Effect;
use crate::control::keepers::{Errand, Round};
use crate::network::control_message::TaskId;

#[derive(Debug, PartialEq)]
pub(super) enum Wish {
    Read(Topic),
    Direct(Directive),
    /// Lifts the subject's ban, unless that no longer has this version.
    Lift {
        subject: String,
        version: u64,
    },
    RestoreBans(Vec<BanRecord>),
    RememberKinds(Vec<Kind>),
    SetRestoring(bool),
}

#[derive(Debug)]
pub(super) struct Consultation {
    pub(super) wish: Wish,
    pub(super) round: Round,
}

impl Consultation {
    pub(super) fn new(wish: Wish) -> Self {
        let topic = match &wish {
            Wish::Read(topic) => topic.clone(),
            Wish::Direct(directive) => directive.topic(),
            Wish::Lift { subject, .. } => Topic::Ban(subject.clone()),
            Wish::RestoreBans(_) => Topic::Bans,
            Wish::RememberKinds(_) => Topic::Schemas,
            Wish::SetRestoring(_) => Topic::Gate,
        };
        Self { wish, round: Round::new(Errand::Read(topic)) }
    }

    /// Reads what the nodes of these shards know, for a backup that has no other use for the root shard.
    pub(super) fn at(topic: Topic, shards: Vec<loom_units::ShardId>) -> Self {
        Self { round: Round::new(Errand::ReadAt(topic.clone(), shards)), ..Self::new(Wish::Read(topic)) }
    }

    /// Returns whether it is done.
    pub(super) fn advance(
        &mut self,
        now: Now,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Result<bool, ApiError> {
        while self.round.advance(now.moment, task_id, membership.directory(), effects) {
            let write = if self.round.writes() { None } else { self.publish(now, membership)? };
            let Some(errand) = write else { return Ok(true) };
            self.round = Round::new(errand);
        }
        Ok(false)
    }

    /// Makes the change here, now that the directory has all that it must outrank.
    fn publish(&self, now: Now, membership: &mut Membership) -> Result<Option<Errand>, ApiError> {
        let records = match &self.wish {
            Wish::Read(_) => return Ok(None),
            Wish::Direct(directive) => vec![membership.direct(now, directive)],
            Wish::Lift { subject, version } => {
                let lift = bans::lift(subject, *version, membership.directory())?;
                vec![membership.direct(now, &lift)]
            }
            Wish::RestoreBans(restored) => {
                bans::check_room(restored, membership.directory())?;
                // Word that the world is open reaches the nodes ahead of gossip.
                return Ok(Some(Errand::WriteEverywhere(restored.iter().cloned().map(Record::Ban).collect())));
            }
            Wish::RememberKinds(kinds) => {
                kinds.iter().for_each(|kind| membership.remember_kind(now.moment, kind));
                kinds.iter().map(|kind| Record::Kind(kind.into())).collect()
            }
            Wish::SetRestoring(is_restoring) => vec![Record::Gate(membership.set_restoring(now.moment, *is_restoring))],
        };
        Ok(Some(Errand::Write(records)))
    }

    /// Writes the answer, off the lane. `now_ms` is the time by which bans expire.
    pub(super) fn report(&self, now_ms: u64, membership: &Membership) -> Box<dyn FnOnce() -> Value + Send> {
        let directory = membership.directory();
        let body = match &self.wish {
            Wish::Read(Topic::Schemas) => {
                let (directory, build) = (directory.clone(), membership.build().clone());
                return Box::new(move || status::stored_schema(&directory, &build));
            }
            Wish::Read(Topic::Bans) => {
                let all = Vec::from_iter(directory.bans().cloned());
                return Box::new(move || bans::list(&all, now_ms));
            }
            Wish::Read(Topic::Ban(subject)) => {
                let mut listed = bans::list(directory.ban(subject), now_ms);
                listed["version"] = directory.ban(subject).map_or(0, |ban| ban.version).into();
                listed
            }
            Wish::Read(Topic::Rules) | Wish::Direct(Directive::Rule { .. }) => status::rules(directory),
            Wish::Direct(Directive::Ban { subject, until_ms }) => bans::describe(subject, *until_ms),
            Wish::Lift { subject, .. } => bans::describe(subject, 0),
            Wish::Read(Topic::Gate) | Wish::RestoreBans(_) | Wish::RememberKinds(_) | Wish::SetRestoring(_) => {
                json!({})
            }
        };
        Box::new(|| body)
    }
}
