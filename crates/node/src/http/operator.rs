//! The operator's calls. The first lane answers all but the few that are about this process.

use std::sync::Arc;

use hyper::Method;
use loom_lane::OperatorRequest;
use loom_protocol::{CallError, ErrorCode};
use serde_json::{Value, json};

use super::{JSON, Request, Response, Sender, read_body, respond, status};
use crate::inbox::Input;
use crate::node::Node;

const MAX_BODY_BYTES: usize = 32 << 20;

pub(super) async fn answer(
    node: &Arc<Node>,
    sender: &Sender,
    endpoint: &str,
    request: Request,
) -> Result<Response, CallError> {
    let malformed = |error| CallError::new(ErrorCode::BadRequest, format!("the body is malformed: {error}"));
    let changes = request.method() == Method::POST;
    let arguments = if changes {
        let (body, _memory) = read_body(node, sender, request, MAX_BODY_BYTES).await?;
        if body.trim_ascii().is_empty() { json!({}) } else { serde_json::from_slice(&body).map_err(malformed)? }
    } else {
        let query = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
        query.map(|(name, value)| (name, Value::from(value))).collect()
    };

    if changes && endpoint == "init" {
        let refuse =
            |why| CallError::new(ErrorCode::BadRequest, format!("{why:#}. Correct that first. Nothing was founded"));
        node.config.cluster.check_file().await.map_err(refuse)?;
    }
    let (status, body) = match (changes, endpoint) {
        (false, "history") if !matches!(arguments["all"].as_str(), Some("true" | "1")) => {
            let wrong = |_| CallError::new(ErrorCode::BadRequest, "`since` must be a whole number of Unix ms");
            let since = arguments["since"].as_str().map_or(Ok(0), str::parse).map_err(wrong)?;
            (200, json!({"node": node.config.settings.identity.name, "history": node.history.lock().after(since)}))
        }
        (_, "issuers") => {
            let earlier = changes.then(|| serde_json::from_value(arguments["issuers"].clone())).transpose();
            let (node, earlier) = (node.clone(), earlier.map_err(malformed)?);
            let answer = move || issuers(&node, earlier, arguments["check"] == true);
            let unavailable = |why: String| CallError::new(ErrorCode::Unavailable, why);
            let answer = tokio::task::spawn_blocking(answer).await.map_err(|error| unavailable(error.to_string()))?;
            (200, answer.map_err(|error| unavailable(format!("{error:#}")))?)
        }
        (true, "faults") if node.config.allow_faults => {
            *node.faults.write() = serde_json::from_value(arguments.clone()).map_err(malformed)?;
            node.tell_lanes(|| Input::FaultsChanged);
            tracing::warn!(%arguments, "a test set this node's network faults");
            (200, arguments)
        }
        _ => {
            let subject = sender.grant.caller.subject.to_string();
            let request = OperatorRequest { subject, changes, endpoint: endpoint.to_owned(), arguments };
            let stopped = || CallError::new(ErrorCode::Unavailable, "this node has stopped");
            let write = node.ask(request).await.ok_or_else(stopped)?;
            let (node, is_status) = (node.clone(), endpoint == "status");
            let written = tokio::task::spawn_blocking(move || {
                let mut response = write();
                if is_status && response.status == 200 {
                    status::complete(&node, &mut response.body);
                }
                respond(response.status, JSON, response.body.to_string())
            });
            return written.await.map_err(|_| stopped());
        }
    };
    Ok(respond(status, JSON, body.to_string()))
}

/// Lists the known issuers of tokens, or takes in a backup's. It may write to the disk.
fn issuers(node: &Node, earlier: Option<Vec<String>>, only_checks: bool) -> anyhow::Result<Value> {
    let Some(tokens) = node.config.keys.as_ref().map(|keys| keys.tokens()) else {
        return Ok(json!({"issuers": [], "logged": true}));
    };
    let Some(earlier) = earlier else { return Ok(json!({"issuers": tokens.known_issuers()?})) };
    Ok(match tokens.check_heir_of(&earlier) {
        Err(contradiction) => json!({"contradiction": format!("{contradiction:#}")}),
        Ok(()) => json!({"logged": !only_checks && tokens.inherit(&earlier)?}),
    })
}
