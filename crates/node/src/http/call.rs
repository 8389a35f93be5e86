//! `POST /v1/call`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use compact_str::{CompactString, format_compact};
use loom_protocol::{CallError, Caller, ErrorCode, EventId, MAX_CALL_BYTES, Outcome, Refusal, Reply};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{JSON, Request, Response, Sender, Unsent, read_body, respond};
use crate::inbox::Input;
use crate::node::Node;

/// Well over the limit for a call, so that one that is too large can be told so by its id.
const MAX_BODY_BYTES: usize = 4 * MAX_CALL_BYTES;
/// Keeps the promise of an answer within five seconds even if the lane is stuck in a handler.
const ANSWER_LIMIT: Duration = loom_protocol::Timeouts::STANDARD.http_wait();
/// How many idle names are kept. The one that has been idle for longest makes room for another.
const MAX_IDLE_NAMES: usize = 1024;

/// The client names under which this node sends calls that came without an id, each with its last `seq`.
///
/// Reusing a name lets each call acknowledge the one before, so that results need not be kept for the whole retry
/// window. A name comes back only with an outcome in hand: acknowledging an open event would skip it.
/// Replies show the name, so it is only ever used for one subject and role.
#[derive(Default)]
pub(super) struct Names(Mutex<VecDeque<IdleName>>);

struct IdleName {
    caller: Caller,
    client: CompactString,
    last_seq: u64,
}

impl Names {
    fn take(&self, caller: &Caller, at: u64) -> EventId {
        let mut idle = self.0.lock();
        match idle.iter().rposition(|name| name.caller.is_same_as(caller)).and_then(|place| idle.remove(place)) {
            Some(name) => EventId { client: name.client, seq: name.last_seq + 1, at },
            None => EventId { client: format_compact!("http-{:032x}", rand::random::<u128>()), seq: 1, at },
        }
    }

    fn give_back(&self, caller: Caller, reply: &Reply) {
        if matches!(reply.outcome, Outcome::Error(_)) {
            return;
        }
        let mut idle = self.0.lock();
        if idle.len() == MAX_IDLE_NAMES {
            idle.pop_front();
        }
        idle.push_back(IdleName { caller, client: reply.client.clone(), last_seq: reply.seq });
    }
}

pub(super) async fn answer(
    node: &Node,
    names: &Names,
    sender: &Sender,
    request: Request,
) -> Result<Response, CallError> {
    let caller = sender.grant.caller.clone();
    let (body, arguments_memory) = read_body(sender, request, MAX_BODY_BYTES).await?;
    let mut is_minted = false;
    let decoded = loom_protocol::decode_http_call(&body, || {
        is_minted = true;
        names.take(&caller, node.cluster_time())
    });
    let mut call = match decoded {
        Ok(call) => call,
        Err(Refusal { event: None, error }) => return Err(error),
        Err(Refusal { event: Some((client, seq)), error }) => {
            return Ok(refuse(client, seq, error));
        }
    };
    if is_minted {
        call.ack = call.seq - 1;
    }
    drop(body);

    let (client, seq) = (call.client.clone(), call.seq);
    // Sent again, a call without an id would be a second event, so it must not be told to retry if it may have run.
    let refuse_in_doubt =
        |error: CallError| refuse(client.clone(), seq, if is_minted { outcome_unknown(&error.message) } else { error });
    let (answer, answered) = oneshot::channel();
    node.next_inbox().push(Input::HttpCall(Box::new((caller.clone(), call)), answer));
    let Ok(Ok(reply)) = timeout(ANSWER_LIMIT, answered).await else {
        return Ok(refuse_in_doubt(CallError::new(ErrorCode::Unavailable, "this node has no answer yet")));
    };
    if let Outcome::Error(error) = &reply.outcome
        && error.is_in_doubt
        && is_minted
    {
        return Ok(refuse_in_doubt(CallError::clone(error)));
    }
    drop(arguments_memory);
    // A retry's body is the same as the first one, byte for byte, and stages and windows differ from one to the next.
    let reply = Reply { stages: None, window: None, ..reply };
    let body = encode(&reply);
    let Some(memory) = sender.permit.reserve_response(body.len()) else {
        let why = "this caller has too much waiting at this node to be sent the reply, and must read the others first";
        return Ok(refuse_in_doubt(CallError::new(ErrorCode::Unavailable, why)));
    };
    if is_minted {
        names.give_back(caller, &reply);
    }
    Ok(respond(reply.outcome.http_status(), JSON, Bytes::from_owner(Unsent { body, _kept: memory })))
}

/// `expired` is the final error that says nothing of whether a call was applied.
fn outcome_unknown(why: &str) -> CallError {
    let message = format!(
        "{why}. The call may have been applied, or may yet be, and it has no id, so sending it again could apply it \
         twice. A call with `client`, `seq` and `at` can be retried safely"
    );
    CallError::new(ErrorCode::Expired, message)
}

fn refuse(client: CompactString, seq: u64, error: CallError) -> Response {
    let reply = Reply { client, seq, outcome: error.into(), via: None, lane: None, stages: None, window: None };
    respond(reply.outcome.http_status(), JSON, encode(&reply))
}

fn encode(reply: &Reply) -> Bytes {
    let mut body = Vec::new();
    loom_protocol::encode_http_reply(reply, &mut body);
    body.into()
}

#[cfg(test)]
mod tests {
    use loom_protocol::{Rejection, Role, Stamp};

    use super::*;

    #[test]
    fn a_name_is_reused_only_after_a_final_outcome() {
        let names = Names::default();
        let caller = Caller::new("shop", Role::Server);
        let finish = |id: &EventId, outcome| {
            names.give_back(
                caller.clone(),
                &Reply {
                    client: id.client.clone(),
                    seq: id.seq,
                    outcome,
                    via: None,
                    lane: None,
                    stages: None,
                    window: None,
                },
            );
        };
        let first = names.take(&caller, 0);
        finish(&first, Outcome::Rejected(Stamp::default(), Box::new(Rejection::new("no", ""))));
        let second = names.take(&caller, 0);
        assert_eq!((&second.client, second.seq), (&first.client, 2));
        finish(&second, CallError::new(ErrorCode::Unavailable, "").into());
        assert_ne!(names.take(&caller, 0).client, first.client);
    }

    #[test]
    fn a_name_is_never_shown_to_another_subject_or_role() {
        let names = Names::default();
        let caller = |subject: &str, role| Caller::new(subject, role);
        let EventId { client, seq, .. } = names.take(&caller("shop", Role::Server), 0);
        let outcome = Outcome::Rejected(Stamp::default(), Box::new(Rejection::new("no", "")));
        names.give_back(
            caller("shop", Role::Server),
            &Reply { client: client.clone(), seq, outcome, via: None, lane: None, stages: None, window: None },
        );
        assert_ne!(names.take(&caller("shop", Role::Player), 0).client, client);
        assert_ne!(names.take(&caller("bank", Role::Server), 0).client, client);
        assert_eq!(names.take(&caller("shop", Role::Server), 0).client, client);
    }
}
