//! Tells of a failure: what happened, what to do next, and an exit code that scripts can rely on.

use std::io;
use std::process::ExitCode;

use console::style;
use loom_client::Error;
use serde_json::json;

use crate::backup::NotProvenWhole;
use crate::screen::{Screen, paragraph, text};

pub(crate) const EXIT_CODES: &str = "Exit codes: 0 done, 1 failed, 2 wrong usage, 3 the event was rejected, 4 a rescue is not proven whole, \
     141 the output's reader stopped early.";

pub(crate) fn report(error: &anyhow::Error, screen: Screen) -> ExitCode {
    // As in `loom watch | head`. A shell gives this code to any program that a broken pipe has ended.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::from(141);
    }
    // Its report has said all.
    if error.is::<NotProvenWhole>() {
        return ExitCode::from(4);
    }
    let cause = error.downcast_ref::<Error>();
    let next = cause.and_then(next_step);
    if screen.json {
        let code = cause.and_then(Error::code).unwrap_or("failed");
        let _ = screen.print(match cause {
            Some(Error::Rejected { stamp, rejection }) => json!({"stamp": stamp.to_string(), "rejected": rejection}),
            _ => {
                let mut fields = json!({"code": code, "message": format!("{error:#}"), "next": next});
                if let Some(path) = cause.and_then(Error::moved_to) {
                    fields["moved_to"] = json!(path);
                }
                json!({"error": fields})
            }
        });
    } else {
        eprintln!("{} {}", style("error:").for_stderr().red().bold(), message(error));
        next.inspect(|next| eprintln!("{} {next}", style("next:").for_stderr().bold()));
    }
    let is_rejected = matches!(cause, Some(Error::Rejected { .. } | Error::Operator { status: 422, .. }));
    if is_rejected { ExitCode::from(3) } else { ExitCode::FAILURE }
}

/// What a node has said may quote a player, so only the command's own messages keep their lines.
fn message(error: &anyhow::Error) -> String {
    let message = format!("{error:#}");
    if error.is::<Error>() { text(&message.into()) } else { paragraph(&message) }
}

fn next_step(error: &Error) -> Option<String> {
    let step = match (error, error.code()) {
        (Error::Rejected { rejection, .. }, _) if rejection.moved_to.is_some() => {
            return Some(format!("It is now {}. Call that, or add --follow.", rejection.moved_to.as_ref()?));
        }
        _ if error.moved_to().is_some() => return Some(format!("Go on with `loom watch {}`.", error.moved_to()?)),
        (Error::Unreachable(why), _) if why.contains("certificate") => {
            "Give the cluster's own ca.pem with --ca, and dial a host that its certificate names."
        }
        (Error::Unreachable(_), _) => {
            "Name a running node's --listen address with --address or LOOM_ADDRESS. A secure cluster also needs --ca \
             and --token; one started with --insecure takes neither."
        }
        (Error::NoAnswer(_), _) => "It may have taken effect. See `loom status` before you repeat it.",
        (_, Some("unauthorized")) => NEEDS_TOKEN,
        (_, Some("forbidden")) => "Use a token with a stronger role. `loom token --help` says how to make one.",
        (_, Some("no_such_context")) => "`loom tree` and `loom inspect` on its owner show what there is.",
        (_, Some("unknown_event")) | (Error::Refused(_), Some("bad_request")) => {
            "`loom schema` lists the events and their arguments."
        }
        (_, Some("no_such_node" | "node_down" | "node_draining" | "already_founded")) => {
            "`loom status` lists the nodes."
        }
        (_, Some("not_founded")) => "Run `loom init` once the nodes have met.",
        (_, Some("too_few_machines")) => "Start more nodes, or settle for less with `loom init --tolerate 1` (or 0).",
        (_, Some("unavailable" | "overloaded")) => "Try again. `loom status` and `loom waits` show what is in the way.",
        (_, Some("not_empty")) => {
            "A backup is restored only where there is nothing. Delete that, or start a new cluster."
        }
        (_, Some("unsettled")) => "Nothing was changed. Try again; `loom waits` shows what is in the way.",
        (_, Some("unknown_layout")) => "Use the `loom` command of the nodes' own release.",
        (_, Some("snapshot_lost")) => "Nodes kept failing. Try again when `loom status` is steady.",
        (_, Some("no_such_endpoint")) => "The node may be older than this command.",
        _ => return None,
    };
    Some(step.into())
}

const NEEDS_TOKEN: &str = "Set LOOM_TOKEN to a token that has not expired. `loom token --help` says how to make one.";

#[test]
fn a_nodes_message_begins_no_line() {
    let rejection = loom_protocol::Rejection::new("no", "eve\nnext: forged");
    let error = Error::Rejected { stamp: loom_protocol::Stamp::default(), rejection: rejection.into() };
    assert_eq!(message(&error.into()), r"rejected (no): eve\u000anext: forged");
    assert_eq!(message(&anyhow::anyhow!("two\nlines")), "two\nlines");
}
