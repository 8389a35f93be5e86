//! The requests that read or change what the root shard keeps for the whole cluster. Each goes by way of that shard's
//! [registry](crate::control::registry), so a node that is out of touch answers none of them.
//!
//! A change reads its row first, and then names the very version that it has found. So a copy that arrives twice, or late, changes
//! nothing, whichever version the operator gave.

use loom_cluster::{BanRecord, Directive, Directory, GateRecord, Membership, Place, Record, RuleRecord, Topic};
use loom_gateway::network::control_message::{Errand, TaskId};
use loom_protocol::schema::Kind;
use loom_units::{Moment, NodeId, Now, ShardId};
use serde_json::{Value, json};

use super::error::ApiError;
use super::rounds::{Inquiry, Spreading};
use super::{bans, forget, status};
use crate::control::Effect;

/// So many of a backup's bans go into one entry of the log.
const RESTORED_AT_ONCE: usize = 1024;

#[derive(Debug, PartialEq)]
pub(super) enum Wish {
    Read(Topic),
    /// With the latest version that it may replace. A request that was held up on its way must not undo a later one.
    Change(Change, u64),
    RestoreBans(Vec<BanRecord>),
    RememberKinds(Vec<Kind>),
    /// The node of this name.
    Forget(String),
}

#[derive(Debug, PartialEq)]
pub(super) enum Change {
    /// No place withdraws the rule.
    Rule {
        target: String,
        place: Option<Place>,
    },
    /// Zero seconds lift the ban, and `u64::MAX` is for good.
    Ban {
        subject: String,
        seconds: u64,
    },
    Restoring(bool),
}

#[derive(Debug)]
pub(super) struct Consultation {
    pub(super) wish: Wish,
    root: ShardId,
    stage: Stage,
    steps: u32,
    /// The leaders' answers, from which the operator's is made.
    told: Vec<Record>,
}

#[derive(Debug)]
enum Stage {
    Reading(Inquiry),
    /// It has read the row, and waits until the clocks allow it to date a ban's end.
    Deciding,
    Writing(Inquiry),
    Spreading(Spreading),
}

impl Change {
    fn topic(&self) -> Topic {
        match self {
            Self::Rule { target, .. } => Topic::Rule(target.clone()),
            Self::Ban { subject, .. } => Topic::Ban(subject.clone()),
            Self::Restoring(_) => Topic::Gate,
        }
    }

    /// A rule's answer lists all rules.
    fn topics(&self) -> Vec<Topic> {
        [self.topic()].into_iter().chain(matches!(self, Self::Rule { .. }).then_some(Topic::Rules)).collect()
    }

    fn row_in(&self, told: &[Record]) -> Option<Directive> {
        // The leader tells of the first topic first.
        Directive::of(told.first()?.clone()).filter(|row| row.topic() == self.topic())
    }

    /// Whether the row says what is asked for, as it does if an earlier copy of the request has made it.
    fn is_met_by(&self, row: &Directive, now_ms: u64) -> bool {
        match (self, row) {
            (Self::Rule { place, .. }, Directive::Rule(rule)) => rule.place == *place,
            (Self::Ban { seconds, .. }, Directive::Ban(ban)) => bans::repeats(ban, bans::end(*seconds, now_ms), now_ms),
            (Self::Restoring(is_restoring), Directive::Gate(gate)) => gate.is_restoring == *is_restoring,
            _ => false,
        }
    }

    /// Its version is no lower than the time, which tells when gossip may forget it.
    fn replacing(&self, row: Option<&Directive>, now_ms: u64) -> Directive {
        let next = row.map_or(0, Directive::version).saturating_add(1);
        let version = next.max(now_ms).max(bans::RESTORED_VERSION + 1);
        match (self, row) {
            (Self::Rule { target, place }, _) => {
                Directive::Rule(RuleRecord { target: target.clone(), version, place: place.clone() })
            }
            (Self::Ban { subject, seconds }, _) => Directive::Ban(BanRecord {
                subject: (**subject).into(),
                version,
                until_ms: bans::end(*seconds, now_ms),
            }),
            (&Self::Restoring(is_restoring), row) => {
                let gate = if let Some(&Directive::Gate(gate)) = row { gate } else { GateRecord::default() };
                Directive::Gate(GateRecord { version: next, is_restoring, ..gate })
            }
        }
    }

    /// For a request with this version, which another has overtaken.
    fn refusal(&self, version: u64) -> ApiError {
        let (code, why) = match self {
            Self::Restoring(_) => return ApiError::unavailable("another request has just changed that. Try again"),
            Self::Ban { .. } if version == 0 => (
                "changed_meanwhile",
                "the subject has had a ban or a lift, which stays. To replace it, give the `version` from \
                 `GET /v1/bans?subject=…`",
            ),
            Self::Rule { .. } if version == 0 => (
                "changed_meanwhile",
                "the target has had a rule, which stays. To replace it, give the `version` from \
                 `GET /v1/rules?target=…`",
            ),
            Self::Ban { seconds: 0, .. } => {
                ("banned_again", "the subject has been banned again meanwhile, and stays banned")
            }
            _ => ("changed_meanwhile", "another change has come first, and stays. List it before you try again"),
        };
        ApiError::new(409, code, why)
    }
}

impl Consultation {
    pub(super) fn new(wish: Wish, root: ShardId) -> Self {
        let read = |topics| Stage::Reading(Inquiry::new(0, [root], Errand { topics, ..Errand::default() }));
        let stage = match &wish {
            Wish::Read(topic) => read(vec![topic.clone()]),
            Wish::Change(change, _) => read(change.topics()),
            Wish::Forget(name) => read(vec![Topic::Node(NodeId::of(name))]),
            // Nothing is written by a node that can't even read.
            Wish::RestoreBans(_) | Wish::RememberKinds(_) => read(Vec::new()),
        };
        Self { wish, root, stage, steps: 0, told: Vec::new() }
    }

    /// Reads what the leaders of these shards know, for a backup that has no other use for the root shard.
    pub(super) fn at(topic: Topic, shards: Vec<ShardId>, root: ShardId) -> Self {
        let inquiry = Inquiry::new(0, shards, Errand { topics: vec![topic.clone()], ..Errand::default() });
        Self { stage: Stage::Reading(inquiry), ..Self::new(Wish::Read(topic), root) }
    }

    pub(super) fn handle_told(&mut self, step: u32, shard: ShardId, records: Vec<Record>) {
        if let Stage::Reading(inquiry) | Stage::Writing(inquiry) = &mut self.stage {
            inquiry.handle_answer(step, shard, records);
        }
    }

    pub(super) fn handle_saved(&mut self, node: NodeId) {
        if let Stage::Spreading(spreading) = &mut self.stage {
            spreading.handle_answer(node);
        }
    }

    /// Whether the change may have been made.
    pub(super) fn has_written(&self) -> bool {
        matches!(self.stage, Stage::Writing(_) | Stage::Spreading(_))
    }

    /// The answer once its time is up.
    pub(super) fn lateness(&self) -> ApiError {
        ApiError::unavailable(match self.stage {
            Stage::Deciding => {
                "the nodes' clocks are in dispute, so the ban's end can't be dated. Nothing has changed. Ban the subject \
                 without an end, or check NTP and start more nodes"
            }
            Stage::Reading(_) => "the root shard's leader has not answered this node. See `loom status`, and try again",
            Stage::Writing(_) | Stage::Spreading(_) => {
                "the root shard has not confirmed the change, which may have been made. See `loom status`, and try again"
            }
        })
        .out_of_touch()
    }

    /// Returns whether it is done. `now` has the time by which bans expire.
    pub(super) fn advance(
        &mut self,
        now: Now,
        is_time_disputed: bool,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Result<bool, ApiError> {
        loop {
            let directory = membership.directory();
            self.stage = match &mut self.stage {
                Stage::Spreading(spreading) => return Ok(spreading.advance(now.moment, task_id, directory, effects)),
                Stage::Reading(inquiry) => {
                    if !inquiry.advance(now.moment, task_id, directory, effects) {
                        return Ok(false);
                    }
                    self.told = std::mem::take(&mut inquiry.told);
                    Stage::Deciding
                }
                Stage::Writing(inquiry) => {
                    if !inquiry.advance(now.moment, task_id, directory, effects) {
                        return Ok(false);
                    }
                    let inquiry = std::mem::take(inquiry);
                    self.after_write(inquiry, now.unix_ms)?
                }
                Stage::Deciding => match &self.wish {
                    Wish::Read(_) => return Ok(true),
                    Wish::Forget(name) => return forget::forget(now.moment, name, membership).map(|()| true),
                    Wish::Change(Change::Ban { seconds, .. }, _)
                        if is_time_disputed && (1..u64::MAX).contains(seconds) =>
                    {
                        return Ok(false);
                    }
                    Wish::Change(change, version) => match change.row_in(&self.told) {
                        // The earlier copy stays as it is, but may have yet to spread.
                        Some(row) if row.version() > *version && change.is_met_by(&row, now.unix_ms) => spread(row),
                        Some(row) if row.version() > *version => return Err(change.refusal(*version)),
                        row => self.write(Errand {
                            changes: vec![change.replacing(row.as_ref(), now.unix_ms)],
                            replaces: row.as_ref().map_or(0, Directive::version),
                            topics: change.topics(),
                            ..Errand::default()
                        }),
                    },
                    Wish::RestoreBans(restored) => {
                        bans::check_room(restored, directory)?;
                        self.restore_more()
                    }
                    Wish::RememberKinds(kinds) => {
                        let kinds = kinds.iter().map(|kind| serde_json::to_string(kind).expect("a schema is JSON"));
                        self.write(Errand { kinds: kinds.collect(), ..Errand::default() })
                    }
                },
            };
        }
    }

    fn write(&mut self, errand: Errand) -> Stage {
        self.steps += 1;
        Stage::Writing(Inquiry::new(self.steps, [self.root], errand))
    }

    fn after_write(&mut self, inquiry: Inquiry, now_ms: u64) -> Result<Stage, ApiError> {
        let Inquiry { errand, told, copies, .. } = inquiry;
        match &self.wish {
            Wish::Change(change, version) => match change.row_in(&told) {
                Some(row) if errand.changes.contains(&row) || change.is_met_by(&row, now_ms) => {
                    self.told = told;
                    Ok(spread(row))
                }
                // An earlier copy may have been taken, and then replaced.
                _ if copies > 1 => Err(ApiError::unavailable(
                    "another change has come, perhaps after this one, and stays. List it before you try again",
                )),
                _ => Err(change.refusal(*version)),
            },
            Wish::RestoreBans(_) => {
                self.told.extend(told);
                Ok(self.restore_more())
            }
            Wish::RememberKinds(kinds) => {
                let records = kinds.iter().map(|kind| Record::Kind(kind.into()));
                Ok(Stage::Spreading(Spreading::new(records.collect(), false)))
            }
            Wish::Read(_) | Wish::Forget(_) => unreachable!("these write nothing"),
        }
    }

    fn restore_more(&mut self) -> Stage {
        let Wish::RestoreBans(restored) = &self.wish else { unreachable!("only a restore has a list of bans") };
        let Some(bans) = restored.chunks(RESTORED_AT_ONCE).nth(self.steps as usize) else {
            // Word that the world is open reaches the nodes ahead of gossip.
            return Stage::Spreading(Spreading::new(std::mem::take(&mut self.told), true));
        };
        let changes = Vec::from_iter(bans.iter().cloned().map(Directive::Ban));
        let topics = changes.iter().map(Directive::topic).collect();
        self.write(Errand { changes, replaces: bans::RESTORED_VERSION, topics, ..Errand::default() })
    }

    /// Writes the answer, off the lane. `now_ms` is the time by which bans expire.
    pub(super) fn report(&mut self, now_ms: u64, membership: &Membership) -> Box<dyn FnOnce() -> Value + Send> {
        let (write, topic): (fn(&Directory, &Topic, u64) -> Value, _) = match &self.wish {
            Wish::Read(Topic::Schemas) => {
                let (directory, build) = (membership.directory().clone(), membership.build().clone());
                return Box::new(move || status::stored_schema(&directory, &build));
            }
            Wish::Read(topic) => (list, topic.clone()),
            Wish::Change(Change::Rule { .. }, _) => (list, Topic::Rules),
            Wish::Change(change @ Change::Ban { .. }, _) => {
                let Some(Directive::Ban(ban)) = change.row_in(&self.told) else { unreachable!("it has been made") };
                return Box::new(move || bans::describe(&ban.subject, ban.until_ms));
            }
            Wish::Forget(name) => {
                let body = json!({"node": name});
                return Box::new(|| body);
            }
            Wish::Change(Change::Restoring(_), _) | Wish::RestoreBans(_) | Wish::RememberKinds(_) => {
                return Box::new(|| json!({}));
            }
        };
        let told = std::mem::take(&mut self.told);
        Box::new(move || {
            let mut rows = Directory::default();
            told.into_iter().filter_map(Directive::of).for_each(|row| _ = rows.merge(Moment::default(), row.into()));
            write(&rows, &topic, now_ms)
        })
    }
}

fn spread(row: Directive) -> Stage {
    Stage::Spreading(Spreading::new(vec![row.into()], false))
}

/// The list of one subject or target also has the version that a change must name.
fn list(rows: &Directory, topic: &Topic, now_ms: u64) -> Value {
    let mut listed = match topic {
        Topic::Rule(_) | Topic::Rules => status::rules(rows.rules()),
        _ => bans::list(rows.bans(), now_ms),
    };
    if matches!(topic, Topic::Rule(_) | Topic::Ban(_)) {
        listed["version"] = rows.directive(topic).map_or(0, |row| row.version()).into();
    }
    listed
}
