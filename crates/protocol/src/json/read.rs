//! Makes messages from the raw text of their fields.

use std::borrow::Cow;
use std::num::NonZeroU32;
use std::sync::Arc;

use compact_str::CompactString;
use serde::Deserialize;

use super::fields::Fields;
use super::scanner::{Scanner, unquote};
use crate::message::{mirror_id, window_of};
use crate::reading::BorrowedCall;
use crate::refusal::{checked_call, malformed};
use crate::timing::{Cause, Span, Stage, Stages};
use crate::{
    BadFrame, BadPath, Call, CallError, Change, ClientMessage, Encoding, ErrorCode, EventId, Found, MirrorUpdate,
    NodeMessage, Outcome, Output, Path, Payload, Refusal, Rejection, Reply, Stamp,
};

/// What is wrong with a field, in words for the sender.
type Fault = String;

impl Fields<'_> {
    pub(crate) fn client_message(&self, call: &mut Call) -> Found {
        let message = match string("op", self.op).as_deref() {
            Ok("call") => return Found::of_call(self.call(call)),
            Ok("subscribe") => path("context", self.context).and_then(|context| {
                let incarnation = optional("incarnation", self.incarnation, number)?;
                let (from, cluster) =
                    (optional("from", self.from, number)?, optional("cluster", self.cluster, number)?);
                Ok(ClientMessage::Subscribe { context, from, incarnation, cluster })
            }),
            Ok("withdraw") => path("context", self.context).map(ClientMessage::Withdraw),
            Ok("unsubscribe") => path("context", self.context).map(ClientMessage::Unsubscribe),
            Ok("mirror") => self.id().and_then(|id| {
                Ok(ClientMessage::Mirror {
                    id,
                    context: string("context", self.context).unwrap_or_default().into(),
                    // A stamp that this node can't read is one that it can't resume from.
                    from: string("from", self.from).ok().and_then(|from| from.parse().ok()),
                    identity: optional("identity", self.identity, number)?,
                })
            }),
            Ok("sync") => self.id().and_then(|id| Ok(ClientMessage::Sync { id, n: number("n", self.n)? })),
            Ok("unmirror") => self.id().map(ClientMessage::Unmirror),
            Ok("guide") => Ok(ClientMessage::Guide),
            Ok("ping") => Ok(ClientMessage::Ping),
            Ok("auth") => string("token", self.token).map(|token| ClientMessage::Auth(token.into())),
            _ => Err("a message is an object whose `op` is `call`, `subscribe`, `unsubscribe`, `mirror`, `sync`, \
                     `unmirror`, `withdraw`, `guide`, `auth` or `ping`"
                .into()),
        };
        Found::Other(Box::new(message.map_err(Refusal::of_frame)))
    }

    pub(crate) fn into_http_call(self, mint: impl FnOnce() -> EventId) -> Result<Call, Refusal> {
        if optional("op", self.op, string).map_err(Refusal::of_frame)?.is_some_and(|op| op != "call") {
            return Err(Refusal::of_frame("`op` must be `call`, or left out"));
        }
        let mut call = Call::default();
        if [self.client, self.seq, self.at].into_iter().any(is_given) {
            self.call(&mut call)?;
        } else {
            let EventId { client, seq, at } = mint();
            checked_call(&client, seq, self.bytes, || self.call_as(&client, seq, at, 0, &mut call).map_err(malformed))?;
        }
        Ok(call)
    }

    fn call(&self, call: &mut Call) -> Result<(), Refusal> {
        let client = string("client", self.client).map_err(Refusal::of_frame)?;
        let seq = number("seq", self.seq).map_err(Refusal::of_frame)?;
        let mut read = || {
            let (at, ack) = (time("at", self.at)?, optional("ack", self.ack, number)?.unwrap_or(0));
            self.call_as(&client, seq, at, ack, call)
        };
        checked_call(&client, seq, self.bytes, || read().map_err(malformed))
    }

    fn call_as(&self, client: &str, seq: u64, at: u64, ack: u64, call: &mut Call) -> Result<(), Fault> {
        let (to, event) = (&*string("to", self.to)?, &*string("event", self.event)?);
        let args = (Encoding::Json, self.args.filter(|_| is_given(self.args)).unwrap_or("{}").as_bytes());
        BorrowedCall { client, seq, at, ack, to, event, args }.copy_into(call).map_err(|error| format!("`to`: {error}"))
    }

    /// `None` for an `op` that this version does not know.
    pub(crate) fn into_node_message(self) -> Result<Option<NodeMessage>, BadFrame> {
        self.node_message().map_err(BadFrame)
    }

    fn node_message(&self) -> Result<Option<NodeMessage>, Fault> {
        let context = || path("context", self.context);
        Ok(Some(match &*string("op", self.op)? {
            "reply" => NodeMessage::Reply(self.reply()?),
            "output" => NodeMessage::Output(Arc::new(Output {
                context: context()?,
                n: number("n", self.n)?,
                stamp: self.stamp()?,
                data: payload(self.data.unwrap_or("null")),
            })),
            "window" => NodeMessage::Window(window("calls", self.calls)?),
            "hello" => NodeMessage::Hello { node: string("node", self.node)?.into(), time: time("time", self.time)? },
            "subscribed" => NodeMessage::Subscribed {
                context: context()?,
                next: number("next", self.next)?,
                incarnation: optional("incarnation", self.incarnation, number)?.unwrap_or(0),
                cluster: optional("cluster", self.cluster, number)?,
            },
            "via" => NodeMessage::Via { context: context()?, via: optional("via", self.via, string)?.map(Into::into) },
            "gap" if self.withheld == Some("true") => {
                NodeMessage::Withheld { context: context()?, next: number("next", self.next)? }
            }
            "gap" => NodeMessage::Gap { context: context()?, next: number("next", self.next)? },
            "update" => NodeMessage::Update(MirrorUpdate {
                id: self.id()?,
                changes: optional("changes", self.changes, changes)?.unwrap_or_default(),
                stamp: optional("stamp", self.stamp, |_, _| self.stamp())?,
                synced: optional("synced", self.synced, number)?,
                identity: optional("identity", self.identity, number)?,
            }),
            "error" if is_given(self.id) => NodeMessage::MirrorError { id: self.id()?, error: self.error()? },
            "error" if self.ended == Some("true") => NodeMessage::Ended { context: context()?, error: self.error()? },
            "error" => NodeMessage::Error { context: optional("context", self.context, path)?, error: self.error()? },
            _ => return Ok(None),
        }))
    }

    fn reply(&self) -> Result<Reply, Fault> {
        let outcome = match (self.ok, self.rejected) {
            (Some(result), _) => Outcome::Ok(self.stamp()?, payload(result)),
            (None, Some(_)) => {
                let Reason { code, message, moved_to, fields, .. } = reason("rejected", self.rejected)?;
                Outcome::Rejected(self.stamp()?, Box::new(Rejection { code, message, moved_to, fields }))
            }
            (None, None) => self.error()?.into(),
        };
        let via = optional("via", self.via, string)?.map(CompactString::from);
        let (client, seq) = (string("client", self.client)?.into(), number("seq", self.seq)?);
        let (stages, window) = (optional("stages", self.stages, stages)?, optional("window", self.window, window)?);
        let lane = optional("lane", self.lane, number)?.and_then(|lane| lane.try_into().ok());
        Ok(Reply { client, seq, outcome, via, lane, stages, window })
    }

    fn id(&self) -> Result<u32, Fault> {
        Ok(mirror_id(number("id", self.id)?)?)
    }

    fn stamp(&self) -> Result<Stamp, Fault> {
        string("stamp", self.stamp)?.parse().map_err(|error| format!("`stamp`: {error}"))
    }

    fn error(&self) -> Result<CallError, Fault> {
        let Reason { code, message, retry, after_ms, moved_to, taken, early, .. } = reason("error", self.error)?;
        let known = ErrorCode::ALL.into_iter().find(|known| known.as_str() == code);
        Ok(CallError {
            code: known.unwrap_or(ErrorCode::unknown(retry)),
            message,
            after_ms,
            moved_to: moved_to.map(Box::new),
            is_declined: taken == Some(false),
            is_early: early == Some(true),
            is_in_doubt: false,
        })
    }
}

/// The object under `rejected` or `error`.
#[derive(Deserialize)]
struct Reason {
    code: CompactString,
    #[serde(default)]
    message: String,
    #[serde(default)]
    retry: bool,
    after_ms: Option<u32>,
    moved_to: Option<Path>,
    taken: Option<bool>,
    early: Option<bool>,
    fields: Option<Box<serde_json::Value>>,
}

fn reason(name: &str, raw: Option<&str>) -> Result<Reason, Fault> {
    serde_json::from_str(raw.unwrap_or("null")).map_err(|error| format!("`{name}`: {error}"))
}

/// Each span is an array, to which later versions may add.
fn stages(name: &str, raw: Option<&str>) -> Result<Arc<Stages>, Fault> {
    let mut stages = Stages::default();
    for span in items(name, raw)? {
        let items = items(name, Some(span))?;
        let item = |at: usize| items.get(at).copied();
        let (stage, cause) = (Stage::from_name(&string(name, item(0))?), Cause::from_name(&string(name, item(1))?));
        let span = Span::new(stage, cause, string(name, item(2))?.into(), number(name, item(3))?);
        stages.push(match optional(name, item(4), string)? {
            Some(what) => span.on(what),
            None => span,
        });
    }
    Ok(Arc::new(stages))
}

fn changes(name: &str, raw: Option<&str>) -> Result<Vec<Arc<Change>>, Fault> {
    let mut changes = Vec::new();
    for change in items(name, raw)? {
        let items = items(name, Some(change))?;
        let keys: Vec<CompactString> =
            serde_json::from_str(items.first().unwrap_or(&"null")).map_err(|error| format!("`{name}`: {error}"))?;
        changes.push(Arc::new(Change::new(keys.into(), items.get(1).copied().map(payload))));
    }
    Ok(changes)
}

/// The texts of an array's items.
fn items<'a>(name: &str, raw: Option<&'a str>) -> Result<Vec<&'a str>, Fault> {
    let mut items = Vec::new();
    let scanned = Scanner::new(raw.unwrap_or("null").as_bytes()).items(|it| it.value().map(|item| items.push(item)));
    scanned.map(|()| items).map_err(|_| format!("`{name}` must be an array of arrays"))
}

/// Many JSON libraries write an absent field as `null`.
fn is_given(raw: Option<&str>) -> bool {
    raw.is_some_and(|raw| raw != "null")
}

fn optional<'a, T>(
    name: &str,
    raw: Option<&'a str>,
    read: impl FnOnce(&str, Option<&'a str>) -> Result<T, Fault>,
) -> Result<Option<T>, Fault> {
    is_given(raw).then(|| read(name, raw)).transpose()
}

fn string<'a>(name: &str, raw: Option<&'a str>) -> Result<Cow<'a, str>, Fault> {
    raw.and_then(unquote).ok_or_else(|| format!("`{name}` must be a string"))
}

fn number(name: &str, raw: Option<&str>) -> Result<u64, Fault> {
    raw.and_then(|raw| raw.parse().ok()).ok_or_else(|| format!("`{name}` must be a whole number, and not negative"))
}

fn window(name: &str, raw: Option<&str>) -> Result<NonZeroU32, Fault> {
    number(name, raw).map(window_of)
}

/// A corrected clock often has a fraction, which is dropped.
fn time(name: &str, raw: Option<&str>) -> Result<u64, Fault> {
    let rounded = |raw: &str| raw.parse().ok().filter(|ms| *ms >= 0.0).map(|ms: f64| ms as u64);
    let ms = raw.and_then(|raw| raw.parse().ok().or_else(|| rounded(raw)));
    ms.ok_or_else(|| format!("`{name}` must be a time in Unix ms"))
}

fn path(name: &str, raw: Option<&str>) -> Result<Path, Fault> {
    string(name, raw)?.parse().map_err(|error: BadPath| format!("`{name}`: {error}"))
}

fn payload(raw: &str) -> Payload {
    Payload { encoding: Encoding::Json, bytes: raw.into() }
}
