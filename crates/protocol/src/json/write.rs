//! Writes messages as JSON text, straight into the caller's buffer.

use std::sync::Arc;

use crate::timing::Stages;
use crate::words::find_special;
use crate::{
    Call, CallError, Change, ClientMessage, Encoding, MirrorUpdate, NodeMessage, Outcome, Path, Payload, Reply, Stamp,
};

pub(crate) fn write_client_message(message: &ClientMessage, out: &mut Vec<u8>) {
    let mut text = Text(out);
    match message {
        ClientMessage::Call(call) => return write_call(call, out),
        ClientMessage::Subscribe { context, from, incarnation, cluster } => {
            text.path(r#"{"op":"subscribe","context":"#, context);
            if let Some(from) = from {
                text.number(r#","from":"#, *from);
            }
            if let Some(incarnation) = incarnation {
                text.number(r#","incarnation":"#, *incarnation);
            }
            if let Some(cluster) = cluster {
                text.number(r#","cluster":"#, *cluster);
            }
        }
        ClientMessage::Withdraw(context) => text.path(r#"{"op":"withdraw","context":"#, context),
        ClientMessage::Unsubscribe(context) => text.path(r#"{"op":"unsubscribe","context":"#, context),
        ClientMessage::Mirror { id, context, from, identity } => {
            text.number(r#"{"op":"mirror","id":"#, (*id).into());
            text.string(r#","context":"#, context);
            if let Some(from) = from {
                text.string(r#","from":"#, &from.to_string());
            }
            if let Some(identity) = identity {
                text.number(r#","identity":"#, *identity);
            }
        }
        ClientMessage::Sync { id, n } => {
            text.number(r#"{"op":"sync","id":"#, (*id).into());
            text.number(r#","n":"#, *n);
        }
        ClientMessage::Unmirror(id) => text.number(r#"{"op":"unmirror","id":"#, (*id).into()),
        ClientMessage::Guide => text.literal(r#"{"op":"guide""#),
        ClientMessage::Ping => text.literal(r#"{"op":"ping""#),
        ClientMessage::Auth(token) => text.string(r#"{"op":"auth","token":"#, token),
    }
    text.literal("}");
}

pub(crate) fn write_call(call: &Call, out: &mut Vec<u8>) {
    let mut text = Text(out);
    text.string(r#"{"op":"call","client":"#, &call.client);
    text.number(r#","seq":"#, call.seq);
    text.number(r#","at":"#, call.at);
    if call.ack > 0 {
        text.number(r#","ack":"#, call.ack);
    }
    text.path(r#","to":"#, &call.to);
    text.string(r#","event":"#, &call.event);
    text.payload(r#","args":"#, &call.args);
    text.literal("}");
}

pub(crate) fn write_node_message(message: &NodeMessage, out: &mut Vec<u8>) {
    let mut text = Text(out);
    match message {
        NodeMessage::Reply(reply) => return write_reply(reply, out),
        NodeMessage::Hello { node, time } => {
            text.string(r#"{"op":"hello","node":"#, node);
            text.number(r#","time":"#, *time);
        }
        NodeMessage::Window(calls) => text.number(r#"{"op":"window","calls":"#, calls.get().into()),
        NodeMessage::Subscribed { context, next, incarnation, cluster } => {
            text.path(r#"{"op":"subscribed","context":"#, context);
            text.number(r#","next":"#, *next);
            if *incarnation > 0 {
                text.number(r#","incarnation":"#, *incarnation);
            }
            if let Some(cluster) = cluster {
                text.number(r#","cluster":"#, *cluster);
            }
        }
        NodeMessage::Output(output) => {
            text.path(r#"{"op":"output","context":"#, &output.context);
            text.number(r#","n":"#, output.n);
            text.stamp(output.stamp);
            text.payload(r#","data":"#, &output.data);
        }
        NodeMessage::Via { context, via } => {
            text.path(r#"{"op":"via","context":"#, context);
            if let Some(via) = via {
                text.string(r#","via":"#, via);
            }
        }
        NodeMessage::Gap { context, next } | NodeMessage::Withheld { context, next } => {
            text.path(r#"{"op":"gap","context":"#, context);
            text.number(r#","next":"#, *next);
            if matches!(message, NodeMessage::Withheld { .. }) {
                text.literal(r#","withheld":true"#);
            }
        }
        NodeMessage::Update(update) => text.update(&[], update),
        NodeMessage::MirrorError { id, error } => {
            text.number(r#"{"op":"error","id":"#, (*id).into());
            text.error(error);
        }
        NodeMessage::Ended { context, error } => {
            text.path(r#"{"op":"error","context":"#, context);
            text.error(error);
            text.literal(r#","ended":true"#);
        }
        NodeMessage::Error { context, error } => {
            text.literal(r#"{"op":"error""#);
            if let Some(context) = context {
                text.path(r#","context":"#, context);
            }
            text.error(error);
        }
    }
    text.literal("}");
}

pub(crate) fn write_reply(reply: &Reply, out: &mut Vec<u8>) {
    let mut text = Text(out);
    text.string(r#"{"op":"reply","client":"#, &reply.client);
    text.number(r#","seq":"#, reply.seq);
    match &reply.outcome {
        Outcome::Ok(stamp, result) => {
            text.stamp(*stamp);
            text.payload(r#","ok":"#, result);
        }
        Outcome::Rejected(stamp, rejection) => {
            text.stamp(*stamp);
            text.string(r#","rejected":{"code":"#, &rejection.code);
            text.string(r#","message":"#, &rejection.message);
            if let Some(path) = &rejection.moved_to {
                text.path(r#","moved_to":"#, path);
            }
            if let Some(fields) = &rejection.fields {
                text.0.extend_from_slice(format!(r#","fields":{fields}"#).as_bytes());
            }
            text.literal("}");
        }
        Outcome::Error(error) => text.error(error),
    }
    if let Some(via) = &reply.via {
        text.string(r#","via":"#, via);
    }
    if let Some(lane) = reply.lane {
        text.number(r#","lane":"#, lane.into());
    }
    if let Some(window) = reply.window {
        text.number(r#","window":"#, window.get().into());
    }
    if let Some(stages) = &reply.stages {
        text.stages(stages);
    }
    text.literal("}");
}

/// Writes an update whose first changes are `encoded` already.
pub(crate) fn write_update(encoded: &[u8], update: &MirrorUpdate, out: &mut Vec<u8>) {
    let mut text = Text(out);
    text.update(encoded, update);
    text.literal("}");
}

/// Each change is followed by a comma.
pub(crate) fn write_changes(changes: &[Arc<Change>], out: &mut Vec<u8>) {
    for change in changes {
        out.extend_from_slice(change.json());
        out.push(b',');
    }
}

impl Change {
    /// `[keys, value]` or `[keys]`. A value that JSON can't express is shown as `null`.
    pub(crate) fn json(&self) -> &[u8] {
        self.json.get_or_init(|| {
            let mut text = b"[[".to_vec();
            for (place, key) in self.keys().iter().enumerate() {
                if place > 0 {
                    text.push(b',');
                }
                write_string(key, &mut text);
            }
            text.push(b']');
            if let Some(value) = self.value() {
                text.push(b',');
                if value.write_as(Encoding::Json, &mut text).is_err() {
                    text.extend_from_slice(b"null");
                }
            }
            text.push(b']');
            text
        })
    }
}

#[inline]
pub(crate) fn write_integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

#[inline]
pub(crate) fn write_string(value: &str, out: &mut Vec<u8>) {
    if find_special(value.as_bytes()).is_some() {
        serde_json::to_writer(out, value).expect("a vector takes any string");
    } else {
        write_quoted(value.as_bytes(), out);
    }
}

#[inline]
fn write_quoted(plain: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    out.extend_from_slice(plain);
    out.push(b'"');
}

/// Each method writes literal text, usually a key with its punctuation, and then a value.
struct Text<'a>(&'a mut Vec<u8>);

impl Text<'_> {
    #[inline]
    fn literal(&mut self, text: &str) {
        self.0.extend_from_slice(text.as_bytes());
    }

    #[inline]
    fn number(&mut self, before: &str, value: u64) {
        self.literal(before);
        write_integer(value, self.0);
    }

    #[inline]
    fn string(&mut self, before: &str, value: &str) {
        self.literal(before);
        write_string(value, self.0);
    }

    #[inline]
    fn path(&mut self, before: &str, path: &Path) {
        self.literal(before);
        write_quoted(path.as_str().as_bytes(), self.0);
    }

    fn stamp(&mut self, stamp: Stamp) {
        self.literal(r#","stamp":"#);
        write_quoted(&stamp.to_hex(), self.0);
    }

    /// A value that JSON can't express is shown as `null`: the outcome around it must still get through.
    #[inline]
    fn payload(&mut self, before: &str, payload: &Payload) {
        self.literal(before);
        if payload.bytes.is_empty() || payload.write_as(Encoding::Json, self.0).is_err() {
            self.literal("null");
        }
    }

    fn update(&mut self, encoded: &[u8], update: &MirrorUpdate) {
        self.number(r#"{"op":"update","id":"#, update.id.into());
        self.literal(r#","changes":["#);
        self.0.extend_from_slice(encoded);
        write_changes(&update.changes, self.0);
        self.0.pop_if(|last| *last == b',');
        self.literal("]");
        if let Some(stamp) = update.stamp {
            self.stamp(stamp);
        }
        if let Some(synced) = update.synced {
            self.number(r#","synced":"#, synced);
        }
        if let Some(identity) = update.identity {
            self.number(r#","identity":"#, identity);
        }
    }

    fn stages(&mut self, stages: &Stages) {
        self.literal(r#","stages":["#);
        for (at, span) in stages.spans().iter().enumerate() {
            self.string(if at == 0 { "[" } else { ",[" }, span.stage.as_str());
            self.string(",", span.cause.as_str());
            self.string(",", &span.node);
            self.number(",", span.micros.into());
            if let Some(what) = &span.on {
                self.string(",", what);
            }
            self.literal("]");
        }
        self.literal("]");
    }

    fn error(&mut self, error: &CallError) {
        self.string(r#","error":{"code":"#, error.code.as_str());
        self.string(r#","message":"#, &error.message);
        self.literal(if error.code.is_retryable() { r#","retry":true"# } else { r#","retry":false"# });
        if let Some(after_ms) = error.after_ms {
            self.number(r#","after_ms":"#, after_ms.into());
        }
        if error.is_declined {
            self.literal(r#","taken":false"#);
        }
        if error.is_early {
            self.literal(r#","early":true"#);
        }
        if let Some(path) = &error.moved_to {
            self.path(r#","moved_to":"#, path);
        }
        self.literal("}");
    }
}
