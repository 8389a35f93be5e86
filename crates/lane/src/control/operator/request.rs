//! Reads an operator's request, and checks all that can be checked without knowing the cluster.

use std::time::Duration;

use loom_cluster::{BanRecord, Place, Topic};
use loom_engine::limits::PATH_BYTES;
use loom_engine::{BACKUP_LAYOUT, CostOrder, DeadLetterId, Remedy, Sought, TaskKey, TaskRef, TaskRemedy};
use loom_gateway::network::control_message::Question;
use loom_gateway::timing::WhyQuestion;
use loom_protocol::backup::{Keep, Read};
use loom_protocol::{Path, is_name};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::bans;
use super::error::ApiError;
use super::inspection::Target;
use super::records::{Change, Wish};
use crate::OperatorRequest;
use crate::control::query::{MAX_HISTORY, MAX_TREE};

const DEFAULT_TOLERATE: u64 = 2;
const DEFAULT_LIST: u64 = 20;
const MAX_LIST: u64 = 1000;
const DEEPEST_TREE: u64 = 64;
/// In seconds.
const DEFAULT_LOOK_BACK: u64 = 60;
const MAX_LOOK_BACK: u64 = 300;
const DEFAULT_ABSENCE: u64 = 300;
const MAX_ABSENCE_S: u32 = 3600;

#[derive(Debug, PartialEq)]
pub(super) enum Request {
    Init { tolerate: u8, is_for_restore: bool },
    Status,
    Where(Target),
    Inspect { context: Target, as_stored: bool },
    InspectEntry { context: Target, field: String, key: String },
    Move { context: Path, node: String },
    Drain(String),
    Away { node: String, seconds: u32 },
    Spread,
    Lost(Vec<String>),
    ConsultAt(Topic, Vec<loom_units::ShardId>),
    ReadBackup(Read),
    History { after_ms: u64 },
    Build,
    Consult(Wish),
    RestoreBans { bans: Vec<BanRecord>, only_check: bool },
    DeadLetters { sender: Path, numbers: Vec<u64>, remedy: Remedy },
    Tasks { context: Path, remedies: Vec<(TaskKey, TaskRemedy)>, even_if_applied: bool },
    Query { question: Question, whole_cluster: bool },
}

/// Any command may let go of its snapshot.
fn of_own_layout(keep: Keep) -> Result<Keep, ApiError> {
    if keep.layout == BACKUP_LAYOUT || keep.shards.is_empty() {
        return Ok(keep);
    }
    Err(ApiError::bad_request(format!(
        "this `loom` is of another release, and may leave out some of what a backup of layout {BACKUP_LAYOUT} has; use that of \
         the nodes' release"
    )))
}

impl TryFrom<&OperatorRequest> for Request {
    type Error = ApiError;

    fn try_from(request: &OperatorRequest) -> Result<Self, ApiError> {
        let arguments = Arguments(&request.arguments);
        if !request.arguments.is_object() {
            return Err(ApiError::bad_request("the body must be a JSON object"));
        }
        let query = |question| Self::Query { question, whole_cluster: true };
        let list_length = || arguments.number("limit", DEFAULT_LIST, MAX_LIST).map(|limit| limit as usize);
        let history_length =
            || arguments.number("limit", MAX_HISTORY as u64, MAX_HISTORY as u64).map(|limit| limit as usize);
        let change =
            |change| arguments.number("version", 0, u64::MAX).map(|it| Self::Consult(Wish::Change(change, it)));
        let ban = |seconds| change(Change::Ban { subject: bans::subject(arguments.text("subject")?)?, seconds });
        let target = || arguments.path("context").map(|path| Target::new(path, arguments.is_set("follow")));
        Ok(match (request.changes, request.endpoint.as_str()) {
            (true, "init") => Self::Init {
                tolerate: arguments.number("tolerate", DEFAULT_TOLERATE, 2)? as u8,
                is_for_restore: !arguments.0["restoring"].is_null() && arguments.flag("restoring")?,
            },
            (true, "restoring") => {
                Self::Consult(Wish::Change(Change::Restoring(arguments.flag("restoring")?), u64::MAX))
            }
            (true, "backup/keep") => query(Question::KeepBackup(of_own_layout(arguments.body()?)?)),
            (true, "backup/stored-schema") => Self::ConsultAt(Topic::Schemas, arguments.list("shards")?),
            (true, "backup/bans") => Self::ConsultAt(Topic::Bans, arguments.list("shards")?),
            (true, "backup/read") => Self::ReadBackup(arguments.body()?),
            (true, "move") => Self::Move { context: arguments.path("context")?, node: arguments.text("node")?.into() },
            (true, "drain") => Self::Drain(arguments.text("node")?.into()),
            (true, "away") => Self::Away {
                node: arguments.text("node")?.into(),
                seconds: arguments.number("seconds", DEFAULT_ABSENCE, MAX_ABSENCE_S.into())? as u32,
            },
            (true, "spread") => Self::Spread,
            (true, "lost") => Self::Lost(arguments.node_names()?),
            (true, "forget") => Self::Consult(Wish::Forget(arguments.text("node")?.into())),
            (true, "rules") => change(Change::Rule { target: arguments.target()?, place: arguments.place()? })?,
            (true, "dead-letters/retry") => {
                let [to_occupant, even_if_applied, even_if_undone, drop_retired] =
                    ["to_occupant", "even_if_applied", "even_if_undone", "drop_retired"]
                        .map(|it| arguments.0[it] == true);
                arguments.dead_letters(Remedy::Retry {
                    to: arguments.optional_path("to")?,
                    to_occupant,
                    even_if_applied,
                    even_if_undone,
                    drop_retired,
                })?
            }
            (true, "dead-letters/discard") => arguments.dead_letters(Remedy::Discard)?,
            (false, "dead-letters") => query(Question::DeadLetters {
                subtree: arguments.optional_path("context")?.unwrap_or_else(Path::root),
                after: if arguments.0["after"].is_null() { None } else { Some(dead_letter_id(&arguments.0["after"])?) },
                limit: list_length()?.max(1),
            }),
            (true, "stored-schema") => Self::Consult(Wish::RememberKinds(arguments.list("kinds")?)),
            (false, "build") => Self::Build,
            (false, "stored-schema") => Self::Consult(Wish::Read(Topic::Schemas)),
            (true, "tasks/retry") => arguments.tasks(TaskRemedy::Retry)?,
            (true, "tasks/discard") => arguments.tasks(TaskRemedy::Discard)?,
            (false, "tasks") => query(Question::ParkedTasks {
                subtree: arguments.optional_path("context")?.unwrap_or_else(Path::root),
                after: if arguments.0["after"].is_null() { None } else { Some(task_ref(&arguments.0["after"])?) },
                limit: list_length()?.max(1),
            }),
            (true, "bans") => match arguments.number("seconds", u64::MAX, u64::MAX)? {
                0 => return Err(ApiError::bad_request("`seconds` must be 1 or more: `bans/lift` ends a ban")),
                seconds => ban(seconds)?,
            },
            (true, "bans/lift") => ban(0)?,
            (true, "bans/restore") => Self::RestoreBans {
                bans: arguments.list("bans")?.into_iter().map(bans::restored).collect::<Result<_, _>>()?,
                only_check: !arguments.0["check"].is_null() && arguments.flag("check")?,
            },
            (false, "bans") => {
                Self::Consult(Wish::Read(arguments.text("subject").map_or(Topic::Bans, |it| Topic::Ban(it.into()))))
            }
            (false, "rules") if arguments.text("target").is_ok() => {
                Self::Consult(Wish::Read(Topic::Rule(arguments.target()?)))
            }
            (false, "rules") => Self::Consult(Wish::Read(Topic::Rules)),
            (false, "status") => Self::Status,
            (false, "where") => Self::Where(target()?),
            (false, "inspect") if arguments.text("field").or(arguments.text("key")).is_ok() => Self::InspectEntry {
                context: target()?,
                field: arguments.text("field")?.into(),
                key: arguments.text("key")?.into(),
            },
            (false, "inspect") => Self::Inspect { context: target()?, as_stored: arguments.is_set("stored") },
            (false, "moves") => Self::Query {
                question: Question::Moves { limit: history_length()? },
                whole_cluster: arguments.is_set("all"),
            },
            (false, "failovers") => query(Question::Failovers { limit: history_length()? }),
            (false, "top") => query(arguments.top(list_length()?)?),
            (false, "limits") => query(Question::NearlyFull { limit: list_length()? }),
            (false, "find") => query(Question::Find(arguments.sought(list_length()?.max(1))?)),
            (false, "history") => Self::History { after_ms: arguments.number("since", 0, u64::MAX)? },
            (false, "waits") => query(Question::Waits { limit: list_length()? }),
            (false, "why") => query(Question::Why(WhyQuestion {
                period: Duration::from_secs(arguments.number("seconds", DEFAULT_LOOK_BACK, MAX_LOOK_BACK)?),
                limit: list_length()?,
                call: match arguments.text("client") {
                    Ok(client) => Some((client.into(), arguments.number("seq", 1, u64::MAX)?)),
                    Err(_) => None,
                },
                attempt: arguments.text("attempt").ok().map(Into::into),
                subtree: arguments.optional_path("context")?,
                wants_lanes: !matches!(arguments.text("lanes"), Ok("false" | "0")),
            })),
            (false, "tree") => query(Question::Tree {
                context: arguments.optional_path("context")?.unwrap_or_else(Path::root),
                depth: arguments.number("depth", 1, DEEPEST_TREE)? as usize,
                limit: arguments.number("limit", MAX_TREE as u64, MAX_TREE as u64)? as usize,
            }),
            (changes, endpoint) => {
                let method = if changes { "POST" } else { "GET" };
                return Err(ApiError::new(404, "no_such_endpoint", format!("there is no `{method} /v1/{endpoint}`")));
            }
        })
    }
}

fn dead_letter_id(value: &Value) -> Result<DeadLetterId, ApiError> {
    value.as_str().unwrap_or_default().parse::<DeadLetterId>().map_err(ApiError::bad_request)
}

fn task_ref(value: &Value) -> Result<TaskRef, ApiError> {
    value.as_str().unwrap_or_default().parse::<TaskRef>().map_err(ApiError::bad_request)
}

/// No context lives at a longer path, so nothing can be done there, however often it is asked for.
fn within_limit<P: AsRef<str>>(name: &str, path: P) -> Result<P, ApiError> {
    if path.as_ref().len() > PATH_BYTES {
        return Err(ApiError::bad_request(format!("`{name}`: no context has a path of over {PATH_BYTES} bytes")));
    }
    Ok(path)
}

struct Arguments<'a>(&'a Value);

impl Arguments<'_> {
    fn body<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        T::deserialize(self.0).map_err(|error| ApiError::bad_request(error.to_string()))
    }

    fn list<T: DeserializeOwned>(&self, name: &str) -> Result<Vec<T>, ApiError> {
        Vec::deserialize(&self.0[name]).map_err(|error| ApiError::bad_request(format!("`{name}`: {error}")))
    }

    /// The names in `nodes`, or the one in `node`.
    fn node_names(&self) -> Result<Vec<String>, ApiError> {
        if self.0["nodes"].is_null() {
            return Ok(vec![self.text("node")?.into()]);
        }
        let names =
            Vec::deserialize(&self.0["nodes"]).ok().filter(|names| !names.is_empty() && self.0["node"].is_null());
        names.ok_or_else(|| ApiError::bad_request("give either `node`, or `nodes` with a list of names"))
    }

    fn text(&self, name: &str) -> Result<&str, ApiError> {
        self.0[name].as_str().ok_or_else(|| ApiError::bad_request(format!("`{name}` must be given, as a string")))
    }

    fn flag(&self, name: &str) -> Result<bool, ApiError> {
        self.0[name].as_bool().ok_or_else(|| ApiError::bad_request(format!("`{name}` must be true or false")))
    }

    /// A query's switch.
    fn is_set(&self, name: &str) -> bool {
        matches!(self.text(name), Ok("true" | "1"))
    }

    fn top(&self, limit: usize) -> Result<Question, ApiError> {
        let order = match self.text("sort").unwrap_or("time") {
            "time" => CostOrder::Time,
            "calls" => CostOrder::Calls,
            "bytes" => CostOrder::Bytes,
            _ => return Err(ApiError::bad_request("`sort` must be `time`, `calls` or `bytes`")),
        };
        match (self.text("by").unwrap_or("context"), self.optional_path("context")?) {
            ("context", _) if order == CostOrder::Bytes => {
                Err(ApiError::bad_request("bytes are counted only by event"))
            }
            ("context", subtree) => Ok(Question::Top { subtree: subtree.unwrap_or_else(Path::root), order, limit }),
            ("event", None) => Ok(Question::TopEvents { order, limit }),
            ("event", Some(_)) => {
                Err(ApiError::bad_request("events are added up for the whole world, so leave `context` out"))
            }
            _ => Err(ApiError::bad_request("`by` must be `context` or `event`")),
        }
    }

    fn sought(&self, limit: usize) -> Result<Sought, ApiError> {
        let text = self.text("name")?.trim();
        if !text.splitn(2, ':').all(is_name) {
            return Err(ApiError::bad_request(
                "`name` must be NAME or KIND:NAME, each of 1 to 64 letters, digits, `_`, `-` or `.`",
            ));
        }
        Ok(Sought { ending: [if text.contains(':') { "/" } else { ":" }, text].concat().into(), limit })
    }

    fn path(&self, name: &str) -> Result<Path, ApiError> {
        let path = self.text(name)?.parse().map_err(|error| ApiError::bad_request(format!("`{name}`: {error}")))?;
        within_limit(name, path)
    }

    fn optional_path(&self, name: &str) -> Result<Option<Path>, ApiError> {
        if self.0[name].is_null() { Ok(None) } else { self.path(name).map(Some) }
    }

    fn dead_letters(&self, remedy: Remedy) -> Result<Request, ApiError> {
        let wrong = || ApiError::bad_request(format!("`ids` must list 1 to {MAX_LIST} dead letters of one sender"));
        let ids = self.0["ids"].as_array().filter(|ids| ids.len() as u64 <= MAX_LIST).ok_or_else(wrong)?;
        let ids = ids.iter().map(dead_letter_id).collect::<Result<Vec<_>, _>>()?;
        let sender = within_limit("ids", ids.first().ok_or_else(wrong)?.sender.clone())?;
        if ids.iter().any(|id| id.sender != sender) {
            return Err(wrong());
        }
        Ok(Request::DeadLetters { sender, numbers: ids.iter().map(|id| id.number).collect(), remedy })
    }

    fn tasks(&self, remedy: TaskRemedy) -> Result<Request, ApiError> {
        let wrong = || ApiError::bad_request(format!("`ids` must list 1 to {MAX_LIST} tasks of one context"));
        let ids = self.0["ids"].as_array().filter(|ids| ids.len() as u64 <= MAX_LIST).ok_or_else(wrong)?;
        // Another context may be at a deleted one's address by now, and would get its result.
        let adopts = self.0["even_if_orphaned"] == true;
        let remedies = ids.iter().map(|id| id.as_str().filter(|_| adopts).map_or(remedy, |id| remedy.for_id(id)));
        let ids = ids.iter().map(task_ref).collect::<Result<Vec<_>, _>>()?;
        let context = within_limit("ids", ids.first().ok_or_else(wrong)?.context.clone())?;
        if ids.iter().any(|id| id.context != context) {
            return Err(wrong());
        }
        let remedies = ids.iter().map(|id| id.key).zip(remedies).collect();
        Ok(Request::Tasks { context, remedies, even_if_applied: self.0["even_if_applied"] == true })
    }

    /// A query has its numbers as strings.
    fn number(&self, name: &str, default: u64, most: u64) -> Result<u64, ApiError> {
        let number = match &self.0[name] {
            Value::Null => Some(default),
            Value::String(text) => text.parse().ok(),
            other => other.as_u64(),
        };
        let wrong = || ApiError::bad_request(format!("`{name}` must be a whole number from 0 to {most}"));
        number.filter(|&number| number <= most).ok_or_else(wrong)
    }

    fn target(&self) -> Result<String, ApiError> {
        let target = within_limit("target", self.text("target")?)?;
        let is_valid = is_name(target) || target.parse::<Path>().is_ok_and(|path| !path.is_root());
        is_valid
            .then(|| target.into())
            .ok_or_else(|| ApiError::bad_request("`target` must be a kind, or a path other than `/`"))
    }

    fn place(&self) -> Result<Option<Place>, ApiError> {
        Ok(Some(match self.text("place")? {
            "default" => return Ok(None),
            "free" => Place::Free,
            "with_owner" => Place::WithOwner,
            "apart" => Place::Apart,
            "pin" => Place::Pinned(self.text("node")?.into()),
            _ => {
                return Err(ApiError::bad_request("`place` must be `free`, `with_owner`, `apart`, `pin` or `default`"));
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::OperatorResponse;

    #[test]
    fn every_path_is_held_to_the_limit() {
        for (bytes, is_taken) in [(PATH_BYTES, true), (PATH_BYTES + 1, false)] {
            let path = "/a:b".repeat(PATH_BYTES / 4) + &"b".repeat(bytes - PATH_BYTES);
            for (changes, endpoint, arguments) in [
                (true, "move", json!({ "context": path, "node": "n1" })),
                (true, "rules", json!({ "target": path, "place": "apart" })),
                (true, "dead-letters/retry", json!({ "ids": ["/a:1@1"], "to": path })),
                (true, "dead-letters/discard", json!({ "ids": [format!("{path}@1")] })),
                (true, "tasks/retry", json!({ "ids": [format!("{path}@f")] })),
                (false, "where", json!({ "context": path })),
                (false, "inspect", json!({ "context": path })),
                (false, "tree", json!({ "context": path })),
            ] {
                let request = OperatorRequest { subject: String::new(), changes, endpoint: endpoint.into(), arguments };
                let status = Request::try_from(&request).err().map(|error| OperatorResponse::from(error).status);
                assert_eq!(status, (!is_taken).then_some(400), "{endpoint} with {bytes} bytes");
            }
        }
    }

    #[test]
    fn bad_requests_are_refused() {
        for (changes, endpoint, arguments, status) in [
            (true, "init", json!({ "tolerate": 3 }), 400),
            (true, "init", json!({ "tolerate": -1 }), 400),
            (true, "init", json!([]), 400),
            (false, "init", json!({}), 404),
            (true, "move", json!({ "context": "room", "node": "n1" }), 400),
            (true, "dead-letters/retry", json!({ "ids": [] }), 400),
            (true, "dead-letters/discard", json!({ "ids": ["/a:1@1", "/a:2@1"] }), 400),
            (false, "dead-letters", json!({ "after": "/a:1" }), 400),
            (true, "tasks/retry", json!({ "ids": ["/a:1@f", "/a:2@f"] }), 400),
            (false, "tasks", json!({ "after": "/a:1@g" }), 400),
            (true, "drain", json!({ "node": 3 }), 400),
            (true, "away", json!({ "node": "n1", "seconds": 3601 }), 400),
            (false, "find", json!({ "name": "ada lovelace" }), 400),
            (false, "find", json!({ "name": "player:" }), 400),
            (false, "find", json!({ "name": "a:b:c" }), 400),
            (false, "top", json!({ "by": "node" }), 400),
            (false, "top", json!({ "sort": "bytes" }), 400),
            (false, "top", json!({ "by": "event", "context": "/a:1" }), 400),
            (false, "tree", json!({ "depth": "deep" }), 400),
            (true, "rules", json!({ "target": "/", "place": "apart" }), 400),
            (true, "rules", json!({ "target": "room", "place": "pin" }), 400),
        ] {
            let request = OperatorRequest { subject: String::new(), changes, endpoint: endpoint.into(), arguments };
            assert_eq!(OperatorResponse::from(Request::try_from(&request).unwrap_err()).status, status, "{request:?}");
        }
    }
}
