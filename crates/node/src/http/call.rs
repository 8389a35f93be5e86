//! `POST /v1/call`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use compact_str::{CompactString, format_compact};
use loom_protocol::{Call, CallError, Caller, ErrorCode, EventId, MAX_CALL_BYTES, Outcome, Refusal, Reply};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{JSON, Request, Response, Sender, Unsent, read_body, respond};
use crate::inbox::Input;
use crate::limits::cost;
use crate::node::Node;
use crate::os::clock;
use crate::transport::hang_up::HangUp;

/// Well over the limit for a call, so that one that is too large can be told so by its id.
const MAX_BODY_BYTES: usize = 4 * MAX_CALL_BYTES;
/// Keeps the promise of an answer within five seconds even if the lane is stuck in a handler.
const ANSWER_LIMIT: Duration = loom_protocol::Timeouts::STANDARD.http_wait();
/// The pauses between the copies of a call without an id double from the first to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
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
    hang_up: HangUp,
    request: Request,
) -> Result<Response, CallError> {
    let caller = &sender.grant.caller;
    let (body, arguments_memory) = read_body(node, sender, request, MAX_BODY_BYTES).await?;
    let mut is_minted = false;
    let decoded = loom_protocol::decode_http_call(&body, || {
        is_minted = true;
        names.take(caller, node.cluster_time())
    });
    let mut call = match decoded {
        Ok(call) => call,
        Err(Refusal { event: None, error }) => return Err(error),
        Err(Refusal { event: Some((client, seq)), error }) => {
            return Ok(refuse(client, seq, error));
        }
    };
    drop(body);

    let (client, seq) = (call.client.clone(), call.seq);
    let answered = if is_minted {
        call.ack = call.seq - 1;
        let _arguments_memory = arguments_memory.keep_until_answered();
        let answered = ask_until_settled(node, sender, hang_up, &call).await;
        answered.inspect(|(reply, _)| names.give_back(caller.clone(), reply))
    } else {
        let reply = ask(node, caller, call).await;
        drop(arguments_memory);
        reply.and_then(|reply| make_room(sender, reply)).map_err(|doubt| doubt.error)
    };
    Ok(match answered {
        Ok((reply, body)) => respond(reply.outcome.http_status(), JSON, body),
        Err(error) => refuse(client, seq, error),
    })
}

/// A copy of a call has had no reply that can be sent, and may have been applied.
struct Doubt {
    error: CallError,
    /// The size of the reply, if its caller had no memory left for it.
    withheld_bytes: usize,
}

impl Doubt {
    fn new(why: &str, withheld_bytes: usize) -> Self {
        Self { error: CallError::new(ErrorCode::Unavailable, why), withheld_bytes }
    }
}

/// Has a lane send one copy of the call.
async fn ask(node: &Node, caller: &Caller, call: Call) -> Result<Reply, Doubt> {
    let (answer, answered) = oneshot::channel();
    node.next_inbox().push(Input::HttpCall(Box::new((caller.clone(), call)), answer));
    let Ok(Ok(reply)) = timeout(ANSWER_LIMIT, answered).await else {
        return Err(Doubt::new("this node has no answer yet", 0));
    };
    // A retry's body is the same as the first one, byte for byte, and stages and windows differ from one to the next.
    Ok(Reply { stages: None, window: None, ..reply })
}

/// Adds the reply's body, which counts against its caller's memory until it is sent.
fn make_room(sender: &Sender, reply: Reply) -> Result<(Reply, Bytes), Doubt> {
    let body = encode(&reply);
    let Some(memory) = sender.permit.reserve_response(body.len()) else {
        let why = "this caller has too much waiting at this node to be sent the reply, and must read the others first";
        return Err(Doubt::new(why, body.len()));
    };
    Ok((reply, Bytes::from_owner(Unsent { body, _kept: memory })))
}

/// Sent again by its caller, a call without an id would be a second event. So once it may have been applied, this node
/// retries it under the id that it has made, as a client would.
async fn ask_until_settled(
    node: &Node,
    sender: &Sender,
    hang_up: HangUp,
    call: &Call,
) -> Result<(Reply, Bytes), CallError> {
    let caller = &sender.grant.caller;
    let give_up_at = clock::moment() + node.config.settings.tuning.retry_window;
    let mut grant = sender.grant.clone();
    let mut is_over =
        || clock::moment() >= give_up_at || hang_up.has_happened() || node.is_stopping() || !node.upholds(&mut grant);
    let (mut is_retry, mut pause) = (false, FIRST_PAUSE);
    loop {
        let answered = ask(node, caller, call.clone()).await.and_then(|reply| match &reply.outcome {
            Outcome::Error(error) if leaves_doubt(error, is_retry) => {
                Err(Doubt { error: CallError::clone(error), withheld_bytes: 0 })
            }
            _ => make_room(sender, reply),
        });
        let Doubt { error, withheld_bytes } = match answered {
            Ok(answered) => return Ok(answered),
            Err(doubt) => doubt,
        };
        loop {
            if !error.code.is_retryable() || is_over() {
                return Err(outcome_unknown(&error.message, call.at));
            }
            sleep(pause.max(Duration::from_millis(error.after_ms.unwrap_or(0).into()))).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
            if !is_over() && sender.permit.reserve_response(withheld_bytes).is_some() {
                break;
            }
        }
        sender.permit.account().pay(cost::FRAME + call.args.bytes.len() as u64).await;
        is_retry = true;
    }
}

/// Whether some copy of a call may have been applied, although this one has got an error.
fn leaves_doubt(error: &CallError, is_retry: bool) -> bool {
    match error.code {
        ErrorCode::BadRequest | ErrorCode::UnknownEvent | ErrorCode::TooLarge => false,
        // A gateway may have sent even the first copy twice.
        ErrorCode::Expired => true,
        _ => is_retry || error.is_in_doubt,
    }
}

fn outcome_unknown(why: &str, at: u64) -> CallError {
    let message = format!(
        "{why}. The call may have been applied, or may yet be, and it has no id, so sending it again could apply it \
         twice. It can be retried safely with this reply's `client` and `seq`, and with `at` {at}"
    );
    CallError::new(ErrorCode::OutcomeUnknown, message)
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
    fn expired_is_never_passed_on_to_a_caller_without_an_id() {
        assert!(leaves_doubt(&CallError::new(ErrorCode::Expired, ""), false));
        assert!(!leaves_doubt(&CallError::new(ErrorCode::Forbidden, ""), false));
    }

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
