//! The requests that read or change what the cluster keeps in its directory. Each goes by way of the keepers, so a node that is
//! out of touch answers none of them.

use loom_cluster::{BanRecord, Directive, Membership, Record, Topic};
use loom_protocol::schema::Kind;
use loom_units::{NodeId, Now};
use serde_json::{Value, json};

use super::error::ApiError;
use super::{bans, forget, status};
use crate::control::Effect;
use crate::control::keepers::{Errand, Round};
use crate::network::control_message::TaskId;

#[derive(Debug, PartialEq)]
pub(super) enum Wish {
    Read(Topic),
    /// That of one target.
    ReadRule(String),
    /// With the latest version that it may replace. A request that was held up on its way must not undo a later one.
    Direct(Directive, u64),
    RestoreBans(Vec<BanRecord>),
    RememberKinds(Vec<Kind>),
    SetRestoring(bool),
    /// The node of this name.
    Forget(String),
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
            Wish::Direct(directive, _) => directive.topic(),
            Wish::ReadRule(_) => Topic::Rules,
            Wish::RestoreBans(_) => Topic::Bans,
            Wish::RememberKinds(_) => Topic::Schemas,
            Wish::SetRestoring(_) => Topic::Gate,
            Wish::Forget(name) => Topic::Node(NodeId::of(name)),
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
    fn publish(&mut self, now: Now, membership: &mut Membership) -> Result<Option<Errand>, ApiError> {
        if let Wish::Direct(Directive::Ban { subject, until_ms }, version) = &mut self.wish
            && let Some(ban) = membership.directory().ban(subject)
            && ban.version > *version
            && bans::repeats(ban, *until_ms, now.unix_ms)
        {
            // The first copy stays as it is, but may have yet to reach most of the keepers.
            *until_ms = ban.until_ms;
            return Ok(Some(Errand::Write(vec![Record::Ban(ban.clone())])));
        }
        let records = match &self.wish {
            Wish::Read(_) | Wish::ReadRule(_) => return Ok(None),
            Wish::Forget(name) => return forget::forget(now.moment, name, membership).map(|()| None),
            Wish::Direct(directive, version) if directive.is_overtaken(*version, membership.directory()) => {
                return Err(match directive {
                    Directive::Ban { .. } if *version == 0 => ApiError::new(
                        409,
                        "changed_meanwhile",
                        "the subject has had a ban or a lift, which stays. To replace it, give the `version` from \
                         `GET /v1/bans?subject=…`",
                    ),
                    Directive::Rule { .. } if *version == 0 => ApiError::new(
                        409,
                        "changed_meanwhile",
                        "the target has had a rule, which stays. To replace it, give the `version` from \
                         `GET /v1/rules?target=…`",
                    ),
                    Directive::Ban { until_ms: 0, .. } => ApiError::new(
                        409,
                        "banned_again",
                        "the subject has been banned again meanwhile, and stays banned",
                    ),
                    _ => ApiError::new(
                        409,
                        "changed_meanwhile",
                        "another change has come first, and stays. List it before you try again",
                    ),
                });
            }
            Wish::Direct(directive, _) => vec![membership.direct(now, directive)],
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
            Wish::Read(Topic::Rules) | Wish::Direct(Directive::Rule { .. }, _) => status::rules(directory.rules()),
            Wish::ReadRule(target) => {
                let mut listed = status::rules(directory.rule(target));
                listed["version"] = directory.rule(target).map_or(0, |rule| rule.version).into();
                listed
            }
            Wish::Direct(Directive::Ban { subject, until_ms }, _) => bans::describe(subject, *until_ms),
            Wish::Forget(name) => json!({"node": name}),
            Wish::Read(Topic::Gate | Topic::Node(_))
            | Wish::RestoreBans(_)
            | Wish::RememberKinds(_)
            | Wish::SetRestoring(_) => {
                json!({})
            }
        };
        Box::new(|| body)
    }
}
