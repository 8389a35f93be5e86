//! Answers operators, on a node's first lane. A request that can't be answered at once becomes a task, which is
//! looked at again whenever something arrives for it, and a few times a second.

mod backup;
mod bans;
mod drain;
mod error;
mod forget;
mod inspection;
mod lost;
mod pursuit;
mod records;
mod request;
mod rounds;
mod status;
mod unfit;

use std::collections::BTreeMap;
use std::time::Duration;

use backup::BackupRead;
use drain::Drain;
use error::{ApiError, marked};
use inspection::Target;
use loom_cluster::{Directory, InitError, MAX_RULES, Membership, NodeRecord, Overview, Place, ShardState, Why};
use loom_engine::{AdminOp, ExportError, PackedStretch};
use loom_gateway::network::control_message::{Message, Question, Row, Stances, TaskId};
use loom_protocol::{Outcome, Path};
use loom_units::{GenerationId, LaneKey, Moment, NodeId, Now, ShardId};
use lost::Declaration;
use pursuit::Pursuit;
use records::{Change, Consultation, Wish};
use request::Request;
use serde_json::{Value, json};
use status::Survey;

use super::failing_disks::FailingDisks;
use super::query::ClusterQuery;
use super::searches::SEARCH_LIMIT;
use super::{Effect, name_of};
use crate::history::{RECORDED_WITHIN_MS, REMEMBERED_MS};
use crate::{OperatorRequest, OperatorRequestId, OperatorResponse};

/// More open requests than this are answered `overloaded`.
const MAX_TASKS: usize = 256;
/// Every node has all rules, so there can't be one for each context. It has the removal of a rule for a week.
const MAX_RULES_WITH_REMOVED: usize = 8 * MAX_RULES;
const REVIEW_INTERVAL: Duration = Duration::from_millis(25);
const QUERY_LIMIT: Duration = Duration::from_secs(1);
/// `status` must be quick in a sick cluster too, so it waits only this long for the names of nearly full contexts.
const NAMING_LIMIT: Duration = Duration::from_millis(250);
const HOLDING_LIMIT: Duration = Duration::from_millis(500);
const LOOKUP_LIMIT: Duration = Duration::from_secs(4);
/// Longer than a failover. `where` then tells what it knows without a leader.
const WHERE_LIMIT: Duration = Duration::from_secs(2);
const INIT_LIMIT: Duration = Duration::from_secs(25);
const MOVE_LIMIT: Duration = Duration::from_secs(25);
const RESTORE_LIMIT: Duration = Duration::from_secs(25);
const DRAIN_LIMIT: Duration = Duration::from_secs(120);

/// The body of a 200, or else `None` while there is nothing to say yet.
type Progress = Result<Option<Value>, ApiError>;

#[derive(Debug)]
pub(super) struct OperatorApi {
    me: NodeId,
    tasks: BTreeMap<TaskId, Task>,
    /// Requests that wait, until their deadlines, for a node that has just started to hear who is banned.
    held: Vec<(OperatorRequestId, OperatorRequest, Moment)>,
    /// Starts from the node's generation id, so that an answer meant for an earlier generation finds no task.
    next_task_id: TaskId,
    next_review: Moment,
    pub(super) failing_disks: FailingDisks,
    /// This lane's part of the disk's budget.
    pub(super) disk_bytes: Option<u64>,
}

#[derive(Debug)]
struct Task {
    request: OperatorRequestId,
    subject: String,
    deadline: Moment,
    work: Work,
}

#[derive(Debug)]
enum Work {
    /// With the membership's outcome, once there is one.
    Init(Option<Result<(), InitError>>),
    Where(Target, OpState),
    /// With the reason why the upgrade failed, once that has made it fall back to the stored state.
    Inspect(Target, AdminOp, Option<String>, OpState),
    Move(Path, String, OpState),
    /// For dead letters, with how many its earlier calls have dealt with.
    Remedy(Path, AdminOp, u64, OpState),
    Tasks(Pursuit, AdminOp, OpState),
    Drain(Drain),
    /// With the node's record as it was, and the seconds that it is to announce.
    Away(Box<NodeRecord>, u32),
    Lost(Declaration),
    Consult(Consultation),
    Query(ClusterQuery),
    /// With the query for the contexts that are nearly full.
    Status(Box<Survey>, ClusterQuery),
    Backup(BackupRead),
}

/// How far an admin operation has got.
#[derive(Debug)]
enum OpState {
    ToSend,
    Sent,
    Done(Outcome),
}

impl OperatorApi {
    pub(super) fn new(me: NodeId, generation: GenerationId) -> Self {
        let (tasks, held, next_review, failing_disks) = Default::default();
        Self { me, tasks, held, next_task_id: TaskId(generation.0), next_review, failing_disks, disk_bytes: None }
    }

    /// `now` has the time by which tokens expire.
    pub(super) fn handle_request(
        &mut self,
        now: Now,
        id: OperatorRequestId,
        request: &OperatorRequest,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) {
        // A node that knows no cluster can do nothing to one, and `status` must answer at any node.
        let must_wait = !membership.is_settled() && membership.directory().config().is_some();
        let progress = Request::try_from(request).and_then(|parsed| {
            bans::check(&request.subject, now.unix_ms, membership.directory())?;
            if !must_wait || matches!(parsed, Request::Status | Request::Init { .. }) {
                self.begin(now, (id, &request.subject), parsed, membership, effects)
            } else if self.held.len() < MAX_TASKS {
                self.held.push((id, request.clone(), now.moment + HOLDING_LIMIT));
                Ok(None)
            } else {
                Err(just_started())
            }
        });
        effects.extend(
            respond(progress, is_isolated(now.moment, membership)).map(|response| Effect::Answer(id, response)),
        );
    }

    /// The oldest `init` gets the outcome. To any others at this node, it came first.
    pub(super) fn handle_init_end(&mut self, mut outcome: Result<(), InitError>) {
        let mut open: Vec<_> = self.tasks.values_mut().filter(|task| matches!(task.work, Work::Init(None))).collect();
        open.sort_by_key(|task| task.deadline);
        for task in open {
            task.work = Work::Init(Some(outcome.clone()));
            outcome = outcome.and(Err(InitError::AlreadyFounded));
        }
    }

    pub(super) fn handle_admin_op(&mut self, now: Moment, task_id: TaskId, outcome: Outcome) {
        // The task may have run out of time meanwhile.
        let work = self.tasks.get_mut(&task_id).map(|task| &mut task.work);
        if let Some(
            Work::Where(_, state)
            | Work::Inspect(.., state)
            | Work::Move(.., state)
            | Work::Remedy(.., state)
            | Work::Tasks(.., state),
        ) = work
        {
            if matches!(&outcome, Outcome::Error(error) if error.code.is_retryable()) {
                *state = OpState::ToSend;
            } else {
                (*state, self.next_review) = (OpState::Done(outcome), now);
            }
        }
    }

    pub(super) fn handle_rows(
        &mut self,
        now: Moment,
        task_id: TaskId,
        from: (NodeId, LaneKey),
        mut rows: Vec<Row>,
        membership: &mut Membership,
    ) {
        match self.tasks.get_mut(&task_id).map(|task| &mut task.work) {
            Some(Work::Query(query) | Work::Status(_, query)) => {
                query.receive(from, rows);
                if query.is_complete() {
                    self.next_review = now;
                }
            }
            Some(Work::Consult(consultation)) if let Some(Row::Told { step, shard, records }) = rows.pop() => {
                records.iter().for_each(|record| membership.handle_record(now, record.clone()));
                consultation.handle_told(step, shard, records);
                self.next_review = now;
            }
            _ => {}
        }
    }

    pub(super) fn handle_stretch(
        &mut self,
        task_id: TaskId,
        stretch: Result<PackedStretch, ExportError>,
        effects: &mut Vec<Effect>,
    ) {
        effects.extend(self.tasks.remove(&task_id).map(|task| backup::answer(task.request, stretch)));
    }

    pub(super) fn handle_staying(&mut self, task_id: TaskId, node: NodeId) {
        if let Some(Task { work: Work::Drain(drain), .. }) = self.tasks.get_mut(&task_id) {
            drain.handle_staying(node);
        }
    }

    pub(super) fn handle_stances(&mut self, task_id: TaskId, from: (NodeId, LaneKey), stances: Stances) {
        if let Some(Task { work: Work::Lost(declaration), .. }) = self.tasks.get_mut(&task_id) {
            declaration.handle_stances(from, stances);
        }
    }

    pub(super) fn handle_saved(&mut self, now: Moment, task_id: TaskId, node: NodeId) {
        if let Some(Task { work: Work::Consult(consultation), .. }) = self.tasks.get_mut(&task_id) {
            consultation.handle_saved(node);
            self.next_review = now;
        }
    }

    /// `tokens_ms` is the time by which tokens and bans expire. `known_ms` is the time, unless the node can only guess it.
    pub(super) fn turn(
        &mut self,
        time: Now,
        tokens_ms: u64,
        known_ms: Option<u64>,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Moment {
        let now = time.moment;
        if membership.is_settled() {
            for (id, request, _) in std::mem::take(&mut self.held) {
                self.handle_request(Now { unix_ms: tokens_ms, ..time }, id, &request, membership, effects);
            }
        }
        for (id, ..) in self.held.extract_if(.., |(.., deadline)| now >= *deadline) {
            effects.push(Effect::Answer(id, just_started().into()));
        }
        if now >= self.next_review && !self.tasks.is_empty() {
            self.next_review = now + REVIEW_INTERVAL;
            self.end_tasks_of_the_banned(tokens_ms, membership.directory(), effects);
            for (&task_id, task) in self.tasks.iter_mut().filter(|(_, task)| now + SEARCH_LIMIT / 2 < task.deadline) {
                if let Work::Query(query) = &mut task.work {
                    query.repeat_if_doubtful(task_id, membership.directory(), effects);
                }
            }
            for (&task_id, task) in &mut self.tasks {
                if let Work::Query(query) = &mut task.work
                    && (query.is_complete() || now >= task.deadline)
                    && query.repeat_until_borne_out(now, task_id, membership.directory(), effects)
                {
                    task.deadline = now + QUERY_LIMIT;
                }
            }
            let is_isolated = is_isolated(now, membership);
            let is_out_of_touch = is_out_of_touch(now, membership);
            let date = Now { unix_ms: known_ms.unwrap_or(tokens_ms), ..time };
            self.tasks.retain(|&task_id, task| {
                let consulted = task.consult(date, known_ms.is_none(), task_id, membership, effects);
                let ending = consulted.or_else(|| {
                    if let Work::Where(target, state) = &task.work
                        && now >= task.deadline
                        && !matches!(state, OpState::Done(Outcome::Rejected(..)))
                    {
                        return Some(Effect::LastKnownPlace(task.request, target.path.clone()));
                    }
                    let response = respond(task.advance(time, task_id, membership, effects), is_isolated)?;
                    Some(Effect::Answer(task.request, response))
                });
                ending.map(|ending| effects.push(ending)).is_none()
            });
            let is_gathered = |task: &Task| matches!(&task.work, Work::Query(query) | Work::Status(_, query) if query.is_complete() || now >= task.deadline);
            for (_, task) in self.tasks.extract_if(.., |_, task| is_gathered(task)) {
                let report = move || match task.work {
                    Work::Query(query) => query.report(),
                    Work::Status(survey, query) => survey.report(query.report()["nearly_full"].take()),
                    _ => unreachable!("only queries are gathered"),
                };
                effects.push(Effect::Report(task.request, Box::new(move || marked(report(), is_out_of_touch))));
            }
        }
        let review = if self.tasks.is_empty() { Moment::NEVER } else { self.next_review };
        self.held.first().map_or(review, |&(.., deadline)| deadline.min(review))
    }

    /// A change that may have been made goes on, so that an operator who bans itself gets its answer.
    fn end_tasks_of_the_banned(&mut self, now_ms: u64, directory: &Directory, effects: &mut Vec<Effect>) {
        self.tasks.retain(|_, task| {
            let has_written = matches!(&task.work, Work::Consult(it) if it.has_written());
            let refusal = bans::check(&task.subject, now_ms, directory).err().filter(|_| !has_written);
            refusal.map(|refusal| effects.push(Effect::Answer(task.request, refusal.into()))).is_none()
        });
    }

    fn begin(
        &mut self,
        Now { moment: now, unix_ms }: Now,
        (id, asker): (OperatorRequestId, &str),
        request: Request,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        let directory = membership.directory();
        let task_id = self.next_task_id;
        let root = || directory.root_shard().expect("a node that knows no cluster has refused the request");
        let consult = |wish| Work::Consult(Consultation::new(wish, root()));
        let (work, limit) = match request {
            Request::Status => {
                let survey = Survey {
                    directory: directory.clone(),
                    now,
                    me: self.me,
                    isolated: membership.is_isolated(now),
                    awaited_cluster: membership.awaited_cluster(),
                    failing_disks: self.failing_disks.nodes(now, directory),
                };
                let mut asked = status::leaders_near_a_limit(directory).peekable();
                if asked.peek().is_none() || self.tasks.len() >= MAX_TASKS {
                    let is_out_of_touch = is_out_of_touch(now, membership);
                    effects
                        .push(Effect::Report(id, Box::new(move || marked(survey.report(json!([])), is_out_of_touch))));
                    return Ok(None);
                }
                let question = Question::NearlyFull { limit: status::MAX_NAMED };
                (
                    Work::Status(Box::new(survey), ClusterQuery::begin(task_id, question, asked, directory, effects)),
                    NAMING_LIMIT,
                )
            }
            _ if self.tasks.len() >= MAX_TASKS => {
                return Err(ApiError::new(429, "overloaded", "too many operators' requests are open at this node"));
            }
            Request::Init { .. } if directory.config().is_some() => return Err(InitError::AlreadyFounded.into()),
            Request::Init { tolerate, is_for_restore } => {
                if is_for_restore {
                    membership.init_for_restore(now, tolerate);
                } else {
                    membership.init(now, tolerate);
                }
                (Work::Init(None), INIT_LIMIT)
            }
            Request::Build => {
                let (build, disk_bytes) = (membership.build().clone(), self.disk_bytes);
                effects.push(Effect::Report(id, Box::new(move || status::build(&build, disk_bytes))));
                return Ok(None);
            }
            Request::RestoreBans { bans, only_check: true } => {
                bans::check_restorer(asker, unix_ms, &bans)?;
                return bans::check_room(&bans, directory).map(|()| Some(json!({})));
            }
            _ if directory.config().is_none() && !matches!(request, Request::Query { whole_cluster: false, .. }) => {
                let why = "this node knows of no cluster yet. See `loom status`";
                return Err(ApiError::new(412, "not_founded", why).out_of_touch());
            }
            Request::RestoreBans { bans, only_check: false } => {
                bans::check_restorer(asker, unix_ms, &bans)?;
                (consult(Wish::RestoreBans(bans)), RESTORE_LIMIT)
            }
            Request::Query { question, whole_cluster } => {
                let asked = directory.nodes().filter(|&(id, node)| id == self.me || (whole_cluster && node.is_up()));
                let limit = if matches!(question, Question::Find(_)) { SEARCH_LIMIT } else { QUERY_LIMIT };
                (Work::Query(ClusterQuery::begin(task_id, question, asked, directory, effects)), limit)
            }
            Request::History { after_ms } => {
                let question = Question::History {
                    after_ms: after_ms.max(unix_ms.saturating_sub(REMEMBERED_MS)),
                    until_ms: unix_ms.saturating_sub(RECORDED_WITHIN_MS),
                };
                let asked = directory.nodes().filter(|&(id, node)| id == self.me || node.is_up());
                (Work::Query(ClusterQuery::begin(task_id, question, asked, directory, effects)), QUERY_LIMIT)
            }
            Request::Consult(wish) => {
                match &wish {
                    Wish::Change(Change::Rule { target, place }, _) => check_rule(target, place.as_ref(), directory)?,
                    Wish::Change(Change::Ban { subject, .. }, _) => bans::check_room_for(subject, directory)?,
                    _ => {}
                }
                (consult(wish), LOOKUP_LIMIT)
            }
            Request::ConsultAt(topic, shards) => (Work::Consult(Consultation::at(topic, shards, root())), LOOKUP_LIMIT),
            Request::ReadBackup(read) => (Work::Backup(BackupRead::new(read)), LOOKUP_LIMIT),
            Request::Lost(names) => (Work::Lost(Declaration::new(now, &names)), LOOKUP_LIMIT),
            Request::Where(context) => (Work::Where(context, OpState::ToSend), WHERE_LIMIT),
            Request::Inspect { context, as_stored } => {
                let op = if as_stored { AdminOp::InspectStored } else { AdminOp::Inspect };
                (Work::Inspect(context, op, None, OpState::ToSend), LOOKUP_LIMIT)
            }
            Request::InspectEntry { context, field, key } => {
                (Work::Inspect(context, AdminOp::InspectEntry { field, key }, None, OpState::ToSend), LOOKUP_LIMIT)
            }
            Request::Move { context, node } => (Work::Move(context, node, OpState::ToSend), MOVE_LIMIT),
            Request::DeadLetters { sender, numbers, remedy } => {
                (Work::Remedy(sender, AdminOp::DeadLetters { numbers, remedy }, 0, OpState::ToSend), MOVE_LIMIT)
            }
            Request::Tasks { context, remedies, even_if_applied } => {
                let pursuit = Pursuit::new(context, remedies.len());
                (Work::Tasks(pursuit, AdminOp::Tasks(remedies, even_if_applied), OpState::ToSend), MOVE_LIMIT)
            }
            Request::Drain(name) => {
                let node = running_node(directory, &name)?;
                if !directory.nodes().any(|(_, other)| other.takes_work() && other.name != name) {
                    return Err(ApiError::new(409, "last_node", "no other node could take its work. Start one first"));
                }
                drain::check_room(now, node, directory)?;
                (Work::Drain(Drain::new(now, node)), DRAIN_LIMIT)
            }
            Request::Away { node, seconds } => {
                let node = running_node(directory, &node)?;
                effects.push(Effect::Send(
                    node.id(),
                    LaneKey::FIRST,
                    Message::Away { generation: node.generation, seconds },
                ));
                (Work::Away(Box::new(node.clone()), seconds), LOOKUP_LIMIT)
            }
            Request::Spread => return Ok(Some(spread(directory, effects))),
        };
        let earlier =
            self.tasks.insert(task_id, Task { request: id, subject: asker.into(), deadline: now + limit, work });
        assert!(earlier.is_none() && self.tasks.len() <= MAX_TASKS, "tasks are bounded, and each has an id of its own");
        (self.next_task_id, self.next_review) = (TaskId(task_id.0.wrapping_add(1)), now);
        Ok(None)
    }
}

/// The answer to a `where` that no leader has confirmed. This node's routes lead to `shard`.
pub(super) fn last_known_place(
    now: Moment,
    context: &Path,
    shard: Option<ShardId>,
    membership: &Membership,
) -> OperatorResponse {
    let place = shard.and_then(|shard| status::last_placement(membership.directory(), context, shard));
    let hint =
        place.as_ref().map(|it| format!(" Its last known place is {}, with copies on {}.", it["node"], it["copies"]));
    let why =
        format!("no leader has answered for {context}.{} See `loom status`", hint.unwrap_or_default().replace('"', ""));
    let mut response: OperatorResponse = ApiError::unavailable(why).at_node(is_isolated(now, membership)).into();
    if let Some(place) = place {
        response.body["last_known"] = place;
    }
    response
}

/// Has each shard that has too many contexts give some away. A repeat of the request shows what is left.
fn spread(directory: &Directory, effects: &mut Vec<Effect>) -> Value {
    let mut contexts = 0;
    for (shard, gifts) in loom_cluster::level(directory) {
        contexts += gifts.takers.iter().map(|(_, count)| count).sum::<u64>();
        effects.extend(
            directory.shard(shard).map(|it| Effect::Send(it.leader, shard.lane(), Message::Spread(shard, gifts))),
        );
    }
    json!({ "contexts": contexts, "after_ms": directory.time_to_settle().as_millis() as u64 })
}

fn just_started() -> ApiError {
    ApiError::unavailable("this node has only just started. Try again").out_of_touch()
}

/// A node that has yet to be founded is no such one: a failed `init` is not to be repeated elsewhere.
fn is_isolated(now: Moment, membership: &Membership) -> bool {
    membership.is_isolated(now) && membership.directory().config().is_some()
}

fn is_out_of_touch(now: Moment, membership: &Membership) -> bool {
    membership.is_isolated(now) || !rounds::is_root_in_reach(membership.directory())
}

impl Task {
    /// Advances a consultation, and returns its answer once it has one. `time` is that by which bans expire.
    fn consult(
        &mut self,
        time: Now,
        is_time_disputed: bool,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Option<Effect> {
        let Work::Consult(consultation) = &mut self.work else { return None };
        // This comes first. A node that was paused must not change what its operator has long given up.
        let progress = if time.moment >= self.deadline {
            Err(consultation.lateness())
        } else {
            consultation.advance(time, is_time_disputed, task_id, membership, effects)
        };
        match (progress, &consultation.wish) {
            (Err(error), _) => Some(Effect::Answer(self.request, error.into())),
            (Ok(false), _) => None,
            (Ok(true), Wish::Change(Change::Restoring(_), _)) => {
                let directory = membership.directory();
                let (question, up) = (Question::Gate(directory.gate()), directory.nodes().filter(|(_, it)| it.is_up()));
                self.work = Work::Query(ClusterQuery::begin(task_id, question, up, directory, effects));
                self.deadline = time.moment + QUERY_LIMIT;
                None
            }
            (Ok(true), _) => Some(Effect::Report(self.request, consultation.report(time.unix_ms, membership))),
        }
    }

    fn advance(
        &mut self,
        time: Now,
        task_id: TaskId,
        membership: &mut Membership,
        effects: &mut Vec<Effect>,
    ) -> Progress {
        let (now, directory) = (time.moment, membership.directory());
        let is_late = now >= self.deadline;
        let mut send_numbered = |state: &mut OpState, context: &Path, op, seq| {
            if matches!(state, OpState::ToSend) && !is_late {
                *state = OpState::Sent;
                effects.push(Effect::AdminOp { task_id, context: context.clone(), op, seq });
            }
            state.result(context)
        };
        if let Work::Remedy(sender, op, found, state) = &mut self.work {
            // A shard remembers its answer to each `seq`, so the call for the rest needs a new one.
            while let Some((_, answer)) = send_numbered(state, sender, op.clone(), *found + 1)? {
                *found += answer["found"].as_u64().unwrap_or(0);
                if answer["is_unfinished"] != true {
                    return Ok(Some(json!({ "found": *found })));
                }
                *state = OpState::ToSend;
            }
        }
        let mut send_once = |state: &mut OpState, context: &Path, op| send_numbered(state, context, op, 1);
        if let Work::Where(target, state) | Work::Inspect(target, .., state) = &mut self.work
            && let OpState::Done(outcome) = state
            && target.follow(outcome)
        {
            *state = OpState::ToSend;
        }
        let body = match &mut self.work {
            Work::Init(None) => None,
            Work::Init(Some(outcome)) => {
                outcome.clone()?;
                let overview = Overview::of(directory);
                let serving = overview.shards.iter().filter(|shard| shard.state == ShardState::Serving).count();
                let lanes: usize = directory.nodes().filter(|(_, node)| node.is_up()).map(|(_, node)| node.lanes).sum();
                let is_done = is_late || (overview.ready && serving >= lanes);
                let cluster = directory.config().map(|config| config.cluster.to_string());
                is_done.then(|| json!({ "ready": overview.ready, "tolerates": overview.tolerates, "cluster": cluster }))
            }
            Work::Where(Target { path: context, .. }, state) => send_once(state, context, AdminOp::Locate)?
                .and_then(|(shard, _)| status::placement(directory, context, shard)),
            Work::Inspect(Target { path: context, .. }, op, upgrade_error, state) => {
                if let (AdminOp::Inspect, OpState::Done(Outcome::Rejected(_, why))) = (&op, &state)
                    && why.code == "handler_failed"
                {
                    *upgrade_error = Some(why.message.clone());
                    *op = AdminOp::InspectStored;
                    *state = OpState::ToSend;
                }
                send_once(state, context, op.clone())?.map(|(shard, fields)| {
                    let node = directory.shard(shard).map(|shard| name_of(directory, shard.leader));
                    inspection::answer(context, node, fields, upgrade_error.take())
                })
            }
            Work::Move(context, node, state @ OpState::ToSend) => match destination(directory, node)? {
                Some(to) => send_once(state, context, AdminOp::Move { to, why: Why::Operator.name().into() })?
                    .map(|(_, body)| body),
                None => {
                    let away = directory
                        .shards()
                        .filter(|shard| shard.preferred_leader == NodeId::of(node) && shard.is_founded());
                    effects.extend(away.map(|it| Effect::Send(it.leader, it.id.lane(), Message::EndProbation(it.id))));
                    None
                }
            },
            Work::Move(context, _, state) => state.result(context)?.map(|(_, body)| body),
            Work::Remedy(..) => None,
            Work::Tasks(pursuit, op, state) => loop {
                let Some((_, answer)) = send_once(state, pursuit.address(), op.clone())? else { break None };
                match pursuit.take(&answer)? {
                    None => *state = OpState::ToSend,
                    body => break body,
                }
            },
            Work::Drain(drain) => {
                let node = running_node(directory, &name_of(directory, drain.node))?;
                drain.advance(now, task_id, node, directory, effects)?
            }
            Work::Away(before, seconds) => {
                let node = running_node(directory, &before.name)?;
                (node.version > before.version && node.absence_s == *seconds)
                    .then(|| json!({ "node": node.name, "seconds": seconds }))
            }
            Work::Lost(declaration) => declaration.advance(now, is_late, task_id, membership, effects)?,
            Work::Backup(read) => read.advance(now, task_id, directory, effects)?,
            Work::Consult(_) | Work::Query(_) | Work::Status(..) => return Ok(None),
        };
        if body.is_none() && is_late {
            return Err(ApiError::unavailable("it did not finish in time. See `loom status`, and try again"));
        }
        Ok(body)
    }
}

impl OpState {
    /// The shard that ran the operation and its result, once it is done.
    fn result(&self, context: &Path) -> Result<Option<(ShardId, Value)>, ApiError> {
        match self {
            Self::ToSend | Self::Sent => Ok(None),
            Self::Done(Outcome::Ok(stamp, result)) => {
                Ok(Some((ShardId(stamp.shard), result.to_json().unwrap_or_default())))
            }
            Self::Done(Outcome::Rejected(_, rejection)) => Err(match rejection.code.as_str() {
                "no_such_context" => ApiError::new(404, "no_such_context", format!("there is no context {context}")),
                "bad_request" => ApiError::bad_request(&rejection.message),
                _ => ApiError::unavailable(&rejection.message),
            }),
            Self::Done(Outcome::Error(error)) => Err(ApiError::unavailable(&error.message)),
        }
    }
}

fn respond(progress: Progress, is_isolated: bool) -> Option<OperatorResponse> {
    let progress = progress.map_err(|error| error.at_node(is_isolated));
    progress.transpose().map(|result| result.map_or_else(Into::into, |body| OperatorResponse { status: 200, body }))
}

fn known_node<'a>(directory: &'a Directory, name: &str) -> Result<&'a NodeRecord, ApiError> {
    let unknown = || ApiError::new(404, "no_such_node", format!("no node is called `{name}`. See `loom status`"));
    directory.node(NodeId::of(name)).ok_or_else(unknown)
}

fn running_node<'a>(directory: &'a Directory, name: &str) -> Result<&'a NodeRecord, ApiError> {
    let node = known_node(directory, name)?;
    if node.is_up() { Ok(node) } else { Err(ApiError::new(409, "node_down", format!("{name} is down"))) }
}

/// The least busy shard that stays on this node. A node that has just started has none for a few seconds.
fn destination(directory: &Directory, name: &str) -> Result<Option<ShardId>, ApiError> {
    let node = running_node(directory, name)?;
    if node.draining {
        return Err(ApiError::new(409, "node_draining", format!("{name} is draining. Restart it to use it again")));
    }
    let id = node.id();
    let there = directory.shards().filter(|shard| {
        shard.preferred_leader == id && shard.leader == id && shard.is_founded() && !shard.is_retiring()
    });
    Ok(there.min_by(|a, b| a.load.lane.total_cmp(&b.load.lane)).map(|shard| shard.id))
}

fn check_rule(target: &str, place: Option<&Place>, directory: &Directory) -> Result<(), ApiError> {
    if let Some(Place::Pinned(name)) = place {
        known_node(directory, name)?;
    }
    if directory.rule(target).is_none() && directory.rules().count() >= MAX_RULES_WITH_REMOVED {
        let why = format!("{MAX_RULES_WITH_REMOVED} targets have had a rule in the last week. Give rules to kinds");
        return Err(ApiError::bad_request(why));
    } else if place.is_some()
        && directory.rules().filter(|it| it.place.is_some() && it.target != target).count() >= MAX_RULES
    {
        return Err(ApiError::bad_request(format!("there can be rules for {MAX_RULES} targets at most")));
    }
    Ok(())
}
