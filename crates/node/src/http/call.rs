//! `POST /v1/call`.

use std::time::Duration;

use compact_str::{CompactString, format_compact};
use loom_protocol::{CallError, ErrorCode, EventId, MAX_CALL_BYTES, Outcome, Refusal, Reply};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{JSON, Request, Response, Sender, read_body, respond};
use crate::mailbox::Mail;
use crate::node::Node;

/// Well over the limit for a call, so that one that is too large can be told so by its id.
const MAX_BODY_BYTES: usize = 4 * MAX_CALL_BYTES;
/// Keeps the promise of an answer within five seconds even if the lane is stuck in a handler.
const ANSWER_LIMIT: Duration = Duration::from_millis(4800);
/// How many idle names are kept. Further ones are forgotten.
const MAX_IDLE_NAMES: usize = 1024;

/// The client names under which this node sends calls that came without an id, each with its last `seq`.
///
/// Reusing a name lets each call acknowledge the one before, so that results need not be kept for the whole retry
/// window. A name comes back only with an outcome in hand: acknowledging an open event would skip it.
#[derive(Default)]
pub(super) struct Names(Mutex<Vec<(CompactString, u64)>>);

impl Names {
    fn take(&self, at: u64) -> EventId {
        let idle = self.0.lock().pop();
        let (client, last) = idle.unwrap_or_else(|| (format_compact!("http-{:032x}", rand::random::<u128>()), 0));
        EventId { client, seq: last + 1, at }
    }

    fn give_back(&self, reply: &Reply) {
        let mut idle = self.0.lock();
        if !matches!(reply.outcome, Outcome::Error(_)) && idle.len() < MAX_IDLE_NAMES {
            idle.push((reply.client.clone(), reply.seq));
        }
    }
}

pub(super) async fn answer(
    node: &Node,
    names: &Names,
    sender: &Sender,
    request: Request,
) -> Result<Response, CallError> {
    let caller = sender.grant.caller.clone();
    let body = read_body(sender, request, MAX_BODY_BYTES).await?;
    let mut is_minted = false;
    let decoded = loom_protocol::decode_http_call(&body, || {
        is_minted = true;
        names.take(node.cluster_time())
    });
    let mut call = match decoded {
        Ok(call) => call,
        Err(Refusal { event: None, error }) => return Err(error),
        Err(Refusal { event: Some((client, seq)), error }) => {
            return Ok(encode(&Reply { client, seq, outcome: error.into(), via: None }));
        }
    };
    if is_minted {
        call.ack = call.seq - 1;
    }

    let (client, seq) = (call.client.clone(), call.seq);
    let (answer, answered) = oneshot::channel();
    node.next_mailbox().post(Mail::HttpCall(Box::new((caller, call)), answer));
    let reply = timeout(ANSWER_LIMIT, answered).await.ok().and_then(Result::ok).unwrap_or_else(|| {
        let error = CallError::new(ErrorCode::Unavailable, "this node has no answer yet: try again, here or elsewhere");
        Reply { client, seq, outcome: error.into(), via: None }
    });
    if is_minted {
        names.give_back(&reply);
    }
    Ok(encode(&reply))
}

fn encode(reply: &Reply) -> Response {
    let mut body = Vec::new();
    loom_protocol::encode_http_reply(reply, &mut body);
    respond(reply.outcome.http_status(), JSON, body)
}

#[cfg(test)]
mod tests {
    use loom_protocol::{Rejection, Stamp};

    use super::*;

    #[test]
    fn a_name_is_reused_only_after_a_final_outcome() {
        let names = Names::default();
        let finish = |id: &EventId, outcome| {
            names.give_back(&Reply { client: id.client.clone(), seq: id.seq, outcome, via: None });
        };
        let first = names.take(0);
        finish(&first, Outcome::Rejected(Stamp::default(), Box::new(Rejection::new("no", ""))));
        let second = names.take(0);
        assert_eq!((&second.client, second.seq), (&first.client, 2));
        finish(&second, CallError::new(ErrorCode::Unavailable, "").into());
        assert_ne!(names.take(0).client, first.client);
    }
}
